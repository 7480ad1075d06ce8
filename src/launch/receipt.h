// A receipt says how etcd's log ended when this machine last ran it. It lies in the machine's memory, so it outlasts a
// restart, and can't go back in time with a disk. A log that matches it has forgotten nothing.
//
// Each start of etcd replaces it with an open one, which etcd keeps locked. Once that ends, a clerk closes it, or the
// keeper if the clerk was killed. They do so only if the log is as etcd left it (log_watch.h).
#pragma once

#include "base/process.h"
#include "launch/config.h"
#include "launch/log_watch.h"

namespace loomsplit::launch {

class Receipt {
 public:
  explicit Receipt(const Config& config) : config_(config) {}

  /// One that doesn't match is discarded: the others count on this answer, so it mustn't change.
  bool matches();
  /// Whether there should be a receipt for the log as it is now, and is none.
  bool is_contradicted() const;
  /// Starts etcd with an open receipt, and a clerk. If the machine has no place for that, it goes without.
  void open(std::optional<Process>& etcd, Command command);
  /// Notes how far etcd has written.
  void follow(const Process& etcd);
  /// After that etcd has ended.
  void close();
  void discard();

 private:
  const Config config_;
  Descriptor file_;  ///< Of the open receipt, if any.
  std::optional<LogWatch> watch_;
  std::optional<std::string> closed_;
  std::jthread reading_guard_;
};

/// Leaves a process of its own session, which closes the open receipt once etcd has ended. So this one must have no
/// threads.
void work_as_clerk(const Config& config);

}  // namespace loomsplit::launch
