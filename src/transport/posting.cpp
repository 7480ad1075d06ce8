// How a session gets its bulletin. Rank 0 makes it, and passes it to each member that asks.

#include <algorithm>

#include "base/error.h"
#include "transport/switchboard.h"

namespace loomsplit::transport {

void Switchboard::open_bulletin(SessionState& session, Rank rank, Rank members) {
  const Lock lock(mutex_);
  if (session.finished || session.bulletin) return;
  session.bulletin.emplace(poller_.get(), kWakeKey, rank, members);
  if (rank == 0) return session.bulletin->attach(Bulletin::make(session.tag, members));
  ensure(!session.peers.empty() && session.peers[0], "rank 0 is not among this worker's peers");
  session.peers[0]->link.send(session.tag, FrameKind::wants_bulletin, bytes_of(members));
}

/// The request may come before rank 0 has its plan.
void Switchboard::pass_bulletin(SessionState& session, Neighbour& to, ByteView request) {
  Rank members = 0;
  require(request.size() == sizeof members, "the peer sent a malformed frame");
  request.copy(reinterpret_cast<char*>(&members), sizeof members);
  open_bulletin(session, 0, members);
  require(to.link.rings() != nullptr && session.bulletin, "the peer can't share this worker's memory");
  for (const Descriptor& descriptor : session.bulletin->handle()) to.link.rings()->pass(descriptor);
}

void Switchboard::take_bulletins(SharedStream& from) {
  for (std::deque<Descriptor>& passed = from.passed(); passed.size() >= 2;) {
    Bulletin::Handle handle{std::move(passed[0]), std::move(passed[1])};
    passed.erase(passed.begin(), passed.begin() + 2);
    const auto session = std::ranges::find(sessions_, Bulletin::tag_of(handle), &SessionState::tag);
    if (session != sessions_.end() && (*session)->bulletin) (*session)->bulletin->attach(std::move(handle));
  }
}

bool Switchboard::poll_bulletins(Delivery delivery) {
  bool moved = false;
  for (SessionState* session : sessions_) {
    if (!session->bulletin) continue;
    moved |= session->bulletin->service([&](Rank from, ByteView packet) { deliver(*session, from, packet, delivery); });
  }
  return moved;
}

void Switchboard::want_bulletins_bells() {
  for (SessionState* session : sessions_) {
    if (session->bulletin) session->bulletin->want_bell();
  }
}

}  // namespace loomsplit::transport
