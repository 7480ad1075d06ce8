#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace loomsplit::coordinator {

/// How often the cluster has lately lost workers.
class FaultRate {
 public:
  /// A machine's workers go within a moment of each other, and count as one fault.
  void note(Instant now) {
    if (faults_.empty() || now - faults_.back() > kOneFault) faults_.push_back(now);
    if (faults_.size() > kRemembered) faults_.pop_front();
  }

  /// It grows again while there is no fault. One fault gives no rate.
  std::optional<Duration> time_between(Instant now) const {
    if (faults_.size() < 2) return std::nullopt;
    return (now - faults_.front()) / (std::ssize(faults_) - 1);
  }

 private:
  static constexpr Duration kOneFault = std::chrono::seconds(2);
  static constexpr size_t kRemembered = 5;

  std::deque<Instant> faults_;
};

}  // namespace loomsplit::coordinator
