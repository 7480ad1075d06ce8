#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <mutex>

#include "store/blob.h"
#include "store/grace.h"

namespace loomsplit::store {

/// The chunks of one node that only checkpoints are known to need: each was made by a put with a claim, and every
/// later put or keep had one too. Any other chunk is left to collection, so forgetting is always safe. Thread-safe.
class Claims {
 public:
  /// Returns false, and does nothing, if the claim is released already.
  bool add_new(const ChunkRef& chunk, Claim claim);
  /// For a chunk that was here before. With no claim it is forgotten, and a released one doesn't count.
  void add_use(const Digest& digest, Claim claim);
  void forget(const Digest& digest) { add_use(digest, kNoClaim); }
  void forget_all();

  /// Returns the claim's chunks.
  std::vector<Digest> release(Claim claim);
  bool is_released(Claim claim) const;
  /// Whether all of the chunk's claims are released.
  bool is_garbage(const Digest& digest) const;
  uint64_t bytes() const;

 private:
  struct Chunk {
    uint64_t bytes = 0;
    absl::flat_hash_set<Claim> claims;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<Digest, Chunk> chunks_;
  absl::flat_hash_map<Claim, absl::flat_hash_set<Digest>> by_claim_;
  std::deque<Claim> released_;  ///< The latest, whose puts may still be on their way.
  uint64_t bytes_ = 0;
};

}  // namespace loomsplit::store
