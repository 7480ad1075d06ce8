#include "coordinator/scheduler/restarts.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// Until then, runs that end or are set aside may give it what it had.
constexpr Duration kAnyWidthAfter = std::chrono::seconds(10);
/// It may be waiting for workers that never come back.
constexpr Duration kRoomHeldFor = std::chrono::minutes(1);

}  // namespace

std::vector<Worker*> make_do(const Run& run, const Demand& best, Placement& placement, Duration waited) {
  const bool is_overdue = waited >= kAnyWidthAfter;
  if (!is_overdue && placement.is_freeing_memory()) return {};
  const uint32_t fewest = is_overdue ? 1 : std::max(1U, (run.record().workers + 1) / 2);
  for (uint32_t width = best.width; width >= fewest; --width) {
    // A hopeful guess costs only a compile, which then tells the need.
    const uint64_t known = run.needed_bytes(width);
    const Demand demand{width, known > 0 ? known : std::max(best.bytes, best.bytes * best.width / width / 2)};
    if (auto workers = placement.choose(demand, SlotClass::restart); !workers.empty()) return workers;
  }
  return {};
}

/// A plan is right on any workers, unless it sends through one machine's memory. One that is made for other machines,
/// or for fewer workers, is only a makeshift.
bool restart_with_plan_at_hand(Context& context, Run& run, Placement& placement) {
  const RunRecord& record = run.record();
  const size_t held_by_others = context.slots.held(record.user) - run.booked_workers().size();
  std::vector<PlanPtr> plans = run.plans_at_hand();
  std::ranges::stable_sort(plans, std::greater{},
                           [](const PlanPtr& plan) { return std::pair(plan->ranks.size(), !plan->target.is_hasty); });
  for (const PlanPtr& plan : plans) {
    const partition::Target& target = plan->target;
    const auto width = static_cast<uint32_t>(plan->ranks.size());
    if (width > record.workers || 2 * width < record.workers ||
        !run.leaves_room_for_copies(plan->most_memory_bytes()) ||
        held_by_others + width > *context.limits_of(record.user).max_workers)
      continue;
    const std::vector<Worker*> workers =
        placement.choose({width, plan->most_memory_bytes(), target.machine_count() == 1}, SlotClass::restart);
    if (workers.empty()) continue;
    const partition::Target actual = context.pool.target_for(workers);
    if (target.has_bulletin() && actual.within_machine != partition::kSharedMemory) continue;
    const bool is_makeshift = target.is_hasty || actual.machines != target.machines || 8 * width < 7 * record.workers;
    run.restart_with(plan, is_makeshift, workers, placement);
    return true;
  }
  return false;
}

void hold_room_for(const Run& run, Placement& placement, Instant now) {
  if (!run.is_coming_back() || now - run.lost_workers_at() > kRoomHeldFor || placement.usable() == 0) return;
  const std::span<Worker* const> booked = run.booked_workers();
  const uint64_t had = std::max(1U, run.record().workers);
  const auto width = static_cast<uint32_t>(booked.empty() ? std::min<size_t>(had, placement.usable()) : booked.size());
  const uint64_t largest = placement.largest_first(UINT64_MAX).front()->hello.memory_bytes;
  // A new scheduler doesn't know what it needed, and leaves room only for small runs.
  const uint64_t bytes = run.last_bytes() ? std::min(*run.last_bytes() * had / width, largest) : largest / 8 * 7;
  if (!booked.empty()) return placement.reserve_on(booked, bytes);
  placement.reserve({std::min<uint32_t>(width, placement.large_enough({width, bytes})), bytes});
}

}  // namespace loomsplit::coordinator
