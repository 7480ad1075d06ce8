#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "base/time.h"
#include "coordinator/records.h"

namespace loomsplit::coordinator {

/// No run waits for longer behind a suspect, counted from when it lost its worker, unless both keep failing together.
constexpr Duration kLongestWaitForSuspects = std::chrono::minutes(5);

/// Runs that have used up their attempts on workers that failed under other runs too, any of which may be the cause.
/// Each gets a few more tries while those others wait. So a run fails only for what keeps happening without them.
class Suspects {
 public:
  /// Takes in a failed attempt of a run that has used up its own, and returns whether it may go on. `sharers` are the
  /// worker's runs. An attempt that lasts for `to_be_cleared` shows that the run wasn't the cause.
  bool excuses(RunId run, const std::vector<RunId>& sharers, Duration to_be_cleared, Instant now) {
    std::set<RunId> others(sharers.begin(), sharers.end());
    others.erase(run);
    const auto known = std::ranges::find(suspects_, run, &Suspect::run);
    if (known == suspects_.end()) {
      if (others.empty()) return false;
      suspects_.push_back({run, std::move(others), to_be_cleared, now});
      return true;
    }
    const bool was_alone = std::ranges::none_of(others, [&](RunId other) { return known->sharers.contains(other); });
    known->sharers.merge(others);
    if (!was_alone) known->longer_wait = 2 * std::max(known->longer_wait, kLongestWaitForSuspects);
    known->failed = now;
    return !was_alone || --known->tries > 0;
  }

  /// Suspects are tried in order. One loses nothing by a longer wait, since it makes no progress beside the other.
  bool must_wait(RunId run, Instant now) const {
    const auto own = std::ranges::find(suspects_, run, &Suspect::run);
    return std::any_of(suspects_.begin(), own, [&](const Suspect& earlier) {
      return earlier.sharers.contains(run) && (now < earlier.since + kLongestWaitForSuspects ||
                                               (own != suspects_.end() && now < earlier.failed + earlier.longer_wait));
    });
  }

  /// `is_settled` gets each run and its `to_be_cleared`.
  void review(const auto& is_settled) {
    std::erase_if(suspects_, [&](const Suspect& each) { return is_settled(each.run, each.to_be_cleared); });
  }

 private:
  /// One unrelated fault mustn't fail a bystander.
  static constexpr uint32_t kTries = 3;

  struct Suspect {
    RunId run = 0;
    std::set<RunId> sharers;  ///< Those that have failed with it.
    Duration to_be_cleared{};
    Instant since;
    Instant failed = since;
    Duration longer_wait{};  ///< It doubles with each try that ends only after the others are back.
    uint32_t tries = kTries;
  };

  std::vector<Suspect> suspects_;
};

}  // namespace loomsplit::coordinator
