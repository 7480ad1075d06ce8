#pragma once

#include <algorithm>
#include <set>
#include <span>
#include <vector>

#include "base/rounding.h"
#include "store/blob.h"

namespace loomsplit::coordinator {

/// What a chunk counts for in a quota: its file's whole blocks.
constexpr uint64_t disk_bytes(const store::ChunkRef& chunk) {
  constexpr uint64_t kBlock = 4096;
  return round_up(chunk.bytes, kBlock);
}

/// The chunks that one user's stored bytes include already, so that saving one again costs nothing.
class CountedChunks {
 public:
  CountedChunks() = default;
  /// They must be sorted.
  explicit CountedChunks(std::span<const store::ChunkRef> chunks) {
    std::ranges::transform(chunks, std::back_inserter(at_last_pass_), prefix_of);
  }

  /// Gives the bytes that these add.
  uint64_t add(std::span<const store::ChunkRef> chunks) {
    uint64_t bytes = 0;
    for (const store::ChunkRef& chunk : chunks) {
      const uint64_t prefix = prefix_of(chunk);
      if (!std::ranges::binary_search(at_last_pass_, prefix) && since_.insert(prefix).second)
        bytes += disk_bytes(chunk);
    }
    return bytes;
  }

  bool contains(const store::ChunkRef& chunk) const {
    return std::ranges::binary_search(at_last_pass_, prefix_of(chunk)) || since_.contains(prefix_of(chunk));
  }

  void serialize(auto& archive) { archive(at_last_pass_); }

 private:
  /// In the digests' order.
  static uint64_t prefix_of(const store::ChunkRef& chunk) {
    uint64_t prefix = 0;
    for (const uint8_t byte : std::span(chunk.digest).first(sizeof prefix)) prefix = prefix << 8 | byte;
    return prefix;
  }

  std::vector<uint64_t> at_last_pass_;
  std::set<uint64_t> since_;
};

/// What a request adds to its user's stored bytes.
struct NewChunks {
  std::set<store::ChunkRef> chunks;
  uint64_t bytes = 0;
};

}  // namespace loomsplit::coordinator
