// etcd's database has no checksums, so each value carries its own, which covers its key too.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace loomsplit::state {

/// A tag of 4 bytes and an XXH3 hash of 8, before the value.
inline constexpr size_t checksum_bytes = 12;

Bytes with_checksum(ByteView key, ByteView value);

/// Nothing if the key or the value is damaged. A value from release 0.1.0 has no checksum, and is given as it is.
std::optional<Bytes> without_checksum(ByteView key, ByteView stored);

}  // namespace loomsplit::state
