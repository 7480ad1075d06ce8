// How much of their time an attempt's workers spend computing, and so which of them the others wait for.
#pragma once

#include <optional>
#include <span>

#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Follows one worker's running totals.
class EffortHistory {
 public:
  void update(const protocol::Effort& total);
  const protocol::Effort& total() const { return total_; }
  /// From 0 to 1, over about the last two seconds.
  float recent_share() const { return share_of(recent_); }

  static float share_of(const protocol::Effort& effort);

 private:
  protocol::Effort total_;
  protocol::Effort recent_;
};

/// The worker that computes for most of its time, and for clearly more of it than is typical of the others.
std::optional<size_t> find_bottleneck(std::span<const float> shares);

}  // namespace loomsplit::coordinator
