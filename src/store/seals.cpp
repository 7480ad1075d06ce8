#include "store/seals.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>

#include "base/codec.h"

namespace loomsplit::store {

Seal seal_of(ByteView key, const ChunkRef& chunk) {
  if (key.empty()) return kNoSeal;
  const Bytes statement = codec::encode(chunk);
  Digest code{};
  ensure(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
              reinterpret_cast<const uint8_t*>(statement.data()), statement.size(), code.data(), nullptr) != nullptr,
         "HMAC failed");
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
