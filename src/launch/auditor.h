// Keeps comparing this coordinator's copy of the records with the others'.
#pragma once

#include <mutex>
#include <thread>

#include "launch/config.h"
#include "state/audit.h"

namespace loomsplit::launch {

/// One audit of `member`'s copy.
state::Finding audit_copy(const Config& config, const CoordinatorRef& member, const std::stop_token& stop = {});

/// Works on its own thread from construction to destruction, starting at once.
class Auditor {
 public:
  explicit Auditor(const Config& config) : config_(config) {}

  /// The latest finding that enough audits in a row have made.
  state::Finding verdict() const;

 private:
  void run(const std::stop_token& stop);

  const Config& config_;
  mutable std::mutex mutex_;
  state::Finding verdict_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace loomsplit::launch
