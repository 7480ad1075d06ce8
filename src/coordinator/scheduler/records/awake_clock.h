#pragma once

#include "coordinator/scheduler/records/host.h"

namespace loomsplit::coordinator {

/// The longest that the host may leave between calls of `Scheduler::advance`.
constexpr Duration kTick = std::chrono::milliseconds(100);

/// Stands still while the scheduler does, so that its own pause isn't taken for the workers' silence.
class AwakeClock {
 public:
  explicit AwakeClock(Host& host) : host_(host), last_(host.now()), beaten_(last_ - protocol::kHeartbeatPeriod) {}

  Instant now() {
    const Instant real = host_.now();
    const Duration gap = real - std::exchange(last_, real);
    if (gap > 5 * kTick) asleep_ += gap - kTick;
    // Shorter pauses add up if no heartbeat gets out between them.
    if (gap > protocol::kSilenceTimeout - protocol::kHeartbeatPeriod ||
        real - beaten_ > protocol::kSilenceTimeout - kTick) {
      overslept_ = true;
      drowsy_until_ = real - asleep_ + 2 * protocol::kHeartbeatPeriod;
      beaten_ = real - protocol::kHeartbeatPeriod;
    }
    return real - asleep_;
  }

  /// Whether to send heartbeats now. Pauses count here, as they do for the workers that wait for one.
  bool beat() {
    if (last_ - beaten_ < protocol::kHeartbeatPeriod - kTick) return false;
    beaten_ = last_;
    return true;
  }

  /// Whether, since the last call, there was a pause long enough for workers to give up on the scheduler.
  bool overslept() { return std::exchange(overslept_, false); }
  /// Such a pause ended a moment ago, so that news from its time may still be coming in.
  bool has_just_woken() const { return last_ - asleep_ < drowsy_until_; }

 private:
  Host& host_;
  Instant last_;
  Instant beaten_;
  Duration asleep_{};
  bool overslept_ = false;
  Instant drowsy_until_;
};

}  // namespace loomsplit::coordinator
