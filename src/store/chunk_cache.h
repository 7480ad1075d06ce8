#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "store/blob.h"

namespace loomsplit::store {

using SharedBytes = std::shared_ptr<const Bytes>;

/// The verified chunks that were read last, so that many readers of one chunk cost one hash. Thread-safe.
class ChunkCache {
 public:
  explicit ChunkCache(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  SharedBytes find(const Digest& digest);
  void insert(const Digest& digest, SharedBytes bytes);
  void erase(const Digest& digest);

 private:
  using Entries = std::list<std::pair<Digest, SharedBytes>>;

  void erase(Entries::iterator entry);

  const uint64_t max_bytes_;
  std::mutex mutex_;
  Entries entries_;  ///< Newest first.
  absl::flat_hash_map<Digest, Entries::iterator> index_;
  uint64_t bytes_ = 0;
};

}  // namespace loomsplit::store
