// What an array in a file is known by, beside its path. journal/knowing-an-output.md has the design.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/bytes.h"

namespace loomsplit::files {

/// Of some of an array's row-major, little-endian bytes. Those of the parts add up to that of the whole, however it was
/// cut. It guards against accidents, and gives no access.
struct Checksum {
  uint64_t low = 0, high = 0;

  /// The bytes start at `offset` in the array.
  static Checksum of(uint64_t offset, ByteView bytes);
  /// Throws `invalid`.
  static Checksum parse(std::string_view text);

  void operator+=(const Checksum& other);
  auto operator<=>(const Checksum&) const = default;
  void serialize(auto& archive) { archive(low, high); }
};

std::string to_string(const Checksum& checksum);

/// An output has a checksum for each block of so many bytes, so that a part can be checked alone.
uint64_t block_bytes_for(uint64_t array_bytes);

/// By the block's number.
using BlockChecksums = std::map<uint32_t, Checksum>;

}  // namespace loomsplit::files
