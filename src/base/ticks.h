// A team waits whenever any of its cores is taken. So a machine's processes do their chores at the same moments.
#pragma once

#include "base/time.h"

namespace loomsplit {

/// The first multiple of `period` on the machine's clock after `now`.
inline Instant next_tick(Instant now, Duration period) {
  return Instant((now.time_since_epoch() / period + 1) * period);
}

}  // namespace loomsplit
