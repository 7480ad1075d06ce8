// Keeps a team's threads on cores of their own.
#include <algorithm>
#include <cstring>

#include "base/rounding.h"
#include "cores/affinity.h"
#include "cores/thread_team.h"
#include "cores/tuning.h"

namespace loomsplit::cores {

void ThreadTeam::settle(const std::vector<int>& homes, const std::vector<int>& cores) {
  const std::lock_guard lock(homes_mutex_);
  homes_.clear();
  displaced_ = 0;
  for (size_t thread = 0; thread < hands_.size() && !homes.empty(); ++thread)
    homes_.push_back(homes[divide_up(thread * size(), hands_.size())]);
  for (uint32_t thread = 1; thread < hands_.size(); ++thread) {
    hands_[thread].tenant.set_home(Tenant::kAnyCore);
    homes_.empty() ? bind(handles_[thread - 1], cores) : send_home(thread, homes_[thread]);
  }
}

void ThreadTeam::send_home(uint32_t thread, int core) {
  if (thread == 0) return;
  hands_[thread].tenant.set_home(core);
  bind(handles_[thread - 1], {&core, 1});
}

/// The system often wakes a thread on a fellow's core, and takes long to part threads that poll.
void ThreadTeam::spread_out(uint32_t thread) {
  if (thread == 0 && make_room_for_caller()) return;
  cpu_set_t taken{};
  for (uint32_t other = 0; other < hands_.size(); ++other) {
    if (const int core = hands_[other].tenant.last_core(); other != thread && core >= 0) CPU_SET(core, &taken);
  }
  hands_[thread].tenant.keep_off(taken);
}

/// Moving the caller would hold up the whole block, until a virtual core that has halted is back.
bool ThreadTeam::make_room_for_caller() {
  const std::lock_guard lock(homes_mutex_);
  if (homes_.empty()) return false;
  cpu_set_t of_others;
  std::memset(&of_others, 0xff, sizeof of_others);
  for (const int core : homes_) CPU_CLR(core, &of_others);
  hands_[0].tenant.keep_off(of_others);
  const uint32_t host = (std::ranges::find(homes_, hands_[0].tenant.last_core()) - homes_.begin()) % homes_.size();
  if (host == displaced_) return true;
  send_home(displaced_, homes_[displaced_]);
  send_home(displaced_ = host, homes_[0]);
  return true;
}

/// Between its shifts, the others would soon run out of work.
void ThreadTeam::seek_quiet_core(Instant now) {
  const auto is_quiet = [&](const Hand& hand) {
    return !hand.tenant.was_crowded_since(now - 2 * kLongestSpell) && hand.tenant.last_core() != Tenant::kAnyCore;
  };
  const auto quiet = std::find_if(hands_.begin() + 1, hands_.end(), is_quiet);
  if (quiet != hands_.end()) hands_[0].tenant.move_to(quiet->tenant.last_core());
}

}  // namespace loomsplit::cores
