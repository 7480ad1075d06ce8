#include "cores/affinity.h"

#include <algorithm>
#include <utility>

#include "cores/tuning.h"

namespace loomsplit::cores {

std::vector<int> allowed_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void bind(pthread_t thread, std::span<const int> cores) {
  cpu_set_t chosen{};
  for (const int core : cores) CPU_SET(core, &chosen);
  pthread_setaffinity_np(thread, sizeof chosen, &chosen);
}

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
  if (now < overloaded_until_) return false;
  lose(core, now);
  return true;
}

void Affinity::lose(int core, Instant now) {
  const bool losses_go_on = now < backoff_ends_ + kLongestBackoff;
  backoff_ = losses_go_on ? std::clamp(4 * backoff_, kShortestBackoff, kLongestBackoff) : kShortestBackoff;
  backoff_ends_ = now + backoff_;
  if (avoided_.size() < cores_.size() / 2 && now >= overloaded_until_ + kShortestBackoff) {
    // Unbound workers lose cores to one another, which mustn't keep them unbound.
    if (is_bound()) unbinds_until_ = backoff_ends_;
    avoided_.push_back({core, backoff_ends_});
  } else {
    avoided_.clear();
    overloaded_until_ = backoff_ends_;
    unbinds_until_ = backoff_ends_ + kLongestBackoff;
  }
  all_are_unbound_ |= now < unbinds_until_;
}

bool Affinity::update(Instant now, Instant unbound_until) {
  const bool is_due = !avoided_.empty() && avoided_.front().until <= now;
  if (is_due) avoided_.pop_front();
  const bool were_unbound = std::exchange(all_are_unbound_, now < unbound_until);
  return is_due || (home_ && were_unbound != all_are_unbound_);
}

std::vector<int> Affinity::allowed() const {
  if (is_bound()) return {*home_};
  std::vector<int> cores = cores_;
  for (const Avoided& avoided : avoided_) std::erase(cores, avoided.core);
  return cores;
}

}  // namespace loomsplit::cores
