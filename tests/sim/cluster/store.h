#pragma once

#include <map>
#include <set>

#include "coordinator/scheduler/records/stored.h"
#include "sim/cluster/wire.h"
#include "store/excerpt.h"

namespace loomsplit::sim::cluster {

/// The chunk store, with one chunk for each blob.
class Store {
 public:
  /// Far less than the real one, so that collection soon finds a chunk that the scheduler has left out of its roots.
  static constexpr Duration kGrace = 10s;

  enum class Use : char { piece, other };

  explicit Store(World& world) : world_(world) {}

  store::Blob put(ByteView bytes, Use use = Use::other, store::Claim claim = store::kNoClaim);
  void release(store::Claim claim);
  /// Throws `not_found` if a chunk is damaged or collected.
  Bytes read(const store::Blob& blob) const;
  Bytes read(const store::Excerpt& excerpt) const { return read(excerpt.blob).substr(excerpt.skip, excerpt.bytes); }
  coordinator::RunDetail read(const coordinator::Document& document) const;
  std::vector<coordinator::LogEntry> read(const coordinator::Log& log) const;

  /// Each piece of a checkpoint becomes unreadable with this probability.
  void damage_pieces(double probability);
  /// Removes the chunks that aren't live, and had no grace at `began`. Returns how many.
  size_t sweep(const std::vector<store::ChunkRef>& live, Instant began);
  /// How many checkpoints have chunks here.
  size_t claims() const;
  bool was_collected(const store::Blob& blob) const;

  bool refuses_pieces = false;
  int outages = 0;  ///< While there is one, nobody reaches the store.

 private:
  struct Chunk {
    Bytes data;
    Use use = Use::other;
    Instant safe_until;
    bool damaged = false;
    std::set<store::Claim> claims;
  };

  World& world_;
  std::map<store::ChunkRef, Chunk> chunks_;
};

}  // namespace loomsplit::sim::cluster
