#include "cores/teams.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/rounding.h"
#include "cores/affinity.h"
#include "cores/tuning.h"

namespace loomsplit::cores {

std::shared_ptr<ThreadTeam> Teams::of(uint32_t size) {
  if (size == 1) return nullptr;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<ThreadTeam> team = teams_[size].team.lock();
  if (!team) teams_[size] = {team = std::make_shared<ThreadTeam>(size, most_threads_)};
  return team;
}

void Teams::seat(uint32_t size, LocalRank head, bool spans_machines, const Scoreboard& machine, Instant now) {
  const std::lock_guard lock(mutex_);
  Seated& seated = teams_[size];
  const std::shared_ptr<ThreadTeam> team = seated.team.lock();
  if (!team) return;
  // A team that waits for the network sleeps most of the time.
  const bool counts = !spans_machines && now >= next_count_;
  if (counts) count(size, machine, now);
  team->set_awaits_network(spans_machines);
  team->set_stride(spans_machines ? 1 : stride_);
  if (std::exchange(seated.head, head) == head && !counts) return;
  std::vector<int> homes = homes_of(size, head, spans_machines);
  if (homes == seated.homes) return;
  team->settle(homes, cores_);
  seated.homes = std::move(homes);
}

void Teams::count(uint32_t size, const Scoreboard& machine, Instant now) {
  if (now >= std::exchange(next_count_, now + kCountTeamsEvery) + kWishLasts) end_leases(machine);
  const uint32_t own = std::min(size, most_threads_);
  machine.note_team(own, now + kWishLasts);
  const uint32_t all = machine.threads_in_teams(now);
  stride_ = std::max(divide_up(all, most_threads_), 1U);
  if (stride_ > 1) return end_leases(machine);
  // It keeps what it has, as the next run's team comes soon after one has left.
  if (!leased_.empty() || (all > own && 2 * all > cores_.size())) lease(size, machine, now);
}

/// Neighbouring cores tend to share a cache. It begins near its own, where another cluster's teams probably aren't.
void Teams::lease(uint32_t cores, const Scoreboard& machine, Instant now) {
  std::erase_if(leased_, [&](uint32_t core) { return !machine.has_lease(core); });
  const size_t here = std::ranges::find(cores_, sched_getcpu()) - cores_.begin(), first = here - here % cores;
  // A team in a long block doesn't renew its wish, so its cores are the last to be taken.
  for (const Instant lapsed_by : {Instant::min(), now}) {
    for (size_t further = 0; further < cores_.size() && leased_.size() < cores; ++further) {
      const auto core = static_cast<uint32_t>((first + further) % cores_.size());
      if (std::ranges::count(leased_, core) == 0 && machine.lease(core, lapsed_by)) leased_.push_back(core);
    }
  }
}

void Teams::end_leases(const Scoreboard& machine) {
  for (const uint32_t core : std::exchange(leased_, {})) machine.end_lease(core);
}

std::vector<int> Teams::homes_of(uint32_t size, LocalRank head, bool spans_machines) const {
  std::vector<int> homes;
  if (!spans_machines && stride_ > 1) return homes;
  for (uint32_t member = 0; member < size; ++member) {
    Affinity lender(cores_);
    lender.set_rank({(head.index + member) % head.count, head.count});
    if (lender.is_bound()) {
      homes.push_back(lender.allowed().front());
    } else if (!spans_machines && leased_.size() >= size) {
      homes.push_back(cores_[leased_[member]]);
    }
  }
  return homes;
}

void Teams::rest(uint32_t size, const Scoreboard& machine) {
  const std::lock_guard lock(mutex_);
  machine.note_team(0, next_count_ = {});
  end_leases(machine);
  if (const std::shared_ptr<ThreadTeam> team = teams_[size].team.lock()) team->rest();
}

}  // namespace loomsplit::cores
