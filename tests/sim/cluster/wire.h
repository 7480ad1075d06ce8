#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "sim/world.h"

namespace loomsplit::sim::cluster {

using namespace std::chrono_literals;
using Action = std::function<void()>;

/// One direction of a connection. As with TCP, what is sent arrives in order, and waits while the way is blocked.
class Wire : public std::enable_shared_from_this<Wire> {
 public:
  static constexpr Duration kLatency = 300us;

  Wire(World& world, std::function<bool()> is_open, Duration latency = kLatency)
      : world_(world), is_open_(std::move(is_open)), latency_(latency) {}

  void send(Action arrive) {
    queue_.push_back(std::move(arrive));
    if (queue_.size() == 1) deliver_after(world_.delay(latency_));
  }

 private:
  static constexpr Duration kRetransmit = 100ms;

  void deliver_after(Duration delay) {
    world_.after(delay, [self = shared_from_this()] {
      if (!self->is_open_()) return self->deliver_after(kRetransmit);
      for (const Action& arrive : std::exchange(self->queue_, {})) arrive();
    });
  }

  World& world_;
  std::function<bool()> is_open_;
  const Duration latency_;
  std::vector<Action> queue_;
};

}  // namespace loomsplit::sim::cluster
