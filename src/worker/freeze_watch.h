#pragma once

#include <algorithm>

#include "base/time.h"

namespace loomsplit::worker {

/// Finds the time in which the whole process stands still, as under a signal or a quota, from how late a thread wakes.
/// It looks often only after a late wake, so a healthy worker pays nothing.
class FreezeWatch {
 public:
  Instant next_wake(Instant now, Instant due) const {
    return std::max(now, now < wary_until_ ? std::min(due, now + kLookEvery) : due);
  }

  Duration frozen_between(Instant due, Instant woken) {
    if (woken - due < kLeastFreeze) return {};
    wary_until_ = woken + kWaryFor;
    return woken - due;
  }

 private:
  static constexpr std::chrono::milliseconds kLookEvery{10}, kLeastFreeze{30}, kWaryFor{2000};

  Instant wary_until_;
};

}  // namespace loomsplit::worker
