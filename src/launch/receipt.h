// A receipt says how etcd's log ended when this machine last ran it. It lies in the machine's memory, so it outlasts a
// restart, and can't go back in time with a disk. A log that matches it has forgotten nothing.
//
// Each start of etcd replaces it with an open one, which etcd keeps locked. Once that ends, the keeper closes it, or if
// that was killed too, a clerk.
#pragma once

#include "base/process.h"
#include "launch/config.h"
#include "launch/etcd_log.h"

namespace loomsplit::launch {

class Receipt {
 public:
  explicit Receipt(const Config& config) : config_(config) {}

  /// One that doesn't match is discarded: the others count on this answer, so it mustn't change.
  bool matches();
  /// Starts etcd with an open receipt, and a clerk. If the machine has no place for that, it goes without.
  void open(std::optional<Process>& etcd, Command command);
  /// Notes how far the log has come, so that one that is put back under a running etcd gets no receipt.
  void follow();
  /// After that etcd has ended.
  void close() const;
  void discard();

 private:
  const Config config_;
  Descriptor file_;  ///< Of the open receipt, if any.
  std::string text_, newest_file_, identity_;
  std::optional<LogReader> log_;
};

/// Closes an open receipt. If its etcd still runs, this process ends, and leaves one of its own session to wait for
/// that. So it must have no threads.
void work_as_clerk(const Config& config);

}  // namespace loomsplit::launch
