#include "coordinator/scheduler/placement/cores.h"

#include <algorithm>

#include "coordinator/scheduler/placement/context.h"

namespace loomsplit::coordinator {
namespace {

constexpr double kShortWork = 0.25;
constexpr double kLongSeconds = 20;
/// Trips are guesses, so a claim lasts for some times the predicted time, and then others join the run.
constexpr double kTimesPredicted = 3;
constexpr Duration kShortestClaim = std::chrono::seconds(3), kLongestClaim = std::chrono::seconds(30);
/// Of a core. Runs that wait for the network fill each other's gaps only if they ask for a little too much.
constexpr double kOverbooking = 0.25;
constexpr size_t kRunsOfASweep = 4;

}  // namespace

bool is_short(double work) { return work < kShortWork; }

CoreClaim claim_for(double seconds, double work, double share, Instant now) {
  if (is_short(work)) return {.since = now, .until = now + from_seconds(kTimesPredicted * kShortWork)};
  if (!(seconds < kLongSeconds)) return {};
  return {share, seconds, now,
          now + std::clamp(from_seconds(kTimesPredicted * seconds), kShortestClaim, kLongestClaim)};
}

Claims::Claims(PlacementContext& context) : context_(&context), now_(context.now()) {}

bool Claims::passes(const CoreNeed& need, const std::string& user) const {
  const Slots& slots = context_->slots;
  if (need.passes_sweeps && slots.runs_of(user) + context_->queue.size(user) >= kRunsOfASweep) return true;
  return need.yields_up_to < HUGE_VAL && slots.held(user) / *context_->limits_of(user).share > need.yields_up_to;
}

double Claims::on(const Worker& worker, const CoreNeed& need) const {
  // A run that shares its core has had only a part of the time.
  const auto sharers = std::ranges::count_if(worker.assignments, [](auto& one) { return one.second.cores.share > 0; });
  double share = 0;
  for (const auto& [run, assignment] : worker.assignments) {
    const CoreClaim& claim = assignment.cores;
    if (claim.share == 0 || now_ >= claim.until) continue;
    // A claim that soon ends is better waited for, whoever has it.
    if (passes(now_ < claim.since + kShortestClaim ? CoreNeed{.passes_sweeps = need.passes_sweeps} : need, *claim.user))
      continue;
    if (!need.is_users_only || now_ < claim.since + sharers * kShortestClaim) share += claim.share;
  }
  return share;
}

size_t Claims::staying_on(const Worker& worker, std::optional<RunId> apart_from) const {
  return std::ranges::count_if(worker.assignments, [&](const auto& entry) {
    return entry.first != apart_from && now_ >= entry.second.cores.until;
  });
}

uint32_t Claims::fleeting_on(const Worker& worker) const {
  return std::ranges::count_if(worker.assignments, [&](const auto& entry) {
    const Assignment& assignment = entry.second;
    return assignment.cores.is_fleeting && !assignment.express && now_ < assignment.cores.until;
  });
}

void Claims::keep_unclaimed(std::vector<Worker*>& workers, const CoreNeed& need,
                            const std::function<bool(const Worker&)>& is_reserved) const {
  const auto taken = [&](const Worker* worker) { return is_reserved(*worker) ? 1 : on(*worker, need); };
  const auto cores_left = [&](const Machine& machine) {
    const uint32_t cores = machine.workers.front()->hello.speed.cores;
    double all = 0;
    for (size_t index = 0; machine.workers.size() > cores && index < machine.workers.size(); ++index)
      all += taken(machine.workers[index]);
    return all > 0 ? cores - all : HUGE_VAL;
  };
  std::vector<Worker*> kept;
  const Machine* machine = nullptr;
  double left = 0;
  for (Worker* worker : workers) {
    if (std::exchange(machine, worker->machine) != worker->machine) left = cores_left(*machine);
    if (std::min(left, 1 - taken(worker)) + kOverbooking < need.share) continue;
    kept.push_back(worker);
    left -= need.share;
  }
  workers = std::move(kept);
}

}  // namespace loomsplit::coordinator
