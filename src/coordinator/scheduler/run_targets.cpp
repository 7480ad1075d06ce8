// What a run has compiled, for the workers that it has or may soon have.
#include "coordinator/scheduler/offers.h"
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

/// A run that has lost a few of its workers needs one plan at most, and no new search.
bool Run::keeps_forecast_for(uint32_t width) const {
  return forecast_ && width <= forecast_for_.second && 4 * width >= 3 * forecast_for_.second;
}

partition::Target Run::target_to_forecast(const partition::Target& cluster, uint32_t width) const {
  partition::Target target = partition::first_workers(cluster, width);
  target.use_every_worker = chose_its_width();
  return context_.plans.forecast_like(source_, target);
}

partition::Target Run::target_on(const std::vector<Worker*>& workers, const Forecast& forecast) const {
  partition::Target target = partition::first_workers(context_.pool.target_for(workers), workers.size());
  target.use_every_worker = chose_its_width();
  // Machines of other speeds get the same plan, so one that is compiled already serves.
  const auto reuse = [&](const partition::Target& compiled) {
    if (compiled.machines != target.machines) return;
    target.speeds = compiled.speeds;
    if (has_only_drifted(compiled, target)) target = compiled;
  };
  if (standby_) reuse(*standby_);
  for (const partition::Candidate& candidate : forecast.candidates) reuse(candidate.target);
  return target;
}

void Run::foresee_restart(const partition::Target& cluster, Placement& placement, const std::stop_token& stop) {
  const Requester requester{record().user, stop, /*is_restart=*/true};
  const uint32_t wanted = std::min(wanted_workers(), *context_.limits_of(record().user).max_workers);
  const uint32_t width = widest_for(*this, wanted, placement);
  const auto forecast = std::make_shared<ForecastPtr>(keeps_forecast_for(width) ? forecast_ : nullptr);
  if (!*forecast) {
    context_.plans.forecast(source_, target_to_forecast(cluster, width), requester, [forecast](const auto& result) {
      if (const auto* made = std::get_if<ForecastPtr>(&result)) *forecast = *made;
    });
  }
  if (!*forecast) return;  // A later call finds it.
  const Offer offer = best_offer(context_, *this, **forecast, placement);
  const std::vector<Worker*> workers = placement.choose(offer.demand, SlotClass::restart, offer.holders);
  if (workers.empty()) return;
  standby_ = target_on(workers, **forecast);
  context_.plans.plan(source_, *standby_, requester, [](const Result<PlanPtr>& /*plan*/) {});
}

}  // namespace loomsplit::coordinator
