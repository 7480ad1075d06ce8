#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/time.h"

namespace loomsplit::coordinator {

/// Carries letters from any thread to one, in order.
template <class Letter>
class Mailbox {
 public:
  /// Returns false if the mailbox is closed, or already holds too many bytes to take these.
  bool post(Letter letter, size_t bytes = 0) {
    const std::lock_guard lock(mutex_);
    if (closed_ || (bytes > 0 && bytes_ > kMaxBytes)) return false;
    letters_.push_back(std::move(letter));
    bytes_ += bytes;
    arrived_.notify_one();
    return true;
  }

  /// Gives all that have gathered, after waiting a while for the first.
  std::vector<Letter> take(Duration wait, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    arrived_.wait_for(lock, stop, wait, [&] { return !letters_.empty(); });
    bytes_ = 0;
    return std::exchange(letters_, {});
  }

  void close() {
    std::vector<Letter> dropped;
    const std::lock_guard lock(mutex_);
    closed_ = true;
    dropped.swap(letters_);
  }

 private:
  static constexpr size_t kMaxBytes = size_t{512} << 20;

  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::vector<Letter> letters_;
  size_t bytes_ = 0;
  bool closed_ = false;
};

}  // namespace loomsplit::coordinator
