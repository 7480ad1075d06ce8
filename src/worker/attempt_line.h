#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "worker/host.h"

namespace loomsplit::worker {

/// One attempt's line to the scheduler that started or adopted it. No other hears of it. Thread-safe.
///
/// Messages leave in order, while the scheduler has heard all but a window of the logged values. So however much an
/// attempt logs, it fills neither the channel, which others share, nor the scheduler's memory.
class AttemptLine {
 public:
  AttemptLine(Host& host, const Limits& limits, const protocol::StartAttempt& order, std::shared_ptr<Channel> scheduler)
      : host_(host), id_(order.attempt), limits_(limits), replay_buffer_(order), scheduler_(std::move(scheduler)) {}

  void tell(protocol::ToScheduler message);
  /// Ahead of what waits, for a message that vouches for nothing.
  void tell_at_once(protocol::ToScheduler message);
  void hear(const protocol::LogHeard& order);
  void hear(const protocol::LogSaved& order);
  void hear(const auto& order) {
    const std::lock_guard lock(mutex_);
    replay_buffer_.heard(order);
  }

  /// Logged values wait to be sent, and so many are held that the attempt must stop computing.
  bool is_behind() const { return behind_.load(std::memory_order_relaxed); }
  bool has_unsent() const;
  /// The run's log is full for good, so values needn't be sent.
  bool is_truncated() const { return truncated_.load(std::memory_order_relaxed); }

  /// Notes a failure without needing any memory.
  void spoil() { spoilt_ = true; }
  void tell_if_spoilt();

  protocol::AttemptClaim claim() const;
  /// Later messages wait.
  void detach();
  /// They go to this scheduler, after all that it has missed.
  void hand_to(std::shared_ptr<Channel> scheduler, const protocol::Adopt& order);
  /// This scheduler wants to hear only that the attempt is gone.
  void end(std::shared_ptr<Channel> scheduler);
  void tell_gone();

 private:
  void send_what_may_go();

  Host& host_;
  const protocol::AttemptId id_;
  const Limits limits_;
  mutable std::mutex mutex_;
  protocol::ReplayBuffer replay_buffer_;  ///< Of what has been sent.
  std::deque<protocol::ToScheduler> unsent_;
  size_t unsent_bytes_ = 0;
  size_t unheard_bytes_ = 0;
  std::shared_ptr<Channel> scheduler_;
  std::shared_ptr<Channel> ender_;
  std::atomic<bool> behind_ = false;
  std::atomic<bool> truncated_ = false;
  std::atomic<bool> spoilt_ = false;
};

}  // namespace loomsplit::worker
