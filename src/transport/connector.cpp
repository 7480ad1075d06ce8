#include "transport/connector.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/error.h"
#include "transport/system.h"

namespace loomsplit::transport {
namespace {

using namespace std::chrono_literals;

/// Besides one for each peer.
constexpr size_t kMaxAccepted = 512;
constexpr size_t kMaxKnocks = 1024;
constexpr int kAcceptsPerTurn = 32;
constexpr int kDeadlineCheckMs = 100, kDueCheckMs = 10;

bool makes_a_link(const LinkHandshake& handshake) { return handshake.purpose() == Purpose::link; }

net::Listener listen_as_member(const Connector::Options& options) {
  options.credentials.check_may_listen(options.listen);
  return net::listen_on(options.listen);
}

}  // namespace

Connector::Connector(Options options, Owner owner)
    : options_(std::move(options)),
      owner_(std::move(owner)),
      listener_(listen_as_member(options_)),
      local_listener_(options_.shared_memory ? listen_local(options_.incarnation) : Descriptor()),
      wake_(make_event()),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

void Connector::request(PeerAddress destination, Purpose purpose, Instant due) {
  const std::lock_guard lock(mutex_);
  requested_.push_back({std::move(destination), purpose, due});
  raise_event(wake_);
}

void Connector::abandon(Incarnation peer) {
  const std::lock_guard lock(mutex_);
  abandoned_.insert(peer);
  raise_event(wake_);
}

std::set<Incarnation> Connector::take_heard() {
  const std::lock_guard lock(mutex_);
  std::set<Incarnation> peers;
  for (const auto& [pending, peer] : std::exchange(heard_, {})) peers.insert(peer);
  return peers;
}

void Connector::serve(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] { raise_event(wake_); });
  while (!stop.stop_requested()) {
    try {
      wait_for_events();
      end_knocks();
      start_dials();
      advance_all();
      accept_all();
    } catch (const std::exception& error) {
      spdlog::warn("can't take connections from peers: {}", error.what());
      std::this_thread::sleep_for(100ms);
    }
  }
}

void Connector::wait_for_events() {
  std::vector<pollfd> watched;
  for (const Pending& pending : pending_) {
    const short events = pending.wait == net::Wait::readable ? POLLIN : POLLOUT;
    watched.push_back({pending.handshake.fd(), events});
  }
  for (const Knock& knock : knocks_) watched.push_back({knock.socket.get(), POLLOUT});
  for (const Descriptor* fd : {&wake_, &listener_.socket, &local_listener_}) watched.push_back({fd->get(), POLLIN});
  const bool has_deadlines = !pending_.empty() || !knocks_.empty();
  ::poll(watched.data(), watched.size(), !put_off_.empty() ? kDueCheckMs : has_deadlines ? kDeadlineCheckMs : -1);
  auto result = watched.begin();
  for (Pending& pending : pending_) {
    pending.has_input = (result->revents & POLLIN) != 0;
    if ((result++)->revents != 0) pending.wait = net::Wait::none;
  }
  for (Knock& knock : knocks_) knock.events = (result++)->revents;
  eventfd_t ignored = 0;
  eventfd_read(wake_.get(), &ignored);
}

void Connector::end_knocks() {
  std::erase_if(knocks_, [this](const Knock& knock) {
    if (knock.events == POLLOUT) owner_.knocked(knock.peer, tcp_state_of(knock.socket.get()));
    return knock.events != 0 || Clock::now() - knock.began > options_.handshake_timeout;
  });
}

void Connector::start_dials() {
  decltype(requested_) requested;
  {
    const std::lock_guard lock(mutex_);
    requested.swap(requested_);
    pending_.remove_if([this](const Pending& pending) {
      return pending.handshake.dialed() && abandoned_.contains(pending.handshake.peer());
    });
    abandoned_.clear();
  }
  std::ranges::move(std::exchange(put_off_, {}), std::back_inserter(requested));
  for (const auto& [to, purpose, due] : requested) {
    if (due > Clock::now()) {
      put_off_.push_back({to, purpose, due});
      continue;
    }
    if (is_needless(to.incarnation, purpose)) continue;
    try {
      Descriptor local = options_.shared_memory && to.same_machine ? dial_local(to.incarnation) : Descriptor();
      if (local) {
        add(std::move(local), Medium::shared_memory, to.incarnation);
      } else {
        const net::Endpoint endpoint = net::resolve(to.address, options_.handshake_timeout);
        if (purpose == Purpose::knock && overhearing_.has_heard(endpoint)) owner_.overheard(to.incarnation);
        add(net::start_connecting(endpoint), Medium::tcp, to.incarnation, purpose);
      }
    } catch (const Error& error) {
      if (purpose == Purpose::link) owner_.dial_failed(to.incarnation, error.what());
    }
  }
}

void Connector::accept_all() {
  for (int turn = 0; turn < kAcceptsPerTurn; ++turn) {
    Descriptor remote = net::accept_from(listener_);
    Descriptor local = local_listener_ ? accept_local(local_listener_) : Descriptor();
    if (!remote && !local) break;
    if (remote) add(std::move(remote), Medium::tcp, 0);
    if (local) add(std::move(local), Medium::shared_memory, 0);
  }
  const auto accepted = [](const Pending& pending) { return !pending.handshake.dialed(); };
  size_t count = std::ranges::count_if(pending_, accepted);
  if (count <= kMaxAccepted) return;
  for (const size_t most = kMaxAccepted + owner_.count_peers(); count > most; --count)
    pending_.erase(std::ranges::find_if(pending_, accepted));
}

void Connector::add(Descriptor socket, Medium medium, Incarnation peer, Purpose purpose) {
  if (purpose == Purpose::knock) {
    net::discard_unsent_at_close(socket.get());  // A reset leaves nothing behind at either end.
    return knocks_.push_back({std::move(socket), peer, Clock::now()});
  }
  pending_.push_back({LinkHandshake(std::move(socket), medium, options_.credentials, options_.key, options_.incarnation,
                                    peer, purpose),
                      Clock::now()});
}

// Each takes one step in turn, so that all peers hear something long before a crowd is through.
void Connector::advance_all() {
  pending_.remove_if([this](Pending& pending) {
    const bool goes_on = advance(pending);
    const std::lock_guard lock(mutex_);
    if (!goes_on || !makes_a_link(pending.handshake)) {
      heard_.erase(&pending);
    } else if (pending.has_input) {
      heard_[&pending] = pending.handshake.peer();
    }
    return !goes_on;
  });
}

/// Returns whether the handshake goes on.
bool Connector::advance(Pending& pending) {
  LinkHandshake& handshake = pending.handshake;
  if (pending.wait != net::Wait::none) return !is_late(pending);
  try {
    pending.wait = handshake.advance([this](Incarnation peer) {
      return peer < options_.incarnation || !(dialing(peer) || owner_.is_connected(peer));
    });
    if (pending.wait != net::Wait::none) return !is_late(pending);
    if (!makes_a_link(handshake)) owner_.answered(handshake.peer());
    if (auto stream = handshake.take_stream()) {
      makes_a_link(handshake) ? owner_.connected(handshake.peer(), std::move(stream))
                              : owner_.moved(handshake.peer(), std::move(stream), handshake.dialed());
    }
  } catch (const std::exception& error) {
    if (handshake.dialed() && makes_a_link(handshake)) owner_.dial_failed(handshake.peer(), error.what());
  }
  return false;
}

bool Connector::is_late(const Pending& pending) const {
  const bool may_queue = pending.handshake.has_reached_machine() && makes_a_link(pending.handshake);
  return Clock::now() - pending.began > (may_queue ? kMostTimeouts : 1) * options_.handshake_timeout;
}

bool Connector::is_needless(Incarnation peer, Purpose purpose) const {
  if (purpose == Purpose::knock) return knocks_.size() >= kMaxKnocks;
  if (purpose == Purpose::link) return dialing(peer) || owner_.is_connected(peer);
  const auto is_alike = [&](const LinkHandshake& other) {
    return other.purpose() == purpose && other.peer() == peer && other.has_reached_machine();
  };
  return std::ranges::count_if(pending_, is_alike, &Pending::handshake) >= (purpose == Purpose::move ? 2 : 1);
}

bool Connector::dialing(Incarnation peer) const {
  return std::ranges::any_of(pending_, [peer](const Pending& pending) {
    return pending.handshake.dialed() && makes_a_link(pending.handshake) && pending.handshake.peer() == peer;
  });
}

}  // namespace loomsplit::transport
