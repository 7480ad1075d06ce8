#include "store/claims.h"

#include <algorithm>

namespace loomsplit::store {

constexpr size_t kReleasesRemembered = 1024;

void Claims::add_new(const ChunkRef& chunk, Claim claim) {
  const std::lock_guard lock(mutex_);
  Chunk& added = chunks_[chunk.digest] = {.has_no_other_use = is_alone_ || is_repaired_};
  if (std::ranges::count(released_, claim) > 0) return;
  added.claims.insert(claim);
  by_claim_[claim].digests.insert(chunk.digest);
  by_claim_[claim].added_bytes += chunk.bytes;
}

void Claims::add_use(const Digest& digest, Claim claim) {
  const std::lock_guard lock(mutex_);
  const auto chunk = chunks_.find(digest);
  if (chunk == chunks_.end()) return;
  if (claim != kNoClaim) {
    if (std::ranges::count(released_, claim) > 0) return;
    chunk->second.claims.insert(claim);
    by_claim_[claim].digests.insert(digest);
    return;
  }
  for (const Claim held : chunk->second.claims) {
    by_claim_[held].digests.erase(digest);
    if (by_claim_[held].digests.empty()) by_claim_.erase(held);
  }
  chunks_.erase(chunk);
}

void Claims::forget_all() {
  const std::lock_guard lock(mutex_);
  chunks_.clear();
  by_claim_.clear();
}

void Claims::doubt() {
  if (is_alone_) return;
  const std::lock_guard lock(mutex_);
  is_repaired_ = false;
  sweep_.reset();
  for (auto& [digest, chunk] : chunks_) chunk.has_no_other_use = false;
}

void Claims::begin_sweep(uint64_t sweep) {
  const std::lock_guard lock(mutex_);
  sweep_ = sweep;
}

void Claims::note_repair(uint64_t sweep) {
  const std::lock_guard lock(mutex_);
  is_repaired_ |= sweep_ == sweep;
}

std::vector<Digest> Claims::release(Claim claim) {
  const std::lock_guard lock(mutex_);
  released_.push_back(claim);
  if (released_.size() > kReleasesRemembered) released_.pop_front();
  const auto held = by_claim_.extract(claim);
  if (!held) return {};
  const auto& digests = held.mapped().digests;
  for (const Digest& digest : digests) chunks_.at(digest).claims.erase(claim);
  return {digests.begin(), digests.end()};
}

bool Claims::is_released(Claim claim) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(released_, claim) > 0;
}

bool Claims::is_all_that_keeps(const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  const auto chunk = chunks_.find(digest);
  return chunk != chunks_.end() && chunk->second.has_no_other_use;
}

bool Claims::forget_if_unclaimed(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  const auto chunk = chunks_.find(digest);
  if (chunk == chunks_.end() || !chunk->second.claims.empty()) return false;
  return chunks_.extract(chunk).mapped().has_no_other_use;
}

uint64_t Claims::bytes_added_by(Claim claim) const {
  const std::lock_guard lock(mutex_);
  const auto held = by_claim_.find(claim);
  return held == by_claim_.end() ? 0 : held->second.added_bytes;
}

}  // namespace loomsplit::store
