#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <span>

#include "protocol/to_scheduler.h"

namespace loomsplit::protocol {

/// The pieces of saved values that one worker has yet to store, and the messages that wait behind them.
///
/// A frontier, a checkpoint's part and the end of an attempt each vouch for all that the worker saved before. So they
/// go through here, and no restart skips a value that isn't durable. Thread-safe.
class SaveQueue {
 public:
  /// The queue is full once it holds this much behind its first piece. So a worker computes while it stores one.
  static constexpr uint64_t kFullBytes = 4 << 20;

  using Send = std::function<void(ToScheduler)>;
  /// Gives a durable blob for each.
  using Put = std::function<std::vector<store::Blob>(std::span<const ByteView>)>;

  SaveQueue(AttemptId attempt, Send send) : attempt_(attempt), send_(std::move(send)) {}

  /// Returns whether the queue was empty. The caller must then see to it that `store_next` is called.
  bool add(LoggedValue piece);
  /// Sends it once all earlier pieces are stored and told of.
  void tell(ToScheduler message);
  /// Stores the first pieces, and sends what waited for them. Returns whether to call it again.
  bool store_next(const Put& put);

  /// The worker must stop computing meanwhile.
  bool is_full() const { return full_.load(std::memory_order_relaxed); }
  bool is_empty() const;

 private:
  struct Entry {
    std::variant<LoggedValue, ToScheduler> content;
    uint64_t bytes = 0;
  };

  void push(Entry entry);
  void update_fullness() { full_ = !entries_.empty() && bytes_ - entries_.front().bytes >= kFullBytes; }

  const AttemptId attempt_;
  const Send send_;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;  ///< The first is a piece.
  uint64_t bytes_ = 0;
  std::atomic<bool> full_ = false;
};

}  // namespace loomsplit::protocol
