#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "store/maintenance.h"
#include "store/site/object.h"

namespace loomsplit::store {

/// The objects that this process has named in its first day. Every process starts afresh for a recovery, so no records
/// from before that can need them. See `kSparedAfterRecovery`. Thread-safe.
class Acquaintance {
 public:
  void note(const SiteObject& object) {
    const std::lock_guard lock(mutex_);
    if (Clock::now() < until_) {
      named_.insert(absl::HashOf(object.nonce));
    } else {
      named_.clear();
    }
  }

  /// For an object that the node has no other cause to keep.
  Need need_of(const SiteObject& object) const {
    const std::lock_guard lock(mutex_);
    return named_.contains(absl::HashOf(object.nonce)) ? Need::none : Need::unheard_of;
  }

 private:
  const Instant until_ = Clock::now() + kSparedAfterRecovery + std::chrono::hours(1);
  mutable std::mutex mutex_;
  absl::flat_hash_set<size_t> named_;
};

}  // namespace loomsplit::store
