#pragma once

#include <mutex>
#include <thread>

#include "store/node_set.h"

namespace loomsplit::store {

/// Keeps the first chunks of a long put from collection while the rest are written. Thread-safe.
class Renewal {
 public:
  /// Unless `in_background`, it only lists the chunks.
  Renewal(NodeSet& nodes, Grace grace, Claim claim, std::vector<ChunkRef> chunks, bool in_background);

  void add(const ChunkRef& chunk);
  /// Waits for a renewal that is under way, and gives all the chunks.
  std::vector<ChunkRef> finish();

 private:
  std::vector<ChunkRef> chunks();

  std::mutex mutex_;
  std::vector<ChunkRef> chunks_;
  std::jthread thread_;
};

}  // namespace loomsplit::store
