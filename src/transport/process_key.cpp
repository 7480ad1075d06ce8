#include "transport/process_key.h"

#include <openssl/evp.h>

#include "base/error.h"

namespace loomsplit::transport {

ProcessKey::ProcessKey() : key_(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free) {
  size_t size = public_.size();
  ensure(key_ && EVP_PKEY_get_raw_public_key(key_.get(), public_.data(), &size) == 1, "OpenSSL can't make a key");
}

Bytes ProcessKey::agree_with(const Public& other) const {
  const std::shared_ptr<EVP_PKEY> peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, other.data(), other.size()), EVP_PKEY_free);
  const std::shared_ptr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new(key_.get(), nullptr), EVP_PKEY_CTX_free);
  Bytes secret(other.size(), '\0');
  size_t size = secret.size();
  require(peer && context && EVP_PKEY_derive_init(context.get()) == 1 &&
              EVP_PKEY_derive_set_peer(context.get(), peer.get()) == 1 &&
              EVP_PKEY_derive(context.get(), reinterpret_cast<uint8_t*>(secret.data()), &size) == 1,
          "it has shown no usable key");
  return secret;
}

}  // namespace loomsplit::transport
