// Packets between two ranks that one process runs. They need no link, and are held until the next poll.

#include <algorithm>

#include "transport/switchboard.h"

namespace loomsplit::transport {

void Switchboard::send_to_mate(CommunicatorState& communicator, Rank mate, ByteView packet) {
  Bytes copy(packet);
  const Lock lock(mutex_);
  if (communicator.finished) return;
  const AttemptKey key = communicator.key_to(mate);
  const auto addressee = std::ranges::find(communicators_, key.addressee(), &CommunicatorState::key);
  if (addressee != communicators_.end()) return hold_from_mate(**addressee, key, std::move(copy));
  early_.add({options_.incarnation, FrameHeader::of(key, FrameKind::packet, packet.size()), std::move(copy)});
}

void Switchboard::hold_from_mate(CommunicatorState& communicator, AttemptKey key, Bytes packet) {
  const auto sender =
      std::ranges::find(communicator.mates, key, [&](Rank mate) { return communicator.key_from(mate); });
  if (sender != communicator.mates.end()) hold(communicator, *sender, std::move(packet));
}

}  // namespace loomsplit::transport
