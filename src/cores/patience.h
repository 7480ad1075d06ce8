#pragma once

#include <algorithm>

#include "cores/tuning.h"

namespace loomsplit::cores {

/// Tells from the latest waits whether one that outlasts a brief poll will take milliseconds. Waking up costs little
/// beside that, and a host gives a virtual core that has slept its turn sooner than one that has polled.
class Patience {
 public:
  void note_wait(Duration wait) {
    if (wait > kPollForNetwork) usual_ += (std::min(wait, kLongestPoll) - usual_) / kWaitsRemembered;
  }
  bool expects_long_waits() const { return usual_ > kLongWait; }

 private:
  static constexpr int kWaitsRemembered = 8;

  Duration usual_{};
};

}  // namespace loomsplit::cores
