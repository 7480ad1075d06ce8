#pragma once

#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"
#include "sim/cluster/stage.h"

namespace loomsplit::sim::cluster {

/// The copies of checkpoints in one process's memory, as in src/worker/shelf.h. Spreading one takes its job's time.
class Shelf {
 public:
  Shelf(Stage& stage, Node& node) : stage_(stage), node_(node) {}

  bool empty() const { return copies_.empty(); }
  void add(const protocol::CopyId& id, Bytes bytes, protocol::CopyHeld::State state);
  void drop(const protocol::CopyId& id) { copies_.erase(id); }
  void announce_all();
  void spread(const protocol::SpreadCopy& order);
  /// From here, or from the first of the shelves that answers. Throws `not_found` if none does.
  Bytes read(const protocol::HeldPieces& held) const;

 private:
  /// Null unless that process lives, and can talk with this one.
  Node* reach(const net::Address& shelf) const;
  void finish(const protocol::SpreadCopy& order, const Bytes& bytes, Duration cost);

  Stage& stage_;
  Node& node_;
  std::map<protocol::CopyId, Bytes> copies_;
};

}  // namespace loomsplit::sim::cluster
