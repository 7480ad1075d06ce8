// Keeps a starting etcd from its peers until it is known to have read the log that its keeper judged.
//
// The log may go back between the two, and whoever watches for that may be paused. So the gate is shut unless it is
// opened: etcd begins with a certificate that no peer trusts, and reads that file again for each connection.
#pragma once

#include <atomic>
#include <thread>

#include "base/process.h"
#include "launch/config.h"
#include "launch/etcd_log.h"

namespace loomsplit::launch {

class PeerGate {
 public:
  PeerGate(const Config& config, LogSummary judged);

  /// Starts etcd behind the gate, which a thread of its own then opens. The process must outlast the gate.
  void start(std::optional<Process>& etcd, Command command);
  /// If so, it stays shut.
  bool log_went_back() const { return log_went_back_; }

 private:
  bool log_is_whole() const;
  void open_once_read(const Process& etcd, const std::stop_token& stop);

  const std::filesystem::path folder_;
  const LogSummary judged_;
  const std::string trusted_;
  const std::shared_ptr<const Descriptor> shown_;  ///< In memory, so that no old disk brings the trusted one back.
  std::atomic<bool> log_went_back_ = false;
  std::jthread thread_;
};

}  // namespace loomsplit::launch
