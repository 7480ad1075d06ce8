#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <stop_token>
#include <vector>

#include "transport/waiter.h"
#include "worker/attempt.h"
#include "worker/watchdog.h"

namespace loomsplit::worker {

/// What the compute thread does: it runs attempts in small slices, moves their packets, and waits.
class ComputeLoop {
 public:
  ComputeLoop(transport::Mesh& mesh, transport::Board& board, Vitals& vitals, uint32_t workers)
      : mesh_(mesh), vitals_(vitals), waiter_(mesh, board, workers) {}

  void run(const std::stop_token& stop);

  // Any thread.

  /// Takes on a loaded attempt, until that stops running.
  void adopt(std::shared_ptr<Attempt> attempt);
  void checkpoint_settled(std::shared_ptr<Attempt> attempt, LoopId loop);
  /// Makes it let go of ended attempts now.
  void interrupt();

 private:
  struct Share {
    std::shared_ptr<Attempt> attempt;
    Duration used{};
    Instant next_report;
  };

  void post(std::function<void()> job);
  void run_posted();
  Instant tidy(Instant now);
  transport::Seat widest_seat() const;
  Share* next_share();
  void run_slice(Share& share, Instant now);

  transport::Mesh& mesh_;
  Vitals& vitals_;
  transport::Waiter waiter_;
  std::vector<Share> shares_;
  Duration front_{};  ///< The use of the share that ran last, before it ran.

  std::atomic<bool> interrupted_ = false;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
};

}  // namespace loomsplit::worker
