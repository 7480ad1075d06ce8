#include "coordinator/scheduler/queue/silent_heads.h"

#include <algorithm>

namespace loomsplit::coordinator {

void kill_silent_heads(Context& context, const std::vector<Claim>& restarts, const std::vector<Claim>& queued) {
  constexpr Duration kToJoinAgain = std::chrono::seconds(10);
  if (context.pool.connected() == context.pool.all().size()) return;
  std::set<const Worker*> doomed;
  for (Worker* lender : context.pool.by_id()) {
    const auto lacks_it = [&](const Claim& claim) {
      return claim.demand.bytes > lender->free_bytes() && claim.demand.bytes <= lender->hello.memory_bytes;
    };
    const auto is_needed = [&] {
      return std::ranges::any_of(restarts, lacks_it) || std::ranges::any_of(queued, lacks_it) ||
             std::ranges::any_of(Room::around({&lender, 1}), &Room::is_overfull);
    };
    for (auto& [attempt, loan] : lender->leaving) {
      if (loan.user->connected() || doomed.contains(loan.user) || lender->suspect(context.now()) || !is_needed())
        continue;
      doomed.insert(loan.user);
      if (!std::exchange(loan.is_recalled, true))
        context.host.note(fmt::format("worker {} keeps its team's memory, so it is killed unless it joins again",
                                      loan.user->hello.id));
      context.host.send(lender->channel,
                        protocol::KillHead{loan.user->hello.pid, context.now() - loan.user->heard < kToJoinAgain});
    }
  }
}

void release_loans(Context& context, Machine& machine, const protocol::HeadGone& gone) {
  for (const Worker* head : machine.workers) {
    if (head->hello.pid == gone.pid && !head->connected() && machine.release(*head)) context.admission_due = true;
  }
}

}  // namespace loomsplit::coordinator
