#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "coordinator/records.h"

namespace loomsplit::coordinator {

/// No run waits for longer behind suspects, counted from when it lost its worker.
constexpr Duration kLongestWaitForSuspects = std::chrono::minutes(5);

/// Runs that have used up their attempts on workers that failed under other runs too, any of which may be the cause.
/// Each gets a few more tries while those others wait. So a run fails only for what keeps happening without them.
class Suspects {
 public:
  /// Takes in a failed attempt of a run that has used up its own, and returns whether it may go on. `sharers` are the
  /// worker's runs. An attempt that lasts for `to_be_cleared` shows that the run wasn't the cause.
  bool excuses(RunId run, std::vector<RunId> sharers, Duration to_be_cleared, Instant now) {
    const auto known = std::ranges::find(suspects_, run, &Suspect::run);
    if (known != suspects_.end()) return --known->tries > 0;
    if (sharers.size() < 2) return false;
    suspects_.push_back({run, std::move(sharers), to_be_cleared, now});
    return true;
  }

  /// Suspects are tried in order.
  bool must_wait(RunId run) const {
    return std::any_of(suspects_.begin(), std::ranges::find(suspects_, run, &Suspect::run),
                       [&](const Suspect& earlier) { return std::ranges::count(earlier.sharers, run) > 0; });
  }

  /// `is_settled` gets each run and its `to_be_cleared`. Returns whether a wait may have ended.
  bool review(Instant now, const auto& is_settled) {
    bool frees =
        std::erase_if(suspects_, [&](const Suspect& each) { return is_settled(each.run, each.to_be_cleared); });
    for (Suspect& each : suspects_) {
      if (now - each.since >= kLongestWaitForSuspects) frees |= !std::exchange(each.sharers, {}).empty();
    }
    return frees;
  }

 private:
  /// One unrelated fault mustn't fail a bystander.
  static constexpr uint32_t kTries = 3;

  struct Suspect {
    RunId run = 0;
    std::vector<RunId> sharers;  ///< Those that wait for it.
    Duration to_be_cleared{};
    Instant since;
    uint32_t tries = kTries;
  };

  std::vector<Suspect> suspects_;
};

}  // namespace loomsplit::coordinator
