#pragma once

#include <string>

#include "base/bytes.h"
#include "store/blob.h"

namespace loomsplit::store {

Digest digest_of(ByteView bytes);

/// 64 lower-case hexadecimal digits.
std::string to_hex(const Digest& digest);

/// Throws `invalid` unless `text` is 64 hexadecimal digits.
Digest digest_from_hex(std::string_view text);

}  // namespace loomsplit::store
