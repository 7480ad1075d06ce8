#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "base/time.h"
#include "store/site/object.h"

namespace loomsplit::store {

/// A node that starts with a hold may have been restored from that backup. Objects of chunks that no node has heard of
/// then belong to the data that was moved aside. They stay for a while, so that one can go back to it. Thread-safe.
class Acquaintance {
 public:
  explicit Acquaintance(Instant end_of_hold)
      : until_(Clock::now() + kLongest),
        of_strangers_(Clock::now() < end_of_hold ? Need::unheard_of : Need::indifferent) {}

  void note(const Digest& digest) {
    const std::lock_guard lock(mutex_);
    if (Clock::now() < until_) {
      heard_of_.insert(absl::HashOf(digest));
    } else {
      heard_of_.clear();
    }
  }

  /// For an object that the node has no other cause to keep.
  Need need_of(const Digest& digest) const {
    const std::lock_guard lock(mutex_);
    return Clock::now() < until_ && !heard_of_.contains(absl::HashOf(digest)) ? of_strangers_ : Need::none;
  }

 private:
  /// Less than a day, or nightly backups of a lone node would keep such objects for ever.
  static constexpr Duration kLongest = std::chrono::hours(23);

  const Instant until_;
  const Need of_strangers_;
  mutable std::mutex mutex_;
  absl::flat_hash_set<size_t> heard_of_;
};

}  // namespace loomsplit::store
