#include "store/claims.h"

#include <algorithm>

namespace loomsplit::store {

constexpr size_t kReleasesRemembered = 1024;

bool Claims::add_new(const ChunkRef& chunk, Claim claim) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(released_, claim) > 0) return false;
  chunks_[chunk.digest] = {chunk.bytes, {claim}};
  by_claim_[claim].insert(chunk.digest);
  bytes_ += chunk.bytes;
  return true;
}

void Claims::add_use(const Digest& digest, Claim claim) {
  const std::lock_guard lock(mutex_);
  const auto chunk = chunks_.find(digest);
  if (chunk == chunks_.end()) return;
  if (claim != kNoClaim) {
    if (std::ranges::count(released_, claim) > 0) return;
    chunk->second.claims.insert(claim);
    by_claim_[claim].insert(digest);
    return;
  }
  for (const Claim held : chunk->second.claims) {
    by_claim_[held].erase(digest);
    if (by_claim_[held].empty()) by_claim_.erase(held);
  }
  bytes_ -= chunk->second.bytes;
  chunks_.erase(chunk);
}

void Claims::forget_all() {
  const std::lock_guard lock(mutex_);
  chunks_.clear();
  by_claim_.clear();
  bytes_ = 0;
}

std::vector<Digest> Claims::release(Claim claim) {
  const std::lock_guard lock(mutex_);
  released_.push_back(claim);
  if (released_.size() > kReleasesRemembered) released_.pop_front();
  const auto held = by_claim_.extract(claim);
  if (!held) return {};
  for (const Digest& digest : held.mapped()) chunks_.at(digest).claims.erase(claim);
  return {held.mapped().begin(), held.mapped().end()};
}

bool Claims::is_released(Claim claim) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(released_, claim) > 0;
}

bool Claims::is_garbage(const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  const auto chunk = chunks_.find(digest);
  return chunk != chunks_.end() && chunk->second.claims.empty();
}

uint64_t Claims::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

}  // namespace loomsplit::store
