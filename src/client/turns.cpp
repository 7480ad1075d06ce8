#include "client/turns.h"

#include <absl/cleanup/cleanup.h>

#include "base/error.h"

namespace loomsplit::client {

constexpr uint64_t kFewBytes = 256 << 10;

void Turns::take(uint64_t bytes, const std::stop_token& stop, const std::function<void()>& move) {
  if (bytes <= kFewBytes) return move();
  {
    std::unique_lock lock(mutex_);
    const auto self = waiting_.emplace(waiting_.end());
    const absl::Cleanup leave = [&] {
      waiting_.erase(self);
      wake_first();
    };
    if (!self->woken.wait(lock, stop,
                          [&] { return self->failure || (self == waiting_.begin() && moving_ < at_once_); }))
      throw Stopped();
    if (const auto& failure = self->failure) throw Error(ErrorKind::unavailable, *failure);
    ++moving_;
  }
  const absl::Cleanup give_back = [&] {
    const std::lock_guard lock(mutex_);
    --moving_;
    wake_first();
  };
  move();
}

void Turns::fail_waiting(const std::string& message) {
  const std::lock_guard lock(mutex_);
  for (Waiter& waiter : waiting_) waiter.failure = message;
  wake_first();
}

void Turns::wake_first() {
  if (!waiting_.empty()) waiting_.front().woken.notify_one();
}

}  // namespace loomsplit::client
