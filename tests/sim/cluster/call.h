#pragma once

#include "sim/cluster/term.h"
#include "worker/host.h"

namespace loomsplit::sim::cluster {

/// A worker's end of its connection to one coordinator.
class Call final : public worker::Channel, public std::enable_shared_from_this<Call> {
 public:
  Call(Stage& stage, Node& node, int coordinator_id) : stage_(stage), node_(node), coordinator_id_(coordinator_id) {}

  /// Keeps trying while the coordinator is out of reach.
  void connect();
  void send(const protocol::ToScheduler& message) override;
  void close() override;
  /// Without the node's looking at it.
  void transmit(protocol::ToScheduler message);
  void hang_up();

  int coordinator_id() const { return coordinator_id_; }
  bool is_open() const { return open_; }
  /// Null until a scheduler has accepted it.
  const cluster::Channel* channel() const { return channel_; }

  uint64_t epoch = 0;  ///< From its `Welcome`.

 private:
  Stage& stage_;
  Node& node_;
  const int coordinator_id_;
  bool open_ = true;
  const cluster::Channel* channel_ = nullptr;
  std::optional<protocol::Hello> hello_;
};

}  // namespace loomsplit::sim::cluster
