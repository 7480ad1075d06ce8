#include "sim/cluster/shelf.h"

#include "sim/cluster/node.h"

namespace loomsplit::sim::cluster {

using Outcome = protocol::CopySpread::Outcome;

void Shelf::add(const protocol::CopyId& id, Bytes bytes, protocol::CopyHeld::State state) {
  node_.tell(protocol::CopyHeld{id, bytes.size(), state});
  copies_[id] = std::move(bytes);
}

void Shelf::announce_all() {
  for (const auto& [id, bytes] : copies_) node_.tell(protocol::CopyHeld{id, bytes.size()});
}

Node* Shelf::reach(const net::Address& shelf) const {
  Node* other = stage_.nodes[shelf.port];
  return other->alive() && !other->paused() && stage_.talk(node_.party(), other->party()) ? other : nullptr;
}

void Shelf::spread(const protocol::SpreadCopy& order) {
  const auto copy = copies_.find(order.copy);
  if (copy == copies_.end()) return node_.tell(protocol::CopySpread{order.copy, order.claim});
  stage_.spreading = node_.party();
  const Job& job = stage_.job_of(order.copy.attempt.run);
  const Duration cost = order.partner ? job.quick_cost : job.durable_cost;
  node_.after(cost + stage_.world.delay(5ms), [=, this, bytes = copy->second] { finish(order, bytes, cost); });
}

void Shelf::finish(const protocol::SpreadCopy& order, const Bytes& bytes, Duration cost) {
  protocol::CopySpread result{order.copy, order.claim, Outcome::failed, {}, cost};
  Node* partner = order.partner ? reach(*order.partner) : nullptr;
  if (partner != nullptr) {
    expect(partner != &node_, "partner: worker {} is its own", node_.party());
    stage_.coverage.note(Feature::partner_elsewhere, partner->machine() != node_.machine());
    partner->shelf().add(order.copy, bytes, protocol::CopyHeld::State::kept);
    result.outcome = Outcome::done;
  } else if (!order.partner && node_.reaches_store()) {
    result.blob = stage_.store.put(bytes, Store::Use::piece, order.claim);
    result.outcome = Outcome::done;
  }
  stage_.coverage.note(order.partner ? Feature::partner_lost : Feature::piece_not_saved,
                       result.outcome != Outcome::done);
  node_.tell(std::move(result));
}

Bytes Shelf::read(const protocol::HeldPieces& held) const {
  stage_.coverage.note(Feature::restarted_quick);
  if (copies_.contains(held.copy)) return copies_.at(held.copy);
  for (const net::Address& shelf : held.shelves) {
    Node* holder = reach(shelf);
    if (holder != nullptr && holder->shelf().copies_.contains(held.copy)) return holder->shelf().copies_.at(held.copy);
  }
  fail(ErrorKind::not_found, "no holder answers");
}

}  // namespace loomsplit::sim::cluster
