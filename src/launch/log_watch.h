// Tells whether etcd's log on disk still has all that a process of etcd wrote to it.
//
// A log that is overwritten by an older copy looks like one that etcd never added to. So the evidence is the kernel's.
// While etcd lives, the offset of its descriptor says how far it has written. For the time from the last such look to
// its end, inotify counts who had the file open for writing, and that must be etcd alone. The count needs no process to
// be awake, but one must hold its descriptor.
#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/file.h"
#include "launch/etcd_log.h"

namespace loomsplit::launch {

/// The log has come at least this far.
struct LogNote {
  std::string file;  ///< Empty if nothing is known.
  uint64_t bytes = 0;
  int watch = 0;  ///< inotify's number for that file. A copy has another.
};

class LogWatch {
 public:
  /// Before etcd starts. Throws if the file system of `own_file` can't tell who writes.
  LogWatch(std::filesystem::path folder, const std::filesystem::path& own_file);

  const LogNote& note() const { return note_; }
  const std::shared_ptr<const Descriptor>& events() const { return events_; }
  /// Passes a newer note to `keep`, and only then forgets the writers whose work that note would show.
  void look_at(pid_t etcd, const std::function<void(const LogNote&)>& keep);

 private:
  int watch(const std::filesystem::path& file) const;

  const std::filesystem::path folder_;
  const std::shared_ptr<const Descriptor> events_;
  LogNote at_start_, note_;
};

/// etcd reads its log some time after the keeper has judged it, and first changes it just after that. If the first
/// change leaves less than `judged`, somebody else made it, and this thread kills etcd before it votes.
std::jthread guard_reading(std::filesystem::path folder, LogNote judged, pid_t etcd);

/// After etcd has ended: its log, or nothing if that is in doubt. This uses up `events`, so it can be asked only once.
std::optional<LogSummary> log_as_left(const std::filesystem::path& folder, const LogNote& note,
                                      const Descriptor& events);

}  // namespace loomsplit::launch
