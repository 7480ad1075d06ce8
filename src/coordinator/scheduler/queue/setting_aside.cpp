#include "coordinator/scheduler/queue/setting_aside.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

constexpr size_t kMostTried = 8;

double per_share(const Context& context, const std::string& user, double workers) {
  return workers / *context.limits_of(user).share;
}

/// The other user mustn't at once have the same right, or the two would keep changing places. Past use shifts slowly.
bool goes_before(Context& context, const Claim& waiter, const std::string& other) {
  if (waiter.user == other) return false;
  const Slots& slots = context.slots;
  const auto usage = [&](const std::string& user) { return per_share(context, user, slots.usage(user)); };
  const bool has_used_less = usage(waiter.user) < usage(other);
  const uint32_t held = slots.held(waiter.user);
  if (held == 0) return context.registry.at(waiter.run).attempts == 0 || has_used_less;
  const double others = per_share(context, other, slots.held(other));
  return per_share(context, waiter.user, held + waiter.demand.width) < others ||
         (per_share(context, waiter.user, held) < others && has_used_less);
}

Placement::Ranking victims_for(Context& context, const Claim& waiter, const std::vector<Run*>& running) {
  Placement::Ranking victims;
  for (const Run* run : running) {
    const std::string& user = run->record().user;
    const Tenure tenure = run->tenure();
    if (tenure.is_being_set_aside) victims[run->record().id] = std::numeric_limits<double>::infinity();
    const bool has_overtaken_it =
        user == waiter.user && run->record().id > waiter.run && tenure.assigned_at >= waiter.lost_workers_at;
    const bool may_go = tenure.may_move || run->may_be_set_aside_in_map(waiter.since);
    if (waiter.stays_put || !may_go || !(has_overtaken_it || goes_before(context, waiter, user))) continue;
    victims[run->record().id] = per_share(context, user, context.slots.held(user));
  }
  return victims;
}

/// Runs that came after it don't count, or a stream of them could pass it for ever.
bool waits_for_old_runs(Context& context, const Claim& waiter, const std::vector<Run*>& running,
                        const Placement& placement) {
  Placement::Ranking gone = victims_for(context, waiter, running);
  for (const Run* run : running) {
    const Tenure tenure = run->tenure();
    if (tenure.stint < kShortestStint || tenure.assigned_at > waiter.since) gone[run->record().id] = 0;
  }
  return !placement.in_the_way(waiter.demand, gone);
}

}  // namespace

const Claim* set_aside_for_one(Context& context, const std::vector<Claim>& waiting, const std::vector<Run*>& running,
                               const Placement& placement) {
  const Claim& holder = waiting.front();
  const bool is_stuck = waits_for_old_runs(context, holder, running, placement);
  const auto may_pass = [&](const Claim& waiter, bool makes_its_own_room) {
    if (!goes_before(context, waiter, holder.user)) return makes_its_own_room && (is_stuck || &waiter == &holder);
    // Or one user's queue would shield that user's long runs from all but one other run.
    return is_stuck || (makes_its_own_room && context.slots.held(holder.user) > 0);
  };
  for (const Claim& waiter : std::span(waiting).first(std::min(waiting.size(), kMostTried))) {
    if (context.now() - waiter.since < kStagnantAfter) continue;
    const Placement::Ranking may_go = victims_for(context, waiter, running);
    auto victims = placement.in_the_way(waiter.demand, may_go);
    if (!victims && waiter.may_go_express) victims = placement.in_the_way(waiter.demand, may_go, /*express=*/true);
    if (!victims || !may_pass(waiter, !victims->empty())) continue;
    for (Run* run : running) {
      if (!victims->contains(run->record().id) || run->tenure().is_being_set_aside) continue;
      const std::string reason = run->record().user == waiter.user ? "an earlier run needed the room to restart"
                                                                   : "another user's run needed the room";
      run->is_stuck_in_map(waiter.since) ? run->cut_map_short(/*set_aside=*/true, reason) : run->set_aside(reason);
    }
    return &waiter;
  }
  return nullptr;
}

}  // namespace loomsplit::coordinator
