// What a run has compiled, for the workers that it has or may soon have.
#include "coordinator/scheduler/offers.h"
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

/// A run that has lost a few of its workers needs one plan at most, and no new search.
bool Run::keeps_forecast_for(uint32_t width) const {
  return forecast_ && width <= forecast_for_.second && 4 * width >= 3 * forecast_for_.second;
}

void Run::note_plan(const CompiledPlan& plan) {
  is_slow_to_tune_ = plan.is_slow_to_tune || plan.target.is_hasty;
  last_bytes_ = plan.most_memory_bytes();
}

void Run::try_fewer_workers() {
  tries_fewer_workers_ = true;
  known_needs_.clear();
  set_memory_floor({});
}

/// It moves to the tuned plan once that is compiled.
bool Run::restarts_in_haste() const { return is_slow_to_tune_ && !record().has_just_moved(); }

void Run::review_needs(const Placement& placement) {
  if (std::exchange(needs_known_among_, placement.mark()) == placement.mark()) return;
  known_needs_.clear();
  const bool has_grown = memory_floor_.bytes > 0 && placement.total_memory() > memory_floor_.cluster_bytes;
  if (std::exchange(tries_fewer_workers_, false) || has_grown) set_memory_floor({});
}

partition::Target Run::target_to_forecast(const partition::Target& cluster, uint32_t width) const {
  partition::Target target = partition::first_workers(cluster, width);
  target.use_every_worker = chose_its_width();
  if (restarts_in_haste()) {
    target = context_.plans.plan_like(source_, target);
    target.is_hasty = !target.use_every_worker || !context_.plans.has_plan(source_, target);
  }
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
  for (const partition::Candidate& candidate : forecast.candidates) reuse(candidate.target);
  if (record().attempts == 0 || context_.plans.has_plan(source_, target)) return target;
  target = context_.plans.plan_like(source_, target);
  if (!restarts_in_haste() || context_.plans.has_plan(source_, target)) return target;
  target.is_hasty = true;
  return context_.plans.plan_like(source_, target);
}

/// A run that has all the machines, or all the workers, can only get narrower when one fails. It then needn't wait for
/// its plan. If that is slow to tune, a hasty one comes first.
void Run::compile_standby() {
  // Fewer are compiled in a moment, and more would push other plans out of the cache.
  constexpr size_t kFewestNodes = 10'000, kMostNodes = 1'000'000;
  const auto compile_for = [this](const std::vector<Worker*>& survivors) {
    partition::Target target = context_.pool.target_for(survivors);
    target.use_every_worker = chose_its_width();
    const auto compile = [this](const partition::Target& wanted, Done<PlanPtr> then) {
      context_.plans.plan(source_, context_.plans.plan_like(source_, wanted), requester(), std::move(then));
    };
    const auto tune = [compile, target, is_next = !has_makeshift_plan()](const Result<PlanPtr>& /*hasty*/) {
      if (is_next) compile(target, [](const Result<PlanPtr>& /*plan*/) {});
    };
    target.is_hasty = is_slow_to_tune_;
    compile(target, in_this_phase(tune));
  };
  const CompiledPlan& own = attempt().plan();
  std::vector<Worker*> survivors(crew().begin(), crew().end());
  if (crew().size() > 1 && crew().size() >= context_.pool.connected() && own.names.nodes.size() >= kFewestNodes &&
      own.names.nodes.size() <= kMostNodes)
    compile_for({survivors.begin(), survivors.end() - 1});
  if (own.target.machine_count() < std::max<size_t>(2, context_.pool.machine_count())) return;
  std::erase_if(survivors, [&](const Worker* worker) { return worker->hello.machine == crew().back()->hello.machine; });
  compile_for(survivors);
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
  context_.plans.plan(source_, target_on(workers, **forecast), requester, [](const Result<PlanPtr>& /*plan*/) {});
}

}  // namespace loomsplit::coordinator
