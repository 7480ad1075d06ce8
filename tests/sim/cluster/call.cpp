#include "sim/cluster/call.h"

#include <algorithm>

#include "sim/cluster/lookouts.h"
#include "sim/cluster/node.h"

namespace loomsplit::sim::cluster {

void Call::connect() {
  if (!open_) return;
  if (!stage_.talk(node_.party(), kCoordinators) || !stage_.talk(node_.party(), coordinator_party(coordinator_id_))) {
    return node_.after(200ms, [self = shared_from_this()] { self->connect(); });
  }
  if (stage_.lookouts != nullptr) stage_.lookouts->hear(coordinator_id_, hello_.value());
  const auto is_here = [&](const Term* term) { return term->alive() && term->coordinator_id() == coordinator_id_; };
  const auto term = std::find_if(stage_.terms.rbegin(), stage_.terms.rend(), is_here);
  if (term == stage_.terms.rend()) return close();
  channel_ = &(*term)->accept(node_);
  transmit(hello_.value());
}

void Call::send(const protocol::ToScheduler& message) {
  if (open_) node_.say(shared_from_this(), message);
}

void Call::transmit(protocol::ToScheduler message) {
  if (!open_) return;
  if (channel_ == nullptr) {
    hello_ = std::get<protocol::Hello>(std::move(message));
    return;
  }
  channel_->up->send([channel = channel_, message = std::move(message)]() mutable {
    channel->term->receive(*channel, std::move(message));
  });
}

void Call::close() {
  if (!open_) return;
  hang_up();
  node_.after(0s, [&node = node_, coordinator_id = coordinator_id_] { node.closed(coordinator_id); });
}

void Call::hang_up() {
  if (!std::exchange(open_, false) || channel_ == nullptr) return;
  channel_->up->send([channel = channel_] { channel->term->closed(*channel); });
}

}  // namespace loomsplit::sim::cluster
