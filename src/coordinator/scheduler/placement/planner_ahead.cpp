// What a planner has compiled before its run can start with it.
#include <algorithm>
#include <ranges>

#include "coordinator/scheduler/placement/planner.h"

namespace loomsplit::coordinator {

const Needs* Planner::tried(const partition::Target& target) const {
  const auto found = std::ranges::find_if(tried_, [&](const Needs& one) { return have_one_shape(one.target, target); });
  return found == tried_.end() ? nullptr : &*found;
}

void Planner::try_out(const Compile& compile, const Requester& requester, std::function<void()> then) {
  constexpr Duration kRetryAfter = std::chrono::seconds(1);
  if (is_trying()) return;
  trying_ = requester.stop;
  next_try_ = context_.now() + kRetryAfter;
  const auto learn = [this, target = compile.target, has_workers = !compile.workers.empty(),
                      then = std::move(then)](const Result<PlanPtr>& result) {
    trying_.reset();
    const auto* plan = std::get_if<PlanPtr>(&result);
    if (plan == nullptr && std::get<Problem>(result).kind == ErrorKind::unavailable) return;
    const bool is_news =
        std::erase_if(tried_, [&](const Needs& one) { return have_one_shape(one.target, target); }) == 0;
    tried_.emplace_back(plan != nullptr ? Needs::of(**plan) : Needs()).target = target;
    if (plan != nullptr && has_workers) note_need(**plan);
    if (is_news) next_try_ = {};
    then();
  };
  context_.plans.plan(source, compile.target, requester, learn);
}

ForecastPtr Planner::forecast_on(const Placement& placement, bool is_hasty) const {
  const uint32_t width = widest(placement);
  if (width == 0 || keeps_forecast_for(width)) return forecast();
  return context_.plans.find_forecast(source, target_to_forecast(*placement.target(), width, is_hasty));
}

void Planner::request_forecast(const Placement& placement, bool is_hasty, const Requester& requester,
                               std::function<void()> then) const {
  const uint32_t width = widest(placement);
  if (width == 0) return;
  context_.plans.forecast(source, target_to_forecast(*placement.target(), width, is_hasty), requester,
                          [then = std::move(then)](const Result<ForecastPtr>& result) {
                            if (std::holds_alternative<ForecastPtr>(result)) then();
                          });
}

void Planner::foresee_restart(const Placement& placement, const std::stop_token& stop) const {
  const Requester requester{record().user, stop, /*is_restart=*/true};
  Want want{.most_workers = wanted(), .has_workers = true, .keeping = Keeping::strained};
  want.is_hasty = restarts_in_haste();
  want.forecast = forecast_on(placement, want.is_hasty);
  Choice choice = choose(want, *this, placement);
  if (lacks(choice, Shortfall::Of::forecast)) {
    request_forecast(placement, want.is_hasty, requester, [] {});
    want.forecast = forecast_on(placement, want.is_hasty);  // Or a later call finds it.
    if (want.forecast) choice = choose(want, *this, placement);
  }
  if (const auto* compile = std::get_if<Compile>(&choice))
    context_.plans.plan(source, compile->target, requester, [](const auto& /*plan*/) {});
}

/// A run that has all the machines, or all the workers, can only get narrower when one fails. It then needn't wait for
/// its plan.
void Planner::compile_standby(const CompiledPlan& own, const Workers& crew, const Requester& requester) const {
  // Fewer are compiled in a moment, and more would push other plans out of the cache.
  constexpr size_t kFewestNodes = 10'000, kMostNodes = 1'000'000;
  const bool has_all_workers = crew.size() > 1 && crew.size() >= context_.pool.connected();
  const size_t machines = context_.pool.roster(context_.now())->by_machine.size();
  const bool has_all_machines = own.target.machine_count() >= std::max<size_t>(2, machines);
  if (!has_all_workers && !has_all_machines) return;
  Workers survivors = crew;
  std::ranges::sort(survivors, in_rank_order);
  if (has_all_workers && own.names.nodes >= kFewestNodes && own.names.nodes <= kMostNodes) {
    Workers but_one = survivors;
    std::erase(but_one, Placement(context_.pool, survivors, context_.policy).largest_first().back());
    compile_standby_on({context_.pool, std::move(but_one), context_.policy}, requester);
  }
  if (!has_all_machines) return;
  // Whichever is lost, no other then gets a share that was cut for a quicker one.
  const auto pace = [this](const Worker* worker) { return context_.pool.quickness_of(*worker).first; };
  const Machine* quickest = std::ranges::max(crew | std::views::reverse, {}, pace)->machine;
  std::erase_if(survivors, [&](const Worker* worker) { return worker->machine == quickest; });
  compile_standby_on({context_.pool, std::move(survivors), context_.policy}, requester);
}

/// It is worth no new forecast. If it is slow to tune, a hasty one comes first.
void Planner::compile_standby_on(const Placement& survivors, const Requester& requester) const {
  const Want want{.most_workers = wanted(),
                  .has_workers = true,
                  .forecast = keeps_forecast_for(widest(survivors)) ? forecast() : nullptr,
                  .settling = Settling::anything};
  const Choice choice = choose(want, *this, survivors);
  if (std::holds_alternative<Shortfall>(choice)) return;
  partition::Target target;
  if (const auto* lineup = std::get_if<Lineup>(&choice)) {
    // That plan may be hasty, or made for other measurements of the links.
    const Workers crew = crew_of(lineup->teams);
    target = target_among(context_.pool.target_for(crew), crew.size());
  } else {
    target = std::get<Compile>(choice).target;
  }
  target.use_every_worker = chose_its_width();
  target.is_hasty = false;
  if (context_.plans.find_plan(source, context_.plans.plan_like(source, target))) return;
  const auto compile = [this, requester](const partition::Target& one, Done<PlanPtr> then) {
    if (!requester.stop.stop_requested())
      context_.plans.plan(source, context_.plans.plan_like(source, one), requester, std::move(then));
  };
  const auto tune = [compile, target, is_next = !last_plan.is_makeshift](const Result<PlanPtr>& /*hasty*/) {
    if (is_next) compile(target, [](const Result<PlanPtr>& /*plan*/) {});
  };
  target.is_hasty = last_plan.is_slow_to_tune;
  compile(target, tune);
}

}  // namespace loomsplit::coordinator
