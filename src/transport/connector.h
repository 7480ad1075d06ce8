#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/time.h"
#include "transport/handshake.h"
#include "transport/overhearing.h"
#include "transport/silence.h"
#include "transport/tcp_state.h"

namespace loomsplit::transport {

struct PeerAddress {
  Incarnation incarnation = 0;
  net::Address address;
  bool same_machine = false;
};

/// Dials and accepts connections on a thread of its own. Until one has proved its membership, it costs a place in a
/// bounded list, for a bounded time.
///
/// If two workers dial each other at once, the connection from the lower incarnation is kept.
class Connector {
 public:
  struct Options {
    Incarnation incarnation = 0;
    net::Credentials credentials;
    net::Address listen;
    bool shared_memory = true;
    Duration handshake_timeout{};
    ProcessKey key;
  };

  /// Called on the connector's thread.
  struct Owner {
    std::function<size_t()> count_peers;
    std::function<bool(Incarnation)> is_connected;
    std::function<void(Incarnation, std::unique_ptr<ByteStream>)> connected;
    std::function<void(Incarnation, std::unique_ptr<ByteStream>, bool dialed)> moved;
    /// Not called for a dial that merely timed out, or that the peer declined.
    std::function<void(Incarnation, const std::string& why)> dial_failed;
    /// A probe got through, from either side.
    std::function<void(Incarnation)> answered;
    /// So did a knock from this side.
    std::function<void(Incarnation, const TcpState&)> knocked;
    /// As it knocked, something had just come from the peer's machine, for any process.
    std::function<void(Incarnation)> overheard;
  };

  Connector(Options options, Owner owner);

  const net::Address& address() const { return listener_.address; }

  /// Does nothing if that peer is connected, or being dialed.
  void dial(PeerAddress destination) { request(std::move(destination), Purpose::link); }
  /// Does nothing while an earlier probe has reached the peer's machine: a busy peer would only get busier.
  void probe(PeerAddress destination) { request(std::move(destination), Purpose::probe); }
  /// Like that, but two may be under way, since one that loses packets takes seconds.
  void move(PeerAddress destination) { request(std::move(destination), Purpose::move); }
  void knock(PeerAddress destination, Instant due) { request(std::move(destination), Purpose::knock, due); }
  /// Ends the dials of that peer, which a cut may have left in TCP's ever longer pauses.
  void abandon(Incarnation peer);

  /// The peers of unfinished handshakes that have been heard since the last call. Zero is one yet to give its name.
  std::set<Incarnation> take_heard();

 private:
  struct Pending {
    LinkHandshake handshake;
    Instant began;
    net::Wait wait = net::Wait::none;  ///< None if it is worth advancing now.
    bool has_input = false;
  };

  struct Knock {
    Descriptor socket;
    Incarnation peer = 0;
    Instant began;
    short events = 0;
  };

  struct Request {
    PeerAddress destination;
    Purpose purpose = Purpose::link;
    Instant due;
  };

  void request(PeerAddress destination, Purpose purpose, Instant due = {});
  void serve(const std::stop_token& stop);
  void wait_for_events();
  void start_dials();
  void accept_all();
  void add(Descriptor socket, Medium medium, Incarnation peer, Purpose purpose = Purpose::link);
  void advance_all();
  void end_knocks();
  bool advance(Pending& pending);
  bool is_late(const Pending& pending) const;
  bool is_needless(Incarnation peer, Purpose purpose) const;
  bool dialing(Incarnation peer) const;

  Options options_;
  Owner owner_;
  net::Listener listener_;
  Descriptor local_listener_;
  Descriptor wake_;
  std::list<Pending> pending_;  ///< Oldest first.
  std::vector<Knock> knocks_;
  std::vector<Request> put_off_;
  Overhearing overhearing_{options_.handshake_timeout / kTicksPerTimeout};
  std::mutex mutex_;
  std::map<const Pending*, Incarnation> heard_;
  std::vector<Request> requested_;
  std::set<Incarnation> abandoned_;
  std::jthread thread_;
};

}  // namespace loomsplit::transport
