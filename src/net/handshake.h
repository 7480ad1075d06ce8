#pragma once

#include "base/error.h"
#include "net/credentials.h"

namespace loomsplit::net {

/// The four messages with which members prove the secret to each other. It does no I/O.
///
///     connector: greeting, version, nonce    acceptor: greeting, version, nonce
///     connector: proof                       acceptor: proof
///
/// The acceptor proves nothing to a stranger: it answers a wrong proof with an empty message.
class Handshake {
 public:
  static constexpr size_t kMaxMessageBytes = 256;

  struct Response {
    std::optional<Bytes> reply;
    std::optional<Error> failure;  ///< Send the reply first, so that the other side can tell why.
  };

  Handshake(Credentials credentials, Side side);

  /// The connector's first message.
  Bytes greeting() const;
  Response receive(ByteView message);
  bool awaits_greeting() const { return connector_nonce_.empty() || acceptor_nonce_.empty(); }
  bool succeeded() const { return succeeded_; }

 private:
  Response receive_greeting(ByteView message);
  Response receive_proof(ByteView message);

  Credentials credentials_;
  Side side_;
  Bytes connector_nonce_;
  Bytes acceptor_nonce_;
  bool succeeded_ = false;
};

}  // namespace loomsplit::net
