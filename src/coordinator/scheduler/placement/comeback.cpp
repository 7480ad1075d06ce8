#include "coordinator/scheduler/placement/comeback.h"

#include <algorithm>

#include "coordinator/scheduler/placement/swaps.h"

namespace loomsplit::coordinator {
namespace {

/// A supervisor starts a crashed worker again in about a third of this.
constexpr Duration kForAReturn = std::chrono::milliseconds(400);

bool was_lost(const Worker& worker, Instant since) { return !worker.connected() && worker.heard + kTick >= since; }

}  // namespace

void Comeback::note(const PlanPtr& plan, const std::vector<Team>& teams, bool is_makeshift) {
  const bool is_strained = strain_of(*plan, teams) > 1;
  if (!is_strained || !last_ || last_->plan != plan) last_ = Seating::of(plan, teams);
  is_short_ = is_makeshift || is_strained || (full_ && plan->width() < full_->plan->width());
  if (!is_short_ && !is_full(plan)) usable_when_full_ = usable();
  if (!is_short_) full_ = last_;
  release();
  crew_.clear();
  for (const Worker* worker : crew_of(teams)) crew_.push_back(worker->hello.id);
}

void Comeback::reserve(const Lineup& lineup) {
  reserved_ = Seating::of(lineup.plan, lineup.teams);
  is_reserved_a_makeshift_ = lineup.is_makeshift;
  context_.movers.insert(run_);
}

void Comeback::release() {
  if (reserved_) context_.movers.erase(run_);
  reserved_.reset();
}

std::optional<Lineup> Comeback::reserved_lineup(const Placement& placement, size_t allowance) const {
  if (!reserved_) return std::nullopt;
  Lineup lineup{.plan = reserved_->plan, .is_makeshift = is_reserved_a_makeshift_};
  for (const Seating::Bench& bench : reserved_->ranks) {
    Team& team = lineup.teams.emplace_back();
    for (const protocol::WorkerId& id : bench.team) {
      Worker* worker = team.emplace_back(context_.pool.find(id));
      if (!placement.offers(worker) || worker->hello.machine != bench.machine) return std::nullopt;
    }
  }
  lineup.strain = strain_of(*lineup.plan, lineup.teams);
  const std::vector<Worker*> crew = crew_of(lineup.teams);
  const bool serves = crew.size() <= allowance && context_.pool.can_post(lineup.plan->target, crew) &&
                      will_have_room(lineup, run_, placement);
  return serves ? std::optional(lineup) : std::nullopt;
}

std::optional<Lineup> Comeback::redeal(const std::optional<Seating>& seating, const Placement& placement,
                                       size_t allowance) const {
  std::optional<Lineup> lineup = seating ? coordinator::redeal(*seating, run_, placement) : std::nullopt;
  if (!lineup) return std::nullopt;
  lineup = with_swaps(context_.pool, *lineup, run_, placement).value_or(*lineup);
  const std::vector<Worker*> crew = crew_of(lineup->teams);
  const bool serves = crew.size() <= allowance && 2 * crew.size() >= lineup->plan->width() &&
                      context_.pool.can_post(lineup->plan->target, crew);
  return serves ? lineup : std::nullopt;
}

std::optional<Lineup> Comeback::lineup(const Placement& placement, size_t allowance) const {
  if (!last_ || !is_full(last_->plan)) {
    if (auto full = redeal(full_, placement, allowance); full && full->strain == 1) return full;
  }
  return redeal(last_, placement, allowance);
}

std::vector<const Worker*> Comeback::last_crew() const {
  std::vector<const Worker*> crew;
  for (const protocol::WorkerId& id : crew_) {
    if (const Worker* worker = context_.pool.find(id)) crew.push_back(worker);
  }
  return crew;
}

/// A process that has much memory keeps its connections for a while as it dies.
std::vector<const Worker*> Comeback::doubted(Instant since) const {
  const Instant now = context_.now();
  std::vector<const Worker*> doubted;
  if (now >= since + kLongestDoubt) return doubted;
  std::set<const Machine*> struck;
  const auto is_unheard = [&](const Worker* worker) {
    return worker->connected() && !worker->suspect(now) && worker->heard < since;
  };
  const RunRecord& record = context_.registry.at(run_);
  const bool has_failed = !record.failures.empty() && record.failures.back().attempt == record.attempts;
  for (const Worker* worker : last_crew()) {
    if (was_lost(*worker, since) && struck.insert(worker->machine).second)
      std::ranges::copy_if(worker->machine->workers, std::back_inserter(doubted), is_unheard);
    // Its peers may have learnt sooner than the scheduler that its machine has lost power.
    if (has_failed && record.failures.back().worker == worker->hello.id && is_unheard(worker))
      doubted.push_back(worker);
  }
  return doubted;
}

bool Comeback::expects_return(Instant since) {
  const Instant now = context_.now();
  const auto is_up = [&](const Worker* one) { return one->connected() && !one->suspect(now) && !one->is_leaving(); };
  return now < since + kForAReturn && std::ranges::any_of(last_crew(), [&](const Worker* worker) {
           return was_lost(*worker, since) && worker->hello.supervisor != 0 &&
                  std::ranges::any_of(worker->machine->workers, is_up) &&
                  awaited_.try_emplace(worker->hello.id, since).first->second == since;
         });
}

void Comeback::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  if (last_) coordinator::append_chunks(last_->plan->annex, chunks);
  if (reserved_) coordinator::append_chunks(reserved_->plan->annex, chunks);
  if (full_) coordinator::append_chunks(full_->plan->annex, chunks);
}

}  // namespace loomsplit::coordinator
