#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>

#include "base/time.h"

namespace loomsplit::worker {

/// One long block, computed aside, so that the compute thread stays free for messages and for other attempts.
class LongBlock {
 public:
  /// Waits for the work.
  virtual ~LongBlock() = default;
  virtual bool done() const = 0;
  /// Whether it has used the processor since the last call.
  virtual bool has_moved() = 0;
};

class BlockThread final : public LongBlock {
 public:
  /// A new thread, and its cold caches, cost up to a millisecond.
  static constexpr Duration kShortest = std::chrono::milliseconds(50);

  /// `wake` follows `work`, once `done` holds. Neither may throw. One that `gives_way` leaves most of its core to the
  /// worker's other threads, if they want it.
  BlockThread(std::function<void()> work, std::function<void()> wake, bool gives_way = false);

  bool done() const override { return done_; }
  bool has_moved() override;

 private:
  std::atomic<bool> done_ = false;
  Duration used_{};
  std::jthread thread_;
};

}  // namespace loomsplit::worker
