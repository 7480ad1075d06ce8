#include "store/sweep_guard.h"

#include <algorithm>
#include <random>

namespace loomsplit::store {

/// A chunk that ever more attempts write gets its whole grace instead.
constexpr size_t kMostHolders = 16;

void SweepGuard::protect(const Digest& digest, const Protection& protection) {
  const auto& [until, firm_until, holder] = protection;
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[digest];
  entry.until = std::max(entry.until, until);
  entry.firm_until = std::max(entry.firm_until, firm_until);
  if (holder == kNoClaim || std::ranges::count(entry.holders, holder) > 0) return;
  if (entry.holders.size() < kMostHolders) return entry.holders.push_back(holder);
  entry.firm_until = entry.until;
}

void SweepGuard::drop_holder(const Digest& digest, Claim holder) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(digest);
  if (entry == entries_.end()) return;
  auto& holders = entry->second.holders;
  holders.erase(std::remove(holders.begin(), holders.end(), holder), holders.end());
}

void SweepGuard::expect_more_from(Claim sender, Instant until) {
  const std::lock_guard lock(mutex_);
  senders_[sender] = until;
}

uint64_t SweepGuard::begin_sweep(Instant now) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [now](const auto& entry) { return entry.second.until <= now; });
  absl::erase_if(senders_, [now](const auto& sender) { return sender.second <= now; });
  began_ = now;
  std::random_device random;
  return sweep_.emplace(std::uniform_int_distribution<uint64_t>()(random));
}

void SweepGuard::hurry(uint64_t sweep, absl::flat_hash_set<Claim> attempts) {
  const std::lock_guard lock(mutex_);
  if (sweep != sweep_) return;
  if (!earlier_holders_) earlier_holders_ = attempts;
  absl::erase_if(*earlier_holders_, [&](Claim holder) { return !attempts.contains(holder); });
  if (!earlier_holders_->empty()) attempts.insert(kEarlierHolders);
  const auto is_there = [&](Claim holder) { return attempts.contains(holder) || senders_.contains(holder); };
  absl::erase_if(entries_, [&](const auto& entry) {
    return entry.second.firm_until < began_ && std::ranges::none_of(entry.second.holders, is_there);
  });
}

bool SweepGuard::may_remove(uint64_t sweep, const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  return sweep == sweep_ && !entries_.contains(digest);
}

}  // namespace loomsplit::store
