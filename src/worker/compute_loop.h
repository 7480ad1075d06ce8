#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <stop_token>
#include <vector>

#include "cores/run_queue.h"
#include "cores/teams.h"
#include "cores/waiter.h"
#include "worker/attempt.h"
#include "worker/background.h"
#include "worker/watchdog.h"

namespace loomsplit::worker {

/// What the compute thread does: it runs attempts in small slices, moves their packets, and waits.
class ComputeLoop {
 public:
  ComputeLoop(transport::Mesh& mesh, cores::Scoreboard& scoreboard, cores::Teams& teams, Vitals& vitals,
              Background& background)
      : mesh_(mesh),
        scoreboard_(scoreboard),
        teams_(teams),
        vitals_(vitals),
        background_(background),
        waiter_(mesh, scoreboard) {}

  void run(const std::stop_token& stop);

  // Any thread.

  /// Takes on a loaded attempt, until that stops running.
  void adopt(std::shared_ptr<Attempt> attempt);
  void post(std::function<void()> job);
  /// Makes it look at its attempts now: one may have ended, or be ready again.
  void interrupt();
  cores::Waiter& waiter() { return waiter_; }

 private:
  using Attempts = cores::RunQueue<std::shared_ptr<Attempt>>;
  using Share = Attempts::Share;

  void run_posted();
  Instant tidy(Instant now);
  bool run_batch(Attempts::Choice choice, Instant start);
  Instant run_slice(Share& share, Instant start);

  transport::Mesh& mesh_;
  cores::Scoreboard& scoreboard_;
  cores::Teams& teams_;
  Vitals& vitals_;
  Background& background_;
  cores::Waiter waiter_;
  Attempts queue_;

  std::atomic<bool> interrupted_ = false;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
};

}  // namespace loomsplit::worker
