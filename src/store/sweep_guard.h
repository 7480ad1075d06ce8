#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "base/time.h"
#include "store/blob.h"

namespace loomsplit::store {

/// Decides which chunks a sweep may remove: those that have had no grace at any time since the sweep began.
///
/// The sweeper lists the live chunks after it begins. A reference that the list lacks is therefore recorded after the
/// sweep began, and within a grace, so its chunk is spared however late the removal arrives. Thread-safe.
class SweepGuard {
 public:
  void protect(const Digest& digest, Instant until);
  /// The id is random, so that none is good after a restart.
  uint64_t begin_sweep(Instant now);
  bool may_remove(uint64_t sweep, const Digest& digest) const;

 private:
  mutable std::mutex mutex_;
  /// An entry outlives its grace until the next sweep begins.
  absl::flat_hash_map<Digest, Instant> protected_until_;
  std::optional<uint64_t> sweep_;
};

}  // namespace loomsplit::store
