// Tells whether etcd's log on disk still has all that a process of etcd wrote to it.
//
// A log that is overwritten by an older copy looks like one that etcd never added to. So the evidence is the kernel's.
// While etcd lives, the offset of its descriptor says how far it has written. For the time from the last such look to
// its end, inotify counts who had the file open for writing, and that must be etcd alone. The kernel counts even while
// this process is paused.
#pragma once

#include <optional>

#include "base/file.h"
#include "launch/etcd_log.h"

namespace loomsplit::launch {

/// A file of the log, and an offset in it.
using LogPlace = std::pair<std::string, uint64_t>;

/// etcd reads its log through the descriptor that it then appends with. Nothing until it has opened that.
std::optional<LogPlace> place_of(pid_t etcd);

class LogWatch {
 public:
  /// Before etcd starts with that log.
  LogWatch(std::filesystem::path folder, const LogSummary& log);

  /// Once etcd has served. As it starts, its offset passes the last record.
  void look_at(pid_t etcd);
  /// After etcd has ended: its log, or nothing if that is in doubt, as where the file system can't tell who writes.
  std::optional<LogSummary> log_as_left() &&;

 private:
  int watch(const std::filesystem::path& file) const;
  bool has_moved_on() const;
  bool shows_other_writes(ByteView events) const;

  const std::filesystem::path folder_;
  const Descriptor events_;
  std::string file_;  ///< The log has come at least this far.
  uint64_t bytes_;
  int watch_;                   ///< inotify's number for that file. A copy has another.
  std::filesystem::path link_;  ///< In /proc, where etcd last had that file.
};

}  // namespace loomsplit::launch
