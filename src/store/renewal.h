#pragma once

#include <mutex>
#include <thread>

#include "store/client.h"

namespace loomsplit::store {

/// Keeps the first chunks of a long put from collection while the rest are written. Thread-safe.
class Renewal {
 public:
  /// Without a `period`, it only lists the chunks.
  Renewal(Client& client, Grace grace, Claim claim, std::vector<ChunkRef> chunks, std::optional<Duration> period);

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
