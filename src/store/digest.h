#pragma once

#include <string>

#include "base/bytes.h"
#include "store/blob.h"

namespace loomsplit::store {

Digest digest_of(ByteView bytes);

/// 64 lower-case hexadecimal digits.
std::string to_hex(const Digest& digest);

/// Whether `text` is 64 hexadecimal digits.
bool is_hex_digest(std::string_view text);

/// Throws `invalid` if it is not.
Digest digest_from_hex(std::string_view text);

inline ChunkRef chunk_of(ByteView bytes) { return {digest_of(bytes), bytes.size()}; }

}  // namespace loomsplit::store
