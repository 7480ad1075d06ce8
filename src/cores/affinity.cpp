#include "cores/affinity.h"

#include <algorithm>
#include <utility>

#include "cores/tuning.h"

namespace loomsplit::cores {

bool Affinity::set_rank(LocalRank rank) {
  const bool fills_machine = rank.count > 1 && rank.count >= cores_.size();
  const auto home = fills_machine ? std::optional(cores_.at(rank.index * cores_.size() / rank.count)) : std::nullopt;
  return std::exchange(home_, home) != home;
}

bool Affinity::note_gap(int core, Duration gap, uint64_t yields, Instant now) {
  const bool goes_on = now - gap - std::exchange(last_gap_, now) < kLossToUnbind;
  // One gap, however long, may be the host's and not a program's.
  lost_lately_ = (goes_on ? lost_lately_ : Duration()) + std::min(gap, kLossToUnbind / 2);
  if (is_bound() && lost_lately_ < kLossToUnbind) return false;
  yields_lose_ = yields <= kFewYields;
  return now >= overloaded_until_ && lose(core, now);
}

bool Affinity::lose(int core, Instant now) {
  const bool losses_go_on = now < backoff_ends_ + kLongestBackoff;
  backoff_ = losses_go_on ? std::clamp(4 * backoff_, kShortestBackoff, kLongestBackoff) : kShortestBackoff;
  backoff_ends_ = now + backoff_;
  if (avoided_.size() < cores_.size() / 2 && now >= overloaded_until_ + kShortestBackoff) {
    avoided_.push_back({core, backoff_ends_});
  } else {
    avoided_.clear();
    overloaded_until_ = backoff_ends_;
    is_overloaded_ = true;
  }
  return true;
}

bool Affinity::expire(Instant now) {
  const bool is_due = !avoided_.empty() && avoided_.front().until <= now;
  if (is_due) avoided_.pop_front();
  const bool has_calmed = is_overloaded_ && now >= overloaded_until_ + kLongestBackoff;
  if (has_calmed) is_overloaded_ = false;
  return is_due || has_calmed;
}

std::vector<int> Affinity::allowed() const {
  if (is_bound()) return {*home_};
  std::vector<int> cores = cores_;
  for (const Avoided& avoided : avoided_) std::erase(cores, avoided.core);
  return cores;
}

}  // namespace loomsplit::cores
