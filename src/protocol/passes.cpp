#include "protocol/passes.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/codec.h"

namespace loomsplit::protocol {
namespace {

store::Digest seal_of(const store::Digest& secret, ShelfUse use, const CopyId& copy) {
  const Bytes statement = codec::encode(std::pair(use, copy));
  store::Digest seal{};
  ensure(HMAC(EVP_sha256(), secret.data(), secret.size(), reinterpret_cast<const uint8_t*>(statement.data()),
              statement.size(), seal.data(), nullptr) != nullptr,
         "HMAC failed");
  return seal;
}

}  // namespace

ShelfPass pass_to(const Hello& keeper, ShelfUse use, const CopyId& copy) {
  return {keeper.shelf, keeper.holder, seal_of(keeper.shelf_secret, use, copy)};
}

bool is_sealed(const store::Digest& seal, const store::Digest& secret, ShelfUse use, const CopyId& copy) {
  return CRYPTO_memcmp(seal.data(), seal_of(secret, use, copy).data(), seal.size()) == 0;
}

}  // namespace loomsplit::protocol
