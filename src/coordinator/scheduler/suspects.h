#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/time.h"
#include "coordinator/scheduler/stored.h"

namespace loomsplit::coordinator {

/// Runs that have used up their attempts on workers that failed under other runs too, any of which may be the cause.
/// Each gets one more try while those others wait. So a run fails only for what happens without them.
class Suspects {
 public:
  /// Its try follows those that are already due.
  void add(RunId run, std::vector<RunId> sharers, Duration length, Instant now) {
    tries_.push_back({run, std::move(sharers), (tries_.empty() ? now : tries_.back().until) + length});
  }

  bool contains(RunId run) const { return std::ranges::count(tries_, run, &Try::run) > 0; }

  bool must_wait(RunId run) const {
    return std::any_of(tries_.begin(), std::ranges::find(tries_, run, &Try::run),
                       [&](const Try& earlier) { return std::ranges::count(earlier.sharers, run) > 0; });
  }

  /// `is_over` gets each run, and whether its time is up. Returns whether any try has ended.
  bool review(Instant now, const auto& is_over) {
    return std::erase_if(tries_, [&](const Try& each) { return is_over(each.run, now >= each.until); }) > 0;
  }

 private:
  struct Try {
    RunId run = 0;
    std::vector<RunId> sharers;
    Instant until;
  };

  std::deque<Try> tries_;
};

}  // namespace loomsplit::coordinator
