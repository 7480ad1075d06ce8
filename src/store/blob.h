#pragma once

#include <array>
#include <cstdint>
#include <tuple>
#include <vector>

namespace loomsplit::store {

constexpr uint64_t kMaxChunkBytes = uint64_t{4} << 20;

/// The SHA-256 of a chunk's bytes.
using Digest = std::array<uint8_t, 32>;

/// See seals.h. It can only be guessed one request at a time, so this is long enough.
using Seal = uint64_t;
constexpr Seal kNoSeal = 0;

struct ChunkRef {
  Digest digest{};
  uint64_t bytes = 0;
  Seal seal = kNoSeal;  ///< No part of the chunk's name: it is neither compared nor stored.

  bool operator==(const ChunkRef& other) const { return digest == other.digest && bytes == other.bytes; }
  auto operator<=>(const ChunkRef& other) const {
    return std::tie(digest, bytes) <=> std::tie(other.digest, other.bytes);
  }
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
  /// For a message, after the blob itself.
  void serialize_seals(auto& archive) {
    for (ChunkRef& chunk : chunks) archive(chunk.seal);
  }
};

}  // namespace loomsplit::store
