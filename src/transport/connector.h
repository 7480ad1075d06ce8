#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/time.h"
#include "transport/handshake.h"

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
    std::function<bool(Incarnation)> is_connected;
    std::function<void(Incarnation, std::unique_ptr<ByteStream>)> connected;
    /// Not called for a dial that merely timed out, or that the peer declined.
    std::function<void(Incarnation, const std::string& why)> dial_failed;
    /// A probe got through, from either side.
    std::function<void(Incarnation)> answered;
  };

  Connector(Options options, Owner owner);

  const net::Address& address() const { return listener_.address; }

  /// Does nothing if that peer is connected, or being dialed.
  void dial(PeerAddress destination) { request(std::move(destination), Purpose::link); }
  void probe(PeerAddress destination) { request(std::move(destination), Purpose::probe); }

 private:
  struct Pending {
    LinkHandshake handshake;
    Instant deadline;
    net::Wait wait = net::Wait::none;  ///< None if it is worth advancing now.
  };

  void request(PeerAddress destination, Purpose purpose);
  void serve(const std::stop_token& stop);
  void wait_for_events();
  void start_dials();
  void accept_all();
  void add(Descriptor socket, Medium medium, Incarnation peer, Purpose purpose = Purpose::link);
  bool advance(Pending& pending);
  bool dialing(Incarnation peer) const;

  Options options_;
  Owner owner_;
  net::Listener listener_;
  Descriptor local_listener_;
  Descriptor wake_;
  std::list<Pending> pending_;  ///< Oldest first.
  std::mutex mutex_;
  std::vector<std::pair<PeerAddress, Purpose>> requested_;
  std::jthread thread_;
};

}  // namespace loomsplit::transport
