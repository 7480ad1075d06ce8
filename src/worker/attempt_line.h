#pragma once

#include <memory>
#include <mutex>

#include "net/channel.h"
#include "protocol/recap.h"

namespace loomsplit::worker {

/// One attempt's line to the scheduler that started or adopted it. No other hears of it. Thread-safe.
class AttemptLine {
 public:
  AttemptLine(const protocol::StartAttempt& order, std::shared_ptr<net::Channel> scheduler)
      : recap_(order), scheduler_(std::move(scheduler)) {}

  void tell(const protocol::ToScheduler& message);
  void hear(const auto& order) {
    const std::lock_guard lock(mutex_);
    recap_.heard(order);
  }
  /// So much waits to be sent that the attempt should log no more for now.
  bool is_behind() const;
  /// Tells the scheduler of a failure without needing any memory.
  void hang_up();

  protocol::AttemptClaim claim() const;
  /// Later messages go there, or nowhere if it is null.
  void redirect(std::shared_ptr<net::Channel> scheduler);
  /// The same, after all that this scheduler has missed.
  void hand_to(std::shared_ptr<net::Channel> scheduler);

 private:
  mutable std::mutex mutex_;
  protocol::Recap recap_;
  std::shared_ptr<net::Channel> scheduler_;
};

}  // namespace loomsplit::worker
