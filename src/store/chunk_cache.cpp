#include "store/chunk_cache.h"

namespace loomsplit::store {

SharedBytes ChunkCache::find(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(digest);
  if (found == index_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return entries_.front().second;
}

void ChunkCache::insert(const Digest& digest, SharedBytes bytes) {
  const std::lock_guard lock(mutex_);
  if (index_.contains(digest)) return;
  bytes_ += bytes->capacity();
  entries_.emplace_front(digest, std::move(bytes));
  index_[digest] = entries_.begin();
  while (bytes_ > max_bytes_) erase(std::prev(entries_.end()));
}

void ChunkCache::erase(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  if (const auto found = index_.find(digest); found != index_.end()) erase(found->second);
}

void ChunkCache::erase(Entries::iterator entry) {
  bytes_ -= entry->second->capacity();
  index_.erase(entry->first);
  entries_.erase(entry);
}

}  // namespace loomsplit::store
