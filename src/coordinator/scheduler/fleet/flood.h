#pragma once

#include "protocol/common.h"

namespace loomsplit::coordinator {

/// Tells when many workers have been writing to the store for a while. A storage node shares the scheduler's link,
/// which then loses so many packets that some sound worker goes unheard for seconds (journal/one-restart.md).
class FloodWatch {
 public:
  void note(size_t writers, Instant now) {
    if (writers < kManyWriters) was_calm_ = now;
    if (now - was_calm_ > protocol::kHeartbeatPeriod) until_ = now + protocol::kSilenceTimeout;
  }
  bool is_flooded(Instant now) const { return now < until_; }

 private:
  static constexpr size_t kManyWriters = 16;

  Instant was_calm_ = Instant::max();
  Instant until_;
};

}  // namespace loomsplit::coordinator
