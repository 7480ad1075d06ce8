#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "net/address.h"
#include "net/tls.h"

namespace loomsplit::net {

/// Which end of a connection.
enum class Side : uint8_t { connector, acceptor };

constexpr size_t kNonceBytes = 32;
constexpr size_t kProofBytes = 32;

/// Cryptographically random bytes, for nonces, secrets and tokens.
Bytes random_bytes(size_t count);

/// What makes a process a member of the cluster. Cheap to copy, and thread-safe.
///
/// Members always prove the secret to each other. With TLS files they do so inside mutual TLS 1.3, in which any
/// certificate from the cluster's authority is a member's, whatever host it names. A channel's connector asks for more:
/// see `may_serve`.
class Credentials {
 public:
  /// No secret: a placeholder in options, with which nothing can listen or connect.
  Credentials() = default;
  /// Throws `invalid` if the secret is empty or a file can't be used.
  explicit Credentials(std::string secret, std::optional<TlsFiles> tls = std::nullopt);

  /// The same, for connections on which the other end must be a coordinator.
  Credentials among_coordinators() const;

  /// The same, for channels to the machine of this name, which needn't be a coordinator.
  Credentials towards(const std::string& machine) const;
  /// Whether a channel may lead to `holder`: the machine given to `towards`, or without that, a coordinator. So a
  /// machine that takes another's address can't pose as a storage node, nor a worker machine as a scheduler.
  bool may_serve(const Holder& holder) const {
    return server_name_ ? holder.name == *server_name_ : holder.is_coordinator;
  }

  /// In its own certificate. Empty without TLS.
  std::string own_name() const { return context_ ? own_holder(context_).name : ""; }
  bool may_go_by(const std::string& machine) const { return !context_ || own_holder(context_).may_go_by(machine); }
  const std::string& secret() const { return secret_; }
  const std::optional<TlsFiles>& tls() const { return tls_; }

  /// The `SSL_CTX*` for both ends of a connection between members, or null without TLS.
  ssl_ctx_st* member_context() const { return context_.get(); }

  /// Throws `invalid` for an address beyond loopback, unless there is TLS.
  void check_may_listen(const Address& address) const;

  /// What `prover` sends to show that it knows the secret: `kProofBytes`, good only for that side and those nonces.
  /// Each side picks a fresh `random_bytes(kNonceBytes)` for each connection.
  Bytes proof(Side prover, ByteView connector_nonce, ByteView acceptor_nonce) const;
  /// Compares in constant time.
  bool accepts(ByteView proof, Side prover, ByteView connector_nonce, ByteView acceptor_nonce) const;

 private:
  std::string secret_;
  std::optional<TlsFiles> tls_;
  TlsContext context_;
  std::optional<std::string> server_name_;
};

}  // namespace loomsplit::net
