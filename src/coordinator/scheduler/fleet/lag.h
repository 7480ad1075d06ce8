// How slow a machine was in the latest runs that had it to themselves. See journal/lagging-machines.md.
#pragma once

#include "base/time.h"

namespace loomsplit::coordinator {

/// With fewer machines their median says too little, and a grey one is found soon enough.
constexpr size_t kFewestMachinesCompared = 8;

class Lag {
 public:
  /// It rises at once and falls slowly, since too large a piece holds up all machines, and too small a one only its
  /// own.
  void note(double times, Instant now);
  void fade(Instant now);

  /// Its time for some work over that of the median machine of its kind, and at least 1.
  double times() const { return times_; }
  /// Of a full share of the work. It has only a few values.
  double pace() const { return pace_; }
  /// A machine that is so slow is also late with its messages, which no smaller piece would mend. After a while it gets
  /// a small one all the same, since only a run can tell that it is well again.
  bool sits_out() const { return sits_out_; }

 private:
  double times_ = 1, pace_ = 1;
  bool sits_out_ = false;
  Instant noted_;
};

}  // namespace loomsplit::coordinator
