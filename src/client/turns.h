#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

namespace loomsplit::client {

/// Thrown by a request whose `stop` has been requested.
struct Stopped : std::exception {};

/// Lets only so many of a client's threads move large chunks at once, in the order in which they came. More would only
/// crowd its link until some got nothing through. Thread-safe.
class Turns {
 public:
  static constexpr size_t kAtOnce = 48;

  explicit Turns(size_t at_once = kAtOnce) : at_once_(at_once) {}

  /// Waits for a turn, unless the bytes are few, and calls `move`.
  void take(uint64_t bytes, const std::stop_token& stop, const std::function<void()>& move);
  /// They throw `unavailable`, and don't each sit out the same outage.
  void fail_waiting(const std::string& message);

 private:
  struct Waiter {
    std::condition_variable_any woken;
    std::optional<std::string> failure;
  };

  void wake_first();

  const size_t at_once_;
  std::mutex mutex_;
  std::list<Waiter> waiting_;
  size_t moving_ = 0;
};

}  // namespace loomsplit::client
