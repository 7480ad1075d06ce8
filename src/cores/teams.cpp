#include "cores/teams.h"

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
  if (!spans_machines && now >= next_count_) {
    next_count_ = now + kCountTeamsEvery;
    machine.note_team(std::min(size, most_threads_), now + kWishLasts);
    stride_ = std::max(divide_up(machine.threads_in_teams(now), most_threads_), 1U);
  }
  team->set_awaits_network(spans_machines);
  team->set_stride(spans_machines ? 1 : stride_);
  if (!spans_machines && stride_ > 1) head = {};
  if (std::exchange(seated.head, head) == head) return;
  std::vector<int> homes;
  for (uint32_t member = 0; member < size; ++member) {
    Affinity lender(cores_);
    lender.set_rank({(head.index + member) % head.count, head.count});
    if (lender.is_bound()) homes.push_back(lender.allowed().front());
  }
  team->settle(homes, cores_);
}

void Teams::rest(uint32_t size, const Scoreboard& machine) {
  const std::lock_guard lock(mutex_);
  machine.note_team(0, next_count_ = {});
  if (const std::shared_ptr<ThreadTeam> team = teams_[size].team.lock()) team->rest();
}

}  // namespace loomsplit::cores
