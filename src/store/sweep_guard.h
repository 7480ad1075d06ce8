#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <mutex>
#include <optional>

#include "base/time.h"
#include "store/blob.h"
#include "store/grace.h"

namespace loomsplit::store {

/// Decides which chunks a sweep may remove: those that have had no grace at any time since the sweep began.
///
/// The sweeper lists the live chunks after it begins. A reference that the list lacks is therefore recorded after the
/// sweep began, and within a grace, so its chunk is spared however late the removal arrives. Thread-safe.
class SweepGuard {
 public:
  struct Protection {
    Instant until;
    Instant firm_until = until;  ///< From then on `hurry` can end it, once its holder has gone.
    Claim holder = kNoClaim;
  };

  /// Stands for whatever attempts held chunks before this process started.
  static constexpr Claim kEarlierHolders = ~Claim{0};

  void protect(const Digest& digest, const Protection& protection);
  void drop_holder(const Digest& digest, Claim holder);
  /// No sweeper knows of a client that is sending chunks, so it counts as there until it has been quiet for long.
  void expect_more_from(Claim sender, Instant until);

  /// The id is random, so that none is good after a restart.
  uint64_t begin_sweep(Instant now);
  /// Ends the graces that were no longer firm when the sweep began, unless a holder is still there. `attempts` has all
  /// that could still record a reference at some time after that.
  void hurry(uint64_t sweep, absl::flat_hash_set<Claim> attempts);
  bool may_remove(uint64_t sweep, const Digest& digest) const;

 private:
  struct Entry {
    Instant until;
    Instant firm_until;
    absl::InlinedVector<Claim, 1> holders;
  };

  mutable std::mutex mutex_;
  /// An entry outlives its grace until the next sweep begins.
  absl::flat_hash_map<Digest, Entry> entries_;
  absl::flat_hash_map<Claim, Instant> senders_;
  /// The attempts of the first `hurry` that have been in every later one.
  std::optional<absl::flat_hash_set<Claim>> earlier_holders_;
  std::optional<uint64_t> sweep_;
  Instant began_;
};

}  // namespace loomsplit::store
