#include "coordinator/scheduler/replanning.h"

#include <algorithm>

#include "coordinator/scheduler/offers.h"

namespace loomsplit::coordinator {
namespace {

/// Predictions aren't good enough to move for less.
constexpr double kLeastGain = 0.2;
constexpr uint32_t kLapsToBeSure = 2;
constexpr double kRestartSeconds = 0.5;
constexpr Duration kAgeWorthRedoing = std::chrono::minutes(1);

/// For a run that has a makeshift plan and no checkpoints. Its length may be only a guess, so a young one goes by pace.
/// Tuning was found to pay, which predictions from two different measurements of the links can hide.
bool should_begin_again(const Run& run, const partition::Prediction& better) {
  const partition::Prediction& own = run.placement().prediction;
  if (!run.has_hasty_plan() && !(better.iteration < (1 - kLeastGain) * own.iteration)) return false;
  const std::optional<Duration> age = run.attempt_age();
  return age && (*age <= kAgeWorthRedoing || better.executing < own.executing - to_seconds(*age));
}

/// Of its iteration with the offer to that now.
double time_ratio(const Run& run, const Offer& offer) {
  const double predicted = offer.iteration / run.expected_iteration();
  const double alike = crowding(run.placement().prediction, offer.sharers) * offer.slowdown / run.hindrance();
  // The placement without a slow machine is worth a try if it would gain with even shares, whatever is predicted.
  if (offer.demand.width < run.width_when_slowed()) {
    return std::min(predicted, alike * run.width_when_slowed() / offer.demand.width);
  }
  if (offer.demand.width != run.crew().size()) return predicted;
  // At one width it has the same work. It saves its waits only if it is to leave the network behind.
  const bool leaves_network = offer.demand.one_machine && run.placement().machines > 1;
  return leaves_network ? std::max(predicted, alike * run.corrections().busy()) : alike;
}

}  // namespace

bool replan(Context& context, Run& run, const std::shared_ptr<const partition::Target>& cluster, Placement& placement) {
  Stint& stint = run.current_stint();
  const uint32_t promising_laps = std::exchange(stint.promising_laps, 0);
  if (std::ranges::any_of(run.crew(), &Worker::drained)) return false;  // `Run::leave_drained` decides.
  if (run.has_checkpoints() ? !run.may_move() : !run.has_makeshift_plan()) return false;
  const RunRecord& record = run.record();
  const uint32_t allowed = *context.limits_of(record.user).max_workers;
  const uint32_t widest = widest_for(run, std::min(run.wanted_workers(), allowed), placement);
  const Forecast* forecast = widest > 0 ? run.outlook(cluster, widest) : nullptr;
  if (forecast == nullptr) return false;

  Offer offer = best_offer(context, run, *forecast, placement);
  const partition::Prediction& predicted = offer.candidate->prediction;
  const uint32_t width = offer.demand.width;
  const size_t width_now = run.crew().size();
  if (run.chose_its_width() && width < width_now && !run.has_makeshift_plan()) return false;
  if (uint64_t{context.slots.held(record.user)} - width_now + width > allowed) return false;
  offer.demand.bytes = std::max(offer.demand.bytes, predicted.memory_bytes);
  if (!offer.candidate->fits() || !placement.in_the_way(offer.demand, {{record.id, 0}})) return false;

  if (run.has_makeshift_plan()) {
    if (!run.has_checkpoints() && !should_begin_again(run, predicted)) return false;
    run.move(/*set_aside=*/false, "it restarted with a makeshift plan, and a better one is ready");
    return true;
  }
  const double gain = 1 - time_ratio(run, offer);
  // Nobody knows how long it will go on. The best guess is as long again.
  const double cost = kRestartSeconds + predicted.set_up + predicted.loading +
                      to_seconds(run.cost_of_moving() + run.time_to_carry_state());
  if (!(gain >= kLeastGain) || gain * record.seconds.execute < cost) return false;
  stint.promising_laps = promising_laps + 1;
  const Worker& slowest = **std::ranges::max_element(run.crew(), {}, &Worker::slowdown);
  if ((slowest.slowdown == 1 && stint.promising_laps < kLapsToBeSure) || !run.has_settled()) return false;

  run.move(/*set_aside=*/false,
           slowest.slowdown > 1
               ? fmt::format("machine {} made it {:.1f} times slower", slowest.hello.machine, slowest.slowdown)
               : fmt::format("it should be {:.1f} times quicker on {} workers", 1 / (1 - gain), width));
  return true;
}

}  // namespace loomsplit::coordinator
