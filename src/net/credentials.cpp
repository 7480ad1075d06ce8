#include "net/credentials.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/error.h"
#include "net/local_user.h"
#include "net/openssl_guard.h"

namespace loomsplit::net {
namespace {

unsigned char* unsigned_data(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

Bytes random_bytes(size_t count) {
  Bytes bytes(count, '\0');
  const OpenSslGuard guard;
  ensure(RAND_bytes(unsigned_data(bytes), static_cast<int>(count)) == 1, "the system gave no random bytes");
  return bytes;
}

Credentials::Credentials(std::string secret, std::optional<TlsFiles> tls)
    : secret_(std::move(secret)), tls_(std::move(tls)) {
  require(!secret_.empty(), "the cluster's secret is empty");
  if (tls_) context_ = make_tls_context(*tls_, TlsRole::member);
}

Credentials Credentials::among_coordinators() const {
  Credentials narrowed = *this;
  if (tls_) narrowed.context_ = make_tls_context(*tls_, TlsRole::coordinator);
  return narrowed;
}

Credentials Credentials::towards(const std::string& machine) const {
  Credentials directed = *this;
  directed.server_name_ = machine.substr(0, kLongestHolderName);
  return directed;
}

void Credentials::check_may_listen(const Address& address) const {
  require(!secret_.empty(), "can't listen on {} without the cluster's secret", to_string(address));
  require(tls_ || is_loopback(address) || is_within_machine(address),
          "can't listen on {} without TLS: it is beyond loopback", to_string(address));
}

Bytes Credentials::proof(Side prover, ByteView connector_nonce, ByteView acceptor_nonce) const {
  require(!secret_.empty(), "the cluster's secret is empty");
  require(connector_nonce.size() == kNonceBytes && acceptor_nonce.size() == kNonceBytes, "a nonce has the wrong size");
  Bytes statement = prover == Side::connector ? "loomsplit connector" : "loomsplit acceptor";
  statement.append(connector_nonce).append(acceptor_nonce);
  Bytes proof(kProofBytes, '\0');
  ensure(HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()), unsigned_data(statement),
              statement.size(), unsigned_data(proof), nullptr) != nullptr,
         "HMAC failed");
  return proof;
}

bool Credentials::accepts(ByteView offered, Side prover, ByteView connector_nonce, ByteView acceptor_nonce) const {
  const Bytes expected = proof(prover, connector_nonce, acceptor_nonce);
  return offered.size() == kProofBytes && CRYPTO_memcmp(offered.data(), expected.data(), kProofBytes) == 0;
}

}  // namespace loomsplit::net
