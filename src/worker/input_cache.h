#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "base/lru_cache.h"
#include "base/time.h"
#include "protocol/common.h"
#include "runtime/executor.h"
#include "store/blob.h"
#include "store/digest.h"

namespace loomsplit::worker {

/// Keeps stretches of inputs, and plans, for later attempts, in memory that is promised to no attempt. Thread-safe.
///
/// What an attempt uses is part of its plan's memory. The rest is idle, and the least recently used goes first.
/// Plans get the room that idle inputs leave.
///
/// The head of a team has the inputs of all its members. It keeps them in memory that its neighbours aren't using.
class InputCache {
 public:
  /// By content, so that it holds across runs: the chunks that a stretch touches, its offset in them, and the bytes
  /// that are kept. A cutout adds its outer shape, its size and the bytes of an element.
  using Key = std::tuple<std::vector<store::ChunkRef>, uint64_t, uint64_t, std::vector<int64_t>>;
  using Buffer = std::shared_ptr<const char[]>;

  /// Up to `kLastingBytes` stay for as long as there is room. Anything more goes once it has been idle for `kKeepFor`.
  static constexpr uint64_t kLastingBytes = 64 << 20;
  static constexpr Duration kKeepFor = protocol::kInputsKeptFor;
  /// Charged for each entry, so that tiny ones can't pile up.
  static constexpr uint64_t kOverheadBytes = 512;

  /// One attempt's memory and inputs. It must not outlive the cache.
  class Lease {
   public:
    /// Takes what the cache has of `keys`, and only then makes room for `planned_bytes`.
    Lease(InputCache& cache, uint64_t planned_bytes, std::vector<Key> keys, uint32_t team = 1);
    Lease(const Lease&) = delete;
    ~Lease();

    const Key& key(size_t index) const { return keys_[index]; }
    /// Null until it is filled, unless the cache had it.
    const char* data(size_t index) const { return buffers_[index].get(); }
    /// Different threads may fill different indices.
    void fill(size_t index, Buffer buffer);

   private:
    InputCache& cache_;
    const uint64_t planned_bytes_;
    const std::vector<Key> keys_;
    std::vector<Buffer> buffers_;
  };

  /// `memory_bytes` is what the scheduler may promise. At most half of it is ever idle, for each worker of a team.
  /// The machine's workers each say in `in_use` what they have promised or keep, and this one does so at `place`.
  explicit InputCache(uint64_t memory_bytes, std::span<std::atomic<uint64_t>> in_use = {}, uint32_t place = 0)
      : memory_bytes_(memory_bytes), in_use_(in_use), place_(place) {
    make_room();
  }

  /// Sizes are in bytes.
  LruCache<store::Digest, runtime::LinkedPlan>& plans() { return plans_; }

  /// Whether it keeps inputs in its neighbours' memory. Then `expire` should be called often.
  bool borrows() const { return borrows_; }
  /// Whether this worker's promises, with what its neighbours use, exceed the memory of them all. The neighbours tell
  /// of those beyond its own memory too, but for `untold_bytes`.
  bool is_overdrawn(uint64_t untold_bytes);
  /// Frees what has been idle for too long, or is in a neighbour's way, and returns whether there was any.
  bool expire(Instant now);
  /// Frees all idle inputs.
  void give_way();

 private:
  struct Entry;
  using Entries = std::map<Key, Entry>;
  using Position = std::list<Entries::iterator>::iterator;

  struct Entry {
    Buffer buffer;
    Position position;  ///< In `idle_` if it has no users, and otherwise in `used_`.
    uint32_t users = 1;
    Instant idle_since;
  };

  Buffer use(Entries::iterator entry);
  void stop_using(Entries::iterator entry);
  uint64_t used_on_machine() const;
  uint64_t room_of_a_head() const;
  void make_room();
  void evict_oldest();

  const uint64_t memory_bytes_;
  const std::span<std::atomic<uint64_t>> in_use_;
  const uint32_t place_;
  std::atomic<bool> borrows_ = false;
  std::mutex mutex_;
  LruCache<store::Digest, runtime::LinkedPlan> plans_{0};
  Entries entries_;
  std::list<Entries::iterator> used_;
  std::list<Entries::iterator> idle_;  ///< Oldest first.
  uint64_t idle_bytes_ = 0;
  uint64_t promised_bytes_ = 0;
  uint32_t largest_team_ = 1;
};

}  // namespace loomsplit::worker
