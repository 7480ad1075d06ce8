#pragma once

#include <functional>
#include <utility>

#include "base/error.h"

namespace loomsplit {

/// While one lives, its thread changes things on behalf of a client. A client that has left may have sent its request
/// elsewhere, and followed it with others, which a late write would undo. So whatever waits before it writes, as for
/// a majority or an election, calls `expect_present` after the wait.
class Requester {
 public:
  explicit Requester(std::function<bool()> has_left)
      : has_left_(std::move(has_left)), outer_(std::exchange(current_, this)) {}
  Requester(const Requester&) = delete;
  Requester& operator=(const Requester&) = delete;
  ~Requester() { current_ = outer_; }

  /// Throws `unavailable` if this thread works for a client that has left.
  static void expect_present() {
    if (current_ != nullptr && current_->has_left_()) fail(ErrorKind::unavailable, "the client has left");
  }

 private:
  static inline thread_local const Requester* current_ = nullptr;
  const std::function<bool()> has_left_;
  const Requester* const outer_;
};

}  // namespace loomsplit
