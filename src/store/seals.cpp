#include "store/seals.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/codec.h"

namespace loomsplit::store {
namespace {

/// Keeps the last key set up, which is six sevenths of the work for a short message.
class KeyedHmac {
 public:
  Digest code_of(ByteView key, ByteView message) {
    if (!context_ || key != key_) set_up(key);
    Digest code{};
    ensure(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
               EVP_MAC_update(context_.get(), reinterpret_cast<const uint8_t*>(message.data()), message.size()) == 1 &&
               EVP_MAC_final(context_.get(), code.data(), nullptr, code.size()) == 1,
           "HMAC failed");
    return code;
  }

 private:
  using Context = std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)>;

  void set_up(ByteView key) {
    const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
    Context context(hmac ? EVP_MAC_CTX_new(hmac.get()) : nullptr, EVP_MAC_CTX_free);
    char hash[] = "SHA256";
    const OSSL_PARAM settings[] = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, hash, 0),
                                   OSSL_PARAM_construct_end()};
    ensure(
        context && EVP_MAC_init(context.get(), reinterpret_cast<const uint8_t*>(key.data()), key.size(), settings) == 1,
        "HMAC failed");
    key_ = key;
    context_ = std::move(context);
  }

  Bytes key_;
  Context context_{nullptr, EVP_MAC_CTX_free};
};

}  // namespace

Seal seal_of(ByteView key, const ChunkRef& chunk) {
  if (key.empty()) return kNoSeal;
  thread_local KeyedHmac hmac;
  const Digest code = hmac.code_of(key, codec::encode(chunk));
  return seal_at({reinterpret_cast<const char*>(code.data()), code.size()}, 0) | 1;
}

Bytes seals_of(std::span<const ChunkRef> chunks) {
  Bytes seals;
  if (std::ranges::all_of(chunks, [](const ChunkRef& chunk) { return chunk.seal == kNoSeal; })) return seals;
  for (const ChunkRef& chunk : chunks) seals.append(reinterpret_cast<const char*>(&chunk.seal), sizeof chunk.seal);
  return seals;
}

Seal seal_at(ByteView seals, size_t index) {
  Seal seal = kNoSeal;
  if (index < seals.size() / sizeof seal) std::memcpy(&seal, &seals[index * sizeof seal], sizeof seal);
  return seal;
}

}  // namespace loomsplit::store
