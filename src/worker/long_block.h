#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>

#include "base/time.h"

namespace loomsplit::worker {

/// A thread for one long block, so that the compute thread stays free for messages and for other attempts.
class LongBlock {
 public:
  /// A new thread, and its cold caches, cost up to a millisecond.
  static constexpr Duration kShortest = std::chrono::milliseconds(50);

  /// `wake` follows `work`, once `done` holds. Neither may throw.
  LongBlock(std::function<void()> work, std::function<void()> wake);

  bool done() const { return done_; }
  /// Whether it has used the processor since the last call.
  bool has_moved();

 private:
  std::atomic<bool> done_ = false;
  Duration used_{};
  std::jthread thread_;
};

}  // namespace loomsplit::worker
