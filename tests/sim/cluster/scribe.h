#pragma once

#include "sim/cluster/courier.h"

namespace loomsplit::sim::cluster {

/// Writes 1, 2, 3 and so on under one of the API's keys, as tokens and uploads are written. It often gives up on a
/// write, and often carries on as a new process. All scribes are one user, so they void each other's leases.
class Scribe {
 public:
  Scribe(Stage& stage, std::string key, uint64_t count);

  bool done() const { return done_; }

 private:
  void act();
  void hear(const std::optional<coordinator::Reply>& reply);

  Stage& stage_;
  Courier courier_{stage_};
  const std::string key_;
  const uint64_t count_;
  uint64_t number_ = 0;
  bool done_ = false;
};

}  // namespace loomsplit::sim::cluster
