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
  const auto* waiting = in<phase::Waiting>();
  const bool compiles = in<phase::Compiling>() || (waiting && waiting->awaited == phase::Preparing::Awaited::forecast);
  return compiles && is_coming_back() && !record().has_just_moved() && context_.now() - lost_workers_at_ >= kMoment;
}

void Run::restart_with(const PlanPtr& plan, bool is_makeshift, const std::vector<Worker*>& workers,
                       const Placement& placement) {
  wait_again();
  book(workers, SlotClass::restart, placement);
  is_makeshift_ = is_makeshift;
  use_plan(plan);
}

}  // namespace loomsplit::coordinator
