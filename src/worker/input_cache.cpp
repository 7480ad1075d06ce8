#include "worker/input_cache.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

namespace loomsplit::worker {
namespace {

/// So much is part of what a worker takes beyond its runs' memory.
constexpr uint64_t kLeastPlanBytes = 4 << 20;
constexpr uint64_t kMostPlanBytes = 192 << 20;

uint64_t cost_of(const InputCache::Key& key) { return std::get<2>(key) + InputCache::kOverheadBytes; }

}  // namespace

InputCache::Lease::Lease(InputCache& cache, uint64_t planned_bytes, std::vector<Key> keys, uint32_t team)
    : cache_(cache), planned_bytes_(planned_bytes), keys_(std::move(keys)), buffers_(keys_.size()) {
  const std::lock_guard lock(cache_.mutex_);
  for (size_t index = 0; index < keys_.size(); ++index) {
    const auto entry = cache_.entries_.find(keys_[index]);
    if (entry != cache_.entries_.end()) buffers_[index] = cache_.use(entry);
  }
  cache_.largest_team_ = std::max(cache_.largest_team_, team);
  cache_.promised_bytes_ += planned_bytes_;
  cache_.make_room();
}

InputCache::Lease::~Lease() {
  const std::lock_guard lock(cache_.mutex_);
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (std::exchange(buffers_[index], nullptr)) cache_.stop_using(cache_.entries_.find(keys_[index]));
  }
  cache_.promised_bytes_ -= planned_bytes_;
  cache_.make_room();
}

void InputCache::Lease::fill(size_t index, Buffer buffer) {
  const std::lock_guard lock(cache_.mutex_);
  std::list<Entries::iterator> position(1);  // First, so that running out of memory changes nothing.
  const auto [entry, added] = cache_.entries_.try_emplace(keys_[index], Entry{buffer, position.begin()});
  buffers_[index] = added ? std::move(buffer) : cache_.use(entry);
  position.front() = entry;
  if (added) cache_.used_.splice(cache_.used_.end(), position);
}

bool InputCache::expire(Instant now) {
  const std::lock_guard lock(mutex_);
  const uint64_t before = idle_bytes_;
  while (idle_bytes_ > kLastingBytes && now - idle_.front()->second.idle_since >= kKeepFor) evict_oldest();
  make_room();
  return idle_bytes_ < before;
}

void InputCache::give_way() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return;
  while (!idle_.empty()) evict_oldest();
  malloc_trim(0);
  make_room();
}

InputCache::Buffer InputCache::use(Entries::iterator entry) {
  if (entry->second.users++ == 0) {
    used_.splice(used_.end(), idle_, entry->second.position);
    idle_bytes_ -= cost_of(entry->first);
  }
  return entry->second.buffer;
}

void InputCache::stop_using(Entries::iterator entry) {
  if (--entry->second.users > 0) return;
  idle_.splice(idle_.end(), used_, entry->second.position);
  idle_bytes_ += cost_of(entry->first);
  entry->second.idle_since = Clock::now();
}

uint64_t InputCache::used_on_machine() const {
  uint64_t used = promised_bytes_;
  for (size_t place = 0; place < in_use_.size(); ++place) used += place == place_ ? 0 : in_use_[place].load();
  return used;
}

bool InputCache::is_overdrawn(uint64_t untold_bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t told_twice = promised_bytes_ - std::min(promised_bytes_, memory_bytes_ + untold_bytes);
  return used_on_machine() - told_twice > memory_bytes_ * std::max<size_t>(in_use_.size(), 1);
}

uint64_t InputCache::room_of_a_head() const {
  if (largest_team_ == 1) return 0;
  const uint64_t all = memory_bytes_ * in_use_.size();
  return std::min(memory_bytes_ / 2 * largest_team_, all - std::min(all, used_on_machine()));
}

/// Frees under the lock, so that no attempt starts to use memory which is still to be given back.
void InputCache::make_room() {
  const uint64_t unpromised = memory_bytes_ - std::min(memory_bytes_, promised_bytes_);
  const uint64_t own_room = std::min(memory_bytes_ / 2, unpromised), room = std::max(own_room, room_of_a_head());
  while (idle_bytes_ > room) evict_oldest();
  borrows_ = idle_bytes_ > own_room;
  // Lenders tell of what a head has promised beyond its own.
  if (place_ < in_use_.size()) in_use_[place_] = memory_bytes_ - unpromised + idle_bytes_;
  // A plan is many small blocks, which the allocator would keep.
  if (plans_.set_capacity(std::clamp(unpromised - std::min(unpromised, idle_bytes_), kLeastPlanBytes, kMostPlanBytes)))
    malloc_trim(0);
}

void InputCache::evict_oldest() {
  idle_bytes_ -= cost_of(idle_.front()->first);
  entries_.erase(idle_.front());
  idle_.pop_front();
}

}  // namespace loomsplit::worker
