// Turns a fresh connection into a stream between two members of the cluster, without blocking:
//
//   connector: greeting
//   acceptor:  greeting, proof of the secret
//   connector: proof of the secret
//   acceptor:  verdict, with the shared memory if the connection is local
//
// Each proof covers both greetings, so it is worth nothing on any other connection. With TLS it also covers that
// connection's keys, and a secret that only the two processes share.
#pragma once

#include <array>
#include <memory>

#include "net/socket.h"
#include "transport/process_key.h"
#include "transport/stream.h"

namespace loomsplit::transport {

/// Names one worker process. It is random, and never zero.
using Incarnation = uint64_t;

/// It stands for the process's key and the name in its certificate. So with TLS no other process can pose as that one,
/// even if it has the same certificate, and has learnt the number or taken the address.
Incarnation incarnation_for(const net::Credentials& credentials, const ProcessKey& key);

enum class Medium : uint64_t { tcp, shared_memory };

/// A probe ends with the handshake, and only shows that the two processes reach each other. A knock ends before it,
/// once the peer's system has taken the connection. A move gives a link a further connection.
enum class Purpose : uint64_t { link, probe, knock, move };

class LinkHandshake {
 public:
  /// Whether to take a connection from this proven member.
  using Admit = absl::FunctionRef<bool(Incarnation)>;

  /// A `peer` of zero means that this side accepted the connection.
  LinkHandshake(Descriptor socket, Medium medium, const net::Credentials& credentials, const ProcessKey& key,
                Incarnation self, Incarnation peer, Purpose purpose = Purpose::link);

  /// Goes as far as it can, and returns what it waits for. Throws if the other side isn't the member it should be.
  net::Wait advance(Admit admit);

  /// Once nothing is waited for. Null if the acceptor declined.
  std::unique_ptr<ByteStream> take_stream();

  int fd() const { return socket_.fd(); }
  bool dialed() const { return side_ == net::Side::connector; }
  Purpose purpose() const { return purpose_; }
  Incarnation peer() const { return peer_; }
  bool has_reached_machine() const { return medium_ != Medium::tcp || !socket_.is_connecting(); }

 private:
  enum class Stage : uint8_t { connecting, greeting, proof, verdict, done };

  struct Greeting {
    std::array<char, 8> protocol{'l', 'o', 'o', 'm', 'n', 'e', 't', '3'};
    Medium medium = Medium::tcp;
    Purpose purpose = Purpose::link;
    Incarnation from = 0;
    Incarnation to = 0;
    ProcessKey::Public key{};
    std::array<char, net::kNonceBytes> nonce{};
  };

  net::Wait connect();
  net::Wait hear_greeting();
  net::Wait hear_proof(Admit admit);
  net::Wait hear_verdict();
  net::Wait hear(Bytes& into, size_t size);
  void greet();
  void say(ByteView bytes);
  Bytes& greeting_of(net::Side side) { return side == net::Side::connector ? connectors_ : acceptors_; }

  const net::Credentials& credentials_;
  const ProcessKey& key_;
  Medium medium_;
  Purpose purpose_;
  net::Side side_;
  net::Side other_side_;
  Incarnation self_;
  Incarnation peer_;
  bool tls_;
  net::Stream socket_;
  Stage stage_ = Stage::connecting;
  Bytes connectors_, acceptors_, proof_, verdict_;
  Bytes binding_;  ///< What else the proofs cover.
  Descriptor memory_;
};

}  // namespace loomsplit::transport
