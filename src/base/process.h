// Child processes that can't outlive their parent.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/descendants.h"
#include "base/file.h"
#include "base/time.h"

namespace loomsplit {

struct Command {
  std::filesystem::path program;
  std::vector<std::string> arguments;  ///< With the program's name first.
  std::filesystem::path log;  ///< Both output streams are appended here, or else go where the parent's errors do.
  bool inherit_environment = true;
  std::shared_ptr<const Descriptor> input;  ///< Its standard input. By default there is none.
  std::shared_ptr<const Descriptor> extra;  ///< It becomes `kExtraDescriptor`.
  /// If the parent has a terminal, the child gets a process group of its own, which the terminal's signals don't reach.
  bool avoids_terminal = false;
  /// Set if `program` may be a script that runs the real one as its child. It tells the real one's process.
  std::function<bool(pid_t)> is_real_program;
};

constexpr int kExtraDescriptor = 3;

struct Exit {
  int signal = 0;           ///< That ended it, if any.
  std::string description;  ///< How it ended, and the last line of its log.
};

/// The kernel kills the child when the thread that started it ends, in whatever way.
class Process {
 public:
  explicit Process(const Command& command);
  Process(const Process&) = delete;
  /// Kills it, and waits.
  ~Process();

  /// Set once the process has ended. Never blocks.
  const std::optional<Exit>& exit();
  /// The real program's, once `exit` has come upon it. Any thread may ask.
  pid_t id() const { return real_pid_; }
  void ask_to_stop();
  Duration age() const { return Clock::now() - started_; }

 private:
  void look_for_real_program();

  std::filesystem::path log_;
  Instant started_ = Clock::now();
  pid_t pid_;
  std::atomic<pid_t> real_pid_;
  std::optional<Descendants> descendants_;
  std::optional<Instant> real_one_ended_;
  std::optional<Exit> exit_;
};

/// Spaces out the restarts of a process that keeps dying young.
class Backoff {
 public:
  void note_exit(Duration age);
  bool due() const { return Clock::now() >= next_start_; }
  int failures() const { return failures_; }

 private:
  int failures_ = 0;
  Instant next_start_;
};

/// Empties a log that has grown past its bound, by moving its contents to "<name>.1". Its writer needn't know.
void rotate_if_large(const std::filesystem::path& log, uintmax_t max_bytes);

}  // namespace loomsplit
