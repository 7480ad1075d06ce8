#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <mutex>
#include <optional>

#include "store/blob.h"
#include "store/grace.h"

namespace loomsplit::store {

/// The chunks of one node that only checkpoints are known to need: each was made by a put with a claim, and every
/// later put or keep had one too. Any other chunk is left to collection, so forgetting is always safe. Thread-safe.
///
/// A node that lacks chunks can't know what else needs a new one. So from its start, and from any doubt, until a whole
/// repair, claims still count bytes but make no garbage.
class Claims {
 public:
  /// No repair can bring anything to a node that is alone.
  explicit Claims(bool is_alone) : is_alone_(is_alone) {}

  /// If the claim is released already, the chunk is unclaimed at once.
  void add_new(const ChunkRef& chunk, Claim claim);
  /// For a chunk that was here before. With no claim it is forgotten, and a released one doesn't count.
  void add_use(const Digest& digest, Claim claim);
  void forget(const Digest& digest) { add_use(digest, kNoClaim); }
  void forget_all();

  void doubt();
  void begin_sweep(uint64_t sweep);
  /// Counts only if the sweep began after the last doubt.
  void note_repair(uint64_t sweep);

  /// Returns the claim's chunks.
  std::vector<Digest> release(Claim claim);
  bool is_released(Claim claim) const;
  /// Whether the chunk will be garbage once its claims are released.
  bool is_all_that_keeps(const Digest& digest) const;
  /// Forgets the chunk if all its claims are released. Returns whether it is then garbage.
  bool forget_if_unclaimed(const Digest& digest);
  /// Of the chunks that were new with this claim.
  uint64_t bytes_added_by(Claim claim) const;

 private:
  struct Chunk {
    absl::flat_hash_set<Claim> claims;
    bool has_no_other_use = false;
  };
  struct Held {
    absl::flat_hash_set<Digest> digests;
    uint64_t added_bytes = 0;
  };

  const bool is_alone_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Digest, Chunk> chunks_;
  absl::flat_hash_map<Claim, Held> by_claim_;
  std::deque<Claim> released_;  ///< The latest, whose puts may still be on their way.
  bool is_repaired_ = false;
  std::optional<uint64_t> sweep_;
};

}  // namespace loomsplit::store
