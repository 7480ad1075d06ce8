// A run between the loss of its workers and its next attempt.
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

bool Run::is_coming_back() const {
  if (record().state != RunState::running || record().takes_turns() || is_being_set_aside()) return false;
  if (const auto* adopting = in<phase::Adopting>()) return !adopting->adoption->is_whole();
  return restarting() || (in<phase::Compiling>() && !in<phase::Compiling>()->plan);
}

std::span<Worker* const> Run::booked_workers() const {
  return in<phase::Compiling>() ? in<phase::Compiling>()->booking.workers() : std::span<Worker* const>();
}

bool Run::is_held_up_by_compiler() const {
  constexpr Duration kMoment = std::chrono::milliseconds(300);
  // A makeshift costs a second move. Any other move is for the sake of the plan that it waits for.
  constexpr Duration kAfterDrain = std::chrono::milliseconds(1500);
  const auto* waiting = in<phase::Waiting>();
  const bool compiles = in<phase::Compiling>() || (waiting && waiting->awaited == phase::Preparing::Awaited::forecast);
  if (!compiles || !is_coming_back()) return false;
  const Duration waited = context_.now() - lost_workers_at_;
  return record().has_just_moved() ? was_drained_ && waited >= kAfterDrain : waited >= kMoment;
}

void Run::restart_with(const PlanPtr& plan, bool is_makeshift, const std::vector<Worker*>& workers,
                       const Placement& placement) {
  wait_again();
  book(workers, SlotClass::restart, placement);
  is_makeshift_ = is_makeshift;
  use_plan(plan);
}

}  // namespace loomsplit::coordinator
