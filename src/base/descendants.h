// What a child process has started, where that child may be only a script around the program that is meant.
#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <map>

#include "base/file.h"

namespace loomsplit {

class Descendants {
 public:
  /// The kernel kills the program once this object has gone, even if that is because this process was killed.
  explicit Descendants(std::function<bool(pid_t)> is_program);

  /// Notes those that `child` has now, and returns the program's process: `child` until another proves to be that.
  pid_t look_below(pid_t child);
  bool program_has_ended() const;
  void signal_program(int number) const;
  /// Kills all that it has noted, and waits.
  void end_all();

 private:
  bool has_program() const { return program_ != 0; }
  void note_children_of(pid_t parent);
  void tie_to_lifeline(pid_t id) const;

  const std::function<bool(pid_t)> is_program_;
  std::array<Descriptor, 2> lifeline_;
  std::map<pid_t, Descriptor> handles_;  ///< An id may pass to another process, but a handle doesn't.
  pid_t program_ = 0;                    ///< Once it is known to be one of those.
  bool child_is_program_ = false;
};

}  // namespace loomsplit
