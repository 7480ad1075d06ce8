#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace loomsplit::store {

constexpr uint64_t kMaxChunkBytes = uint64_t{4} << 20;

/// The SHA-256 of a chunk's bytes.
using Digest = std::array<uint8_t, 32>;

struct ChunkRef {
  Digest digest{};
  uint64_t bytes = 0;

  auto operator<=>(const ChunkRef&) const = default;
  void serialize(auto& archive) { archive(digest, bytes); }
};

/// Stored bytes of any length: its chunks, end to end. Chunks may differ in size, so blobs concatenate freely.
struct Blob {
  std::vector<ChunkRef> chunks;

  uint64_t bytes() const {
    uint64_t total = 0;
    for (const ChunkRef& chunk : chunks) total += chunk.bytes;
    return total;
  }
  bool operator==(const Blob&) const = default;
  void serialize(auto& archive) { archive(chunks); }
};

}  // namespace loomsplit::store
