#include "partition/target.h"

#include <cmath>

#include "kernels/share.h"
#include "plan/bulletin_limit.h"

namespace loomsplit::partition {

uint64_t Target::memory_of(size_t rank) const {
  return teams.empty() || memory_bytes > UINT64_MAX / kMaxWorkers
             ? memory_bytes
             : memory_bytes / std::ranges::min(teams) * teams[rank];
}

bool Target::has_bulletin() const {
  return machines.size() > 2 && machines.size() <= std::min<size_t>(speed_of(0).cores, plan::kMostBulletinMembers) &&
         machine_count() == 1 && within_machine == kSharedMemory;
}

bool have_like_paces(const Target& one, const Target& other) {
  return std::ranges::equal(one.speeds, other.speeds, [&](const MachineSpeed& a, const MachineSpeed& b) {
    return std::abs(a.pace / one.speeds[0].pace - b.pace / other.speeds[0].pace) < 0.01;
  });
}

Target in_teams(const Target& workers, uint32_t most) {
  most = std::min(most, kernels::Share::kMostMembers);
  if (most == 1 && workers.machines.size() <= kMaxRanks) return workers;
  Target ranks = workers;
  ranks.machines.clear();
  for (auto first = workers.machines.begin(); first != workers.machines.end();) {
    const auto end = std::find_if(first, workers.machines.end(), [&](uint32_t machine) { return machine != *first; });
    const uint32_t count = end - first, teams = 1 + (count - 1) / most;
    for (uint32_t team = 0; team < teams; ++team) {
      ranks.machines.push_back(*first);
      ranks.teams.push_back(count / teams + (team < count % teams ? 1 : 0));
    }
    first = end;
  }
  if (ranks.machines.size() > kMaxRanks && ranks.machines.size() > workers.machine_count() &&
      most < kernels::Share::kMostMembers)
    return in_teams(workers, most + 1);
  const uint64_t smallest = std::ranges::min(ranks.teams);
  ranks.memory_bytes = workers.memory_bytes > UINT64_MAX / smallest ? UINT64_MAX : workers.memory_bytes * smallest;
  return ranks;
}

}  // namespace loomsplit::partition
