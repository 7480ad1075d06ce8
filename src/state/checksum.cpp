#include "state/checksum.h"

#include <xxhash.h>

namespace loomsplit::state {
namespace {

/// No record of any kind begins like this.
constexpr ByteView kTag = "\xffLS1";

Bytes hash_of(ByteView key, ByteView value) {
  XXH64_canonical_t hash;
  XXH64_canonicalFromHash(&hash, XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size())));
  return {std::begin(hash.digest), std::end(hash.digest)};
}

}  // namespace

Bytes with_checksum(ByteView key, ByteView value) { return Bytes(kTag).append(hash_of(key, value)).append(value); }

std::optional<Bytes> without_checksum(ByteView key, ByteView stored) {
  const bool tagged = stored.starts_with(kTag);
  const bool matches = stored.size() >= checksum_bytes && stored.substr(kTag.size(), checksum_bytes - kTag.size()) ==
                                                              hash_of(key, stored.substr(checksum_bytes));
  // A hash that matches gives away a damaged tag.
  if (tagged != matches) return std::nullopt;
  return Bytes(stored.substr(tagged ? checksum_bytes : 0));
}

}  // namespace loomsplit::state
