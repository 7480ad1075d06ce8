#include "transport/switchboard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/pages.h"
#include "transport/system.h"

namespace loomsplit::transport {
namespace {

/// While communicators use only shared memory, sockets bring nothing urgent.
constexpr uint64_t kPollsPerSocketCheck = 512;
/// Less is left to expire at a peer that never begins the attempt, which spares short runs a message.
constexpr uint64_t kWorthWithdrawingBytes = 1 << 20;
/// The peer's system answers a knock at once, so one that is this late has been in a queue.
constexpr Duration kSlowKnock = std::chrono::milliseconds(20);

/// Word goes from peer to peer, to reach the workers whose own peers are all on their machine.
void note_spanning(CommunicatorState& communicator) {
  if (communicator.spans_machines.exchange(true) || communicator.finished) return;
  communicator.for_each_peer([](Neighbour& peer, AttemptKey key) {
    if (peer.destination.same_machine) peer.link.send(key, FrameKind::spanning, {});
  });
}

Neighbour& peer_of(const CommunicatorState& communicator, Rank rank) {
  ensure(rank < communicator.peers.size() && communicator.peers[rank], "rank {} is not among this worker's peers",
         rank);
  return *communicator.peers[rank];
}

/// How many of the first packets are for one peer, and worth copying to save their system calls.
size_t count_together(Packets packets) {
  constexpr size_t kMostBytes = 320 << 10;
  size_t count = 0;
  for (size_t bytes = 0; count < packets.size() && packets[count].first == packets[0].first; ++count) {
    if ((bytes += packets[count].second.size()) > kMostBytes) break;
  }
  return count;
}

void report(CommunicatorState& communicator, const PeerFailure& failure) {
  const FailureHandler handler = std::exchange(communicator.on_failure, nullptr);
  if (!handler) return;
  spdlog::info("run {} attempt {} lost rank {}: {}", communicator.key.run, communicator.key.attempt, failure.peer,
               failure.message);
  handler(failure);
}

}  // namespace

Switchboard::Switchboard(const MeshOptions& options)
    : options_(options), poller_(checked(epoll_create1(EPOLL_CLOEXEC), "make a poller")), wake_event_(make_event()) {
  ensure(options.incarnation != kWakeKey, "a mesh needs an incarnation");
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kWakeKey}};
  checked(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, wake_event_.get(), &event), "watch an event");
  const auto is_connected = [this](Incarnation peer) {
    const Lock lock(mutex_);
    const auto found = neighbours_.find(peer);
    return found != neighbours_.end() && found->second->link.connected();
  };
  const auto count_peers = [this] { return Lock(mutex_), neighbours_.size(); };
  connector_.emplace(
      Connector::Options{options.incarnation, options.credentials, options.listen, options.shared_memory,
                         options.silence_timeout, options.key},
      Connector::Owner{count_peers, is_connected, std::bind_front(&Switchboard::connected, this),
                       std::bind_front(&Switchboard::moved, this), std::bind_front(&Switchboard::dial_failed, this),
                       std::bind_front(&Switchboard::answered, this), std::bind_front(&Switchboard::knocked, this),
                       std::bind_front(&Switchboard::overheard, this)});
  keeper_ = std::jthread(std::bind_front(&Switchboard::keep, this));
}

void Switchboard::open(CommunicatorState& communicator, const std::vector<Peer>& peers) {
  const Lock lock(mutex_);
  communicators_.push_back(&communicator);
  for (const Peer& peer : peers) {
    if (communicator.peers.size() <= peer.rank) communicator.peers.resize(peer.rank + 1);
    communicator.berths.resize(communicator.peers.size());
    communicator.berths[peer.rank] = peer.berth;
    if (peer.incarnation == options_.incarnation) {
      communicator.mates.push_back(peer.rank);
      continue;
    }
    const std::shared_ptr<Neighbour>& other = neighbour(peer.incarnation);
    communicator.peers[peer.rank] = other;
    other->destination = {peer.incarnation, peer.address, peer.same_machine};
    other->place = peer.place;
    if (other->users.empty() && other->idle_ticks >= kTicksPerTimeout / 3) other->link.put_on_trial();
    other->users.push_back({&communicator, peer.rank, communicator.key_from(peer.rank)});
    // The higher of a pair dials only if nothing comes, which spares most pairs a second handshake.
    if (!other->link.connected() && options_.incarnation < peer.incarnation) connector_->dial(other->destination);
  }
  if (!std::ranges::all_of(peers, &Peer::same_machine)) note_spanning(communicator);
  if (!peers.empty() && early_.ended(communicator.key)) {
    report(communicator, {peers.front().rank, false, "packets came so long before the attempt that they were dropped"});
  }
  for (EarlyFrames::Frame& frame : early_.take(communicator.key)) {
    if (frame.from == options_.incarnation) {
      hold_from_mate(communicator, frame.header.key(), std::move(frame.body));
      continue;
    }
    const std::shared_ptr<Neighbour> from = neighbour(frame.from);
    const auto user = std::ranges::find(from->users, frame.header.key(), &Neighbour::User::key);
    if (user != from->users.end() && frame.header.kind == FrameKind::packet) {
      hold(communicator, user->rank, std::move(frame.body));
      continue;
    }
    try {
      route(*from, frame.header, frame.body, Delivery::hold);
    } catch (const std::exception& error) {
      drop(*from, false, error.what());  // It may have died since it asked for the bulletin.
    }
  }
  busy_links_changed_ = true;
}

void Switchboard::start(CommunicatorState& communicator, Receiver& receiver) {
  const Lock lock(mutex_);
  communicator.receiver = &receiver;
  holding_ = true;
}

void Switchboard::send(CommunicatorState& communicator, Packets packets) {
  size_t bytes = 0;
  for (const auto& [peer, packet] : packets) bytes += packet.size();
  if (bytes <= kPieceBytes && communicator.mates.empty()) return send_short(communicator, packets);
  for (const auto& each : packets) {
    const auto [peer, packet] = each;
    if (std::ranges::count(communicator.mates, peer) > 0) {
      send_to_mate(communicator, peer, packet);
    } else if (packet.size() > kPieceBytes && peer != kEveryone) {
      send_long(communicator, peer, packet);
    } else {
      send_short(communicator, {&each, 1});
    }
  }
}

void Switchboard::send_long(CommunicatorState& communicator, Rank peer, ByteView packet) {
  std::vector<Bytes> pieces = cut_into_pieces(communicator.key_to(peer), packet);
  const Lock lock(mutex_);
  if (communicator.finished) return;
  Neighbour& other = peer_of(communicator, peer);
  communicator.sent_bytes += packet.size();
  other.link.send_long(communicator.key_to(peer), std::move(pieces));
  if (other.link.rings() != nullptr && options_.on_shared_packet) options_.on_shared_packet(other.place);
}

// The rings' lines come from other cores. Those journeys overlap if all are asked for first, and no bell's fence comes
// between the writes.
void Switchboard::send_short(CommunicatorState& communicator, Packets packets) {
  const Lock lock(mutex_);
  if (communicator.finished) return;
  for (const auto& [peer, packet] : packets) {
    if (peer == kEveryone) continue;
    communicator.sent_bytes += packet.size();
    if (const SharedStream* rings = peer_of(communicator, peer).link.rings())
      rings->prepare_write(sizeof(FrameHeader) + packet.size());
  }
  for (size_t next = 0; next < packets.size();) {
    const auto [peer, packet] = packets[next++];
    if (peer == kEveryone) {
      communicator.bulletin.value().post(packet);
      continue;
    }
    Neighbour& other = *communicator.peers[peer];
    if (const size_t count = other.link.rings() == nullptr ? count_together(packets.subspan(next - 1)) : 1; count > 1) {
      other.link.send_together(communicator.key_to(peer), packets.subspan(next - 1, count));
      watch_last_packet(other);
      next += count - 1;
    } else if (batching_ && other.link.can_gather(packet)) {
      if (!other.link.has_gathered()) batched_.push_back(communicator.peers[peer]);
      other.link.gather(communicator.key_to(peer), packet);
    } else {
      other.link.send_quietly(communicator.key_to(peer), FrameKind::packet, packet);
      watch_last_packet(other);
    }
  }
  for (const auto& [peer, packet] : packets) {
    if (peer == kEveryone || communicator.peers[peer]->link.rings() == nullptr) continue;
    const Neighbour& other = *communicator.peers[peer];
    other.link.rings()->ring_bell();
    if (options_.on_shared_packet) options_.on_shared_packet(other.place);
  }
}

void Switchboard::begin_batch() {
  const Lock lock(mutex_);
  batching_ = true;
}

void Switchboard::end_batch() {
  const Lock lock(mutex_);
  batching_ = false;
  for (const auto& other : batched_) {
    other->link.send_gathered();
    watch_last_packet(*other);
  }
  batched_.clear();
}

void Switchboard::finish(CommunicatorState& communicator) {
  const Lock lock(mutex_);
  if (std::exchange(communicator.finished, true)) return;
  communicator.held.clear();
  if (communicator.bulletin) communicator.bulletin->leave();
  communicator.for_each_peer([](Neighbour& peer, AttemptKey key) { peer.link.send(key, FrameKind::goodbye, {}); });
}

void Switchboard::close(CommunicatorState& communicator) {
  std::vector<CommunicatorState::Held> undelivered;  // Freed after the lock, since that takes time.
  Lock lock(mutex_);
  delivered_.wait(lock, [&] { return delivering_to_ != &communicator; });
  if (std::erase(communicators_, &communicator) == 0) return;
  communicator.for_each_peer([&](Neighbour& peer, AttemptKey key) {
    std::erase_if(peer.users, [&](const Neighbour::User& user) { return user.communicator == &communicator; });
    peer.link.withdraw(key);
    if (communicator.sent_bytes >= kWorthWithdrawingBytes) peer.link.send(key, FrameKind::withdrawn, {});
  });
  communicator.finished = true;
  communicator.peers.clear();
  communicator.bulletin.reset();
  undelivered.swap(communicator.held);
  early_.end(communicator.key);
  busy_links_changed_ = true;
}

const std::shared_ptr<Neighbour>& Switchboard::neighbour(Incarnation incarnation) {
  std::shared_ptr<Neighbour>& found = neighbours_[incarnation];
  if (!found) found = std::make_shared<Neighbour>(poller_.get(), incarnation);
  return found;
}

void Switchboard::connected(Incarnation incarnation, std::unique_ptr<ByteStream> stream) {
  const Lock lock(mutex_);
  const auto old = neighbour(incarnation);
  if (old->link.is_on_trial()) old->link.disconnect();
  if (old->link.connected()) drop(*old, false, "it lost the connection");
  const auto fresh = neighbour(incarnation);
  try {
    fresh->link.connect(std::move(stream));
  } catch (const Error& error) {
    drop(*fresh, false, error.what());
  }
  busy_links_changed_ = true;
}

void Switchboard::moved(Incarnation incarnation, std::unique_ptr<ByteStream> socket, bool dialed) {
  const Lock lock(mutex_);
  const auto found = neighbours_.find(incarnation);
  if (found == neighbours_.end() || !found->second->link.can_move()) return;
  const std::shared_ptr other = found->second;
  other->silence.note_move();
  try {
    other->link.add_connection(std::move(socket), dialed);
  } catch (const std::exception& error) {
    drop(*other, false, error.what());
  }
}

void Switchboard::dial_failed(Incarnation incarnation, const std::string& why) {
  const Lock lock(mutex_);
  if (const auto other = neighbour(incarnation); !other->link.connected()) drop(*other, false, why);
}

void Switchboard::answered(Incarnation incarnation) {
  const Lock lock(mutex_);
  if (const auto found = neighbours_.find(incarnation); found != neighbours_.end())
    found->second->silence.note_answer();
}

void Switchboard::knocked(Incarnation incarnation, const TcpState& knock) {
  const Lock lock(mutex_);
  const auto found = neighbours_.find(incarnation);
  if (found == neighbours_.end()) return;
  Neighbour& other = *found->second;
  other.signs.is_reached = true;
  other.signs.is_held_up |= knock.losses > 0 || knock.round_trip > other.link.times().round_trip + kSlowKnock;
}

void Switchboard::overheard(Incarnation incarnation) {
  const Lock lock(mutex_);
  if (const auto found = neighbours_.find(incarnation); found != neighbours_.end()) found->second->was_overheard = true;
}

/// The caller keeps `neighbour` alive.
void Switchboard::drop(Neighbour& neighbour, bool silent, const std::string& why) {
  if (neighbour.link.connected()) early_.lose(neighbour.destination.incarnation);
  neighbour.link.close();
  for (const Neighbour::User& user : std::exchange(neighbour.users, {}))
    report(*user.communicator, {user.rank, silent, why});
  neighbours_.erase(neighbour.destination.incarnation);
  busy_links_changed_ = true;
}

/// Leaves all bells wanted.
void Switchboard::list_busy_links() {
  want_bells(true);
  busy_links_changed_ = false;
  poll_memory(Delivery::hold);
  busy_rings_.clear();
  busy_sockets_ = false;
  for (const auto& [incarnation, other] : neighbours_) {
    if (other->users.empty() && !other->link.has_backlog()) continue;
    if (other->link.rings() != nullptr) busy_rings_.push_back(other);
    if (other->link.rings() == nullptr) busy_sockets_ = true;
  }
}

void Switchboard::want_bells(bool wanted) {
  if (wanted) want_bulletins_bells();
  if (std::exchange(bells_wanted_, wanted) == wanted) return;
  for (const auto& other : busy_rings_) {
    if (other->link.rings() != nullptr) other->link.rings()->want_bell(wanted);
  }
}

bool Switchboard::poll() {
  Lock lock(mutex_);
  if (busy_links_changed_) list_busy_links();
  want_bells(false);
  bool moved = holding_ && deliver_held(lock);
  moved |= poll_memory(Delivery::direct);
  if (++polls_ % kPollsPerSocketCheck == 0 || busy_sockets_) moved |= poll_sockets(Delivery::direct);
  nudge_overdue_links();
  return moved;
}

void Switchboard::sleep(Duration timeout) {
  Lock lock(mutex_);
  ++polls_;
  if (busy_links_changed_) list_busy_links();
  want_bells(true);
  if ((holding_ && deliver_held(lock)) || poll_memory(Delivery::direct) || woken_.exchange(false)) return;
  nudge_overdue_links();
  if (next_nudge_ != Instant::max()) timeout = std::min(timeout, next_nudge_ - Clock::now());
  sleeping_ = true;
  lock.unlock();
  Events events;
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  const int count = epoll_wait(poller_.get(), events.data(), events.size(), std::max<int>(milliseconds, 0));
  lock.lock();
  sleeping_ = false;
  woken_.exchange(false);
  want_bells(false);
  service(std::span(events).first(std::max(count, 0)), Delivery::direct);
}

void Switchboard::wake() {
  if (!woken_.exchange(true)) raise_event(wake_event_);
}

void Switchboard::watch_last_packet(Neighbour& neighbour) {
  if (neighbour.destination.same_machine) return;
  next_nudge_ = std::min(next_nudge_, neighbour.link.watch_last_packet(Clock::now()));
}

void Switchboard::nudge_overdue_links() {
  if (next_nudge_ == Instant::max()) return;
  const Instant now = Clock::now();
  if (now < next_nudge_) return;
  next_nudge_ = Instant::max();
  for (const auto& [incarnation, other] : neighbours_) {
    next_nudge_ = std::min(next_nudge_, other->link.nudge_if_overdue(now));
  }
}

bool Switchboard::poll_memory(Delivery delivery) {
  for (const auto& other : busy_rings_) {
    if (other->link.rings() != nullptr) other->link.rings()->look_ahead();
  }
  bool moved = false;
  for (const auto& other : busy_rings_) {
    if (other->link.rings() == nullptr) continue;
    try {
      moved |= other->link.service_rings(
          [&](const FrameHeader& header, ByteView body) { route(*other, header, body, delivery); });
    } catch (const std::exception& error) {
      drop(*other, false, error.what());
    }
  }
  return poll_bulletins(delivery) || moved;
}

bool Switchboard::poll_sockets(Delivery delivery) {
  Events events;
  const int count = epoll_wait(poller_.get(), events.data(), events.size(), 0);
  service(std::span(events).first(std::max(count, 0)), delivery);
  return count > 0;
}

void Switchboard::service(std::span<const epoll_event> events, Delivery delivery) {
  for (const epoll_event& event : events) {
    const auto found = neighbours_.find(uint64_t{event.data.u64});
    if (found == neighbours_.end() || !found->second->link.connected()) continue;
    Neighbour& other = *found->second;
    try {
      other.link.service([&](const FrameHeader& header, ByteView body) { route(other, header, body, delivery); });
      if (other.link.rings() != nullptr) take_bulletins(*other.link.rings());
    } catch (const std::exception& error) {
      if (other.link.is_on_trial()) {
        other.link.disconnect();
        connector_->dial(other.destination);
      } else {
        drop(*std::shared_ptr(found->second), false, error.what());
      }
    }
  }
}

void Switchboard::route(Neighbour& from, const FrameHeader& header, ByteView body, Delivery delivery) {
  const auto user = std::ranges::find(from.users, header.key(), &Neighbour::User::key);
  if (user == from.users.end()) return early_.add({from.destination.incarnation, header, from.link.keep(body)});
  CommunicatorState& communicator = *user->communicator;
  if (header.kind == FrameKind::goodbye) {
    from.users.erase(user);
  } else if (header.kind == FrameKind::spanning) {
    note_spanning(communicator);
  } else if (header.kind == FrameKind::wants_bulletin) {
    pass_bulletin(communicator, from, body);
  } else if (body.size() > kPieceBytes) {
    hold(communicator, user->rank, from.link.keep(body));
  } else if (header.kind == FrameKind::packet) {
    deliver(communicator, user->rank, body, delivery);
  }
}

void Switchboard::deliver(CommunicatorState& communicator, Rank from, ByteView packet, Delivery delivery) {
  if (communicator.finished) return;
  if (delivery == Delivery::direct && communicator.receiver != nullptr && communicator.held.empty())
    return communicator.receiver->receive(from, packet);
  hold(communicator, from, Bytes(packet));
}

void Switchboard::hold(CommunicatorState& communicator, Rank from, Bytes packet) {
  if (communicator.finished) return;
  communicator.held.push_back({from, std::move(packet)});
  holding_ = true;
}

/// The keeper must be able to answer heartbeats meanwhile, so the lock is given up.
bool Switchboard::deliver_held(Lock& lock) {
  const auto is_due = [](const CommunicatorState* each) { return each->receiver != nullptr && !each->held.empty(); };
  const auto due = std::ranges::find_if(communicators_, is_due);
  if (due == communicators_.end()) return holding_ = false;
  Receiver& receiver = *(*due)->receiver;
  std::vector<CommunicatorState::Held> packets = std::exchange((*due)->held, {});
  delivering_to_ = *due;
  std::rotate(due, due + 1, communicators_.end());  // The others are next.
  lock.unlock();
  if (options_.on_long_delivery) options_.on_long_delivery(true);
  for (CommunicatorState::Held& held : packets) {
    Bytes packet = std::move(held.packet);
    receiver.receive(held.from, packet);
    give_back_pages(packet);
  }
  if (options_.on_long_delivery) options_.on_long_delivery(false);
  lock.lock();
  delivering_to_ = nullptr;
  delivered_.notify_all();
  return true;
}

}  // namespace loomsplit::transport
