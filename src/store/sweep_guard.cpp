#include "store/sweep_guard.h"

#include <random>

namespace loomsplit::store {

void SweepGuard::protect(const Digest& digest, Instant until) {
  const std::lock_guard lock(mutex_);
  Instant& entry = protected_until_.try_emplace(digest, until).first->second;
  entry = std::max(entry, until);
}

uint64_t SweepGuard::begin_sweep(Instant now) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(protected_until_, [now](const auto& entry) { return entry.second <= now; });
  std::random_device random;
  return sweep_.emplace(std::uniform_int_distribution<uint64_t>()(random));
}

bool SweepGuard::may_remove(uint64_t sweep, const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  return sweep == sweep_ && !protected_until_.contains(digest);
}

}  // namespace loomsplit::store
