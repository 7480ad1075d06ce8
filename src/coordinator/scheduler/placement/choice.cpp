#include "coordinator/scheduler/placement/choice.h"

#include <algorithm>

#include "coordinator/scheduler/placement/chooser.h"

namespace loomsplit::coordinator {

Choice choose(const Want& want, const Planner& planner, const Placement& placement) {
  return Chooser(want, planner, placement).choose();
}

uint32_t width_of(const Choice& choice) {
  if (const auto* lineup = std::get_if<Lineup>(&choice)) return crew_of(lineup->teams).size();
  if (const auto* compile = std::get_if<Compile>(&choice)) return compile->target.machines.size();
  return std::get<Shortfall>(choice).demand.width;
}

bool lacks(const Choice& choice, Shortfall::Of what) {
  return std::holds_alternative<Shortfall>(choice) && std::get<Shortfall>(choice).of == what;
}

Choice Chooser::choose() const {
  if (placement_.usable() == 0) return Shortfall{Shortfall::Of::size};
  if (std::optional<Lineup> lineup = kept()) return *std::move(lineup);
  Choice choice = want_.forecast ? best() : Shortfall{Shortfall::Of::forecast};
  if (std::holds_alternative<Lineup>(choice)) return choice;
  if (std::optional<Lineup> lineup = want_.is_hurried ? nearly_as_good() : std::nullopt) return *std::move(lineup);
  if (std::holds_alternative<Compile>(choice) || want_.settling != Settling::anything) return choice;
  // A run that waits first gets a forecast for other workers: see `Planner::lower_demands`.
  if (lacks(choice, Shortfall::Of::size) && !want_.has_workers) return choice;
  return any_shape(std::get<Shortfall>(choice));
}

std::optional<Lineup> Chooser::kept() const {
  if (want_.keeping == Keeping::nothing) return std::nullopt;
  const Comeback& comeback = planner_.comeback;
  std::optional<Lineup> lineup = comeback.reserved_lineup(placement_, want_.most_workers);
  if (lineup || want_.keeping == Keeping::reserved) return lineup;
  lineup = comeback.lineup(placement_, want_.preferred_most);
  if (!lineup || (comeback.is_outgrown() && lineup->plan->width() < planner_.wanted())) return std::nullopt;
  const bool is_full = comeback.is_full(lineup->plan);
  if (!is_full && want_.keeping == Keeping::full_plan) return std::nullopt;
  lineup->is_makeshift = planner_.last_plan.is_makeshift && !is_full;
  const bool bears_strain = want_.keeping == Keeping::strained;
  return lineup->strain == 1 || (bears_strain && is_worth_its_strain(*lineup)) ? lineup : std::nullopt;
}

/// Another plan has all workers load their inputs again. Under strain it can put that off until it has lost as much
/// time, in the hope that the workers come back. But it has its unsaved work to redo first.
bool Chooser::is_worth_its_strain(const Lineup& lineup) const {
  const CompiledPlan& plan = *lineup.plan;
  const double narrowing = plan.width() / static_cast<double>(crew_of(lineup.teams).size());
  const double lost = (slowdown_by(lineup.strain, plan) - slowdown_by(narrowing, plan)) *
                      (record_.to_redo + to_seconds(kShortestStint));
  return lost + kRestartSeconds < plan.placement.chosen.prediction.loading;
}

/// Under any strain.
std::optional<Lineup> Chooser::own_with_room() const {
  const std::optional<Lineup> own = planner_.comeback.lineup(placement_, want_.most_workers);
  return own && has_room(*own, record_.id, placement_) ? own : std::nullopt;
}

/// A plan is right on any workers. One that is made for other machines, or for fewer workers, is only a makeshift.
std::optional<Lineup> Chooser::nearly_as_good() const {
  const size_t had = record_.workers;
  const std::optional<Lineup> own = own_with_room();
  const double own_worth = own ? own->plan->width() / slowdown_by(own->strain, *own->plan) : 0;
  std::optional<Lineup> lineup;
  for (const PlanPtr& plan : compiled_plans()) {
    const size_t width = plan->width();
    if (width > std::min<size_t>(had, want_.most_workers) || 2 * width < had) continue;
    if (own && (plan == own->plan || plan->width() <= own_worth)) continue;
    if (!planner_.leaves_room_for_copies(plan->most_memory_bytes())) continue;
    if ((lineup = line_up(plan, Counting::free_memory))) break;
  }
  if (!lineup) lineup = own;
  if (!lineup) return std::nullopt;
  const Workers crew = crew_of(lineup->teams);
  lineup->is_makeshift =
      context_.pool.target_for(crew).machines != lineup->plan->target.machines || 8 * crew.size() < 7 * had;
  return lineup;
}

}  // namespace loomsplit::coordinator
