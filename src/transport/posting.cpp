// How a communicator gets its bulletin. Rank 0 makes it, and passes it to each member that asks.

#include <algorithm>

#include "base/error.h"
#include "transport/switchboard.h"

namespace loomsplit::transport {

void Switchboard::open_bulletin(CommunicatorState& communicator, Rank rank, Rank members) {
  const Lock lock(mutex_);
  if (communicator.finished || communicator.bulletin) return;
  communicator.bulletin.emplace(poller_.get(), kWakeKey, rank, members);
  if (rank == 0) return communicator.bulletin->attach(Bulletin::make(communicator.key, members));
  ensure(!communicator.peers.empty() && communicator.peers[0], "rank 0 is not among this worker's peers");
  communicator.peers[0]->link.send(communicator.key, FrameKind::wants_bulletin, bytes_of(members));
}

/// The request may come before rank 0 has its plan.
void Switchboard::pass_bulletin(CommunicatorState& communicator, Neighbour& to, ByteView request) {
  Rank members = 0;
  require(request.size() == sizeof members, "the peer sent a malformed frame");
  request.copy(reinterpret_cast<char*>(&members), sizeof members);
  open_bulletin(communicator, 0, members);
  require(to.link.rings() != nullptr && communicator.bulletin, "the peer can't share this worker's memory");
  for (const Descriptor& descriptor : communicator.bulletin->handle()) to.link.rings()->pass(descriptor);
}

void Switchboard::take_bulletins(SharedStream& from) {
  for (std::deque<Descriptor>& passed = from.passed(); passed.size() >= 2;) {
    Bulletin::Handle handle{std::move(passed[0]), std::move(passed[1])};
    passed.erase(passed.begin(), passed.begin() + 2);
    const auto communicator = std::ranges::find(communicators_, Bulletin::key_of(handle), &CommunicatorState::key);
    if (communicator != communicators_.end() && (*communicator)->bulletin)
      (*communicator)->bulletin->attach(std::move(handle));
  }
}

bool Switchboard::poll_bulletins(Delivery delivery) {
  bool moved = false;
  for (CommunicatorState* communicator : communicators_) {
    if (!communicator->bulletin) continue;
    moved |= communicator->bulletin->service(
        [&](Rank from, ByteView packet) { deliver(*communicator, from, packet, delivery); });
  }
  return moved;
}

void Switchboard::want_bulletins_bells() {
  for (CommunicatorState* communicator : communicators_) {
    if (communicator->bulletin) communicator->bulletin->want_bell();
  }
}

}  // namespace loomsplit::transport
