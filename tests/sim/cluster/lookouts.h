#pragma once

#include <array>

#include "coordinator/scheduler/fleet/handover.h"
#include "sim/cluster/stage.h"

namespace loomsplit::sim::cluster {

/// What each coordinator tells the scheduler of its reach, with the timeouts of `Lookout` and `NodeWatch`.
class Lookouts {
 public:
  /// `hand_over` gets the successor's number.
  Lookouts(Stage& stage, std::function<void(int)> hand_over);

  /// A worker without a scheduler calls every coordinator.
  void hear(int number, const protocol::Hello& hello);

 private:
  struct Post {
    coordinator::Callers callers;
    Instant store_answered;
  };

  void report();

  Stage& stage_;
  const std::function<void(int)> hand_over_;
  std::array<Post, kCoordinatorCount> posts_;
};

}  // namespace loomsplit::sim::cluster
