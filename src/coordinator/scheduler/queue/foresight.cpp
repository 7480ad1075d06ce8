#include "coordinator/scheduler/queue/foresight.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// Two heartbeats have failed to come.
constexpr Duration kQuietAfter = 5 * protocol::kHeartbeatPeriod / 2;
constexpr size_t kReviewsKept = 4;

}  // namespace

void Foresight::review(const std::vector<Run*>& running) {
  if (scopes_.size() == kReviewsKept) scopes_.pop_front();
  const std::stop_token stop = scopes_.emplace_back().token();
  const Instant now = context_.now();
  const auto is_failing = [&](const Worker* worker) {
    return worker->falters || worker->stopping_since || now - worker->heard > kQuietAfter;
  };

  std::optional<Evidence> cuts;
  std::vector<Run*> threatened;
  for (Run* run : running) {
    if (!run->is_executing()) continue;
    bool is_threatened = std::ranges::any_of(run->crew(), is_failing);
    for (const Worker* worker : run->crew()) {
      for (const uint64_t incarnation : worker->quiet_peers) {
        const auto peer =
            std::ranges::find(run->crew(), incarnation, [](const Worker* one) { return one->hello.incarnation; });
        if (peer == run->crew().end() || is_failing(*peer) || is_failing(worker)) continue;
        if (!cuts) cuts = context_.pool.evidence();
        cuts->note_cut(worker->hello, (*peer)->hello, /*may_be_chance=*/false, /*began=*/{}, now);
        is_threatened = true;
      }
    }
    if (is_threatened) threatened.push_back(run);
  }
  if (threatened.empty()) return;

  if (cuts) context_.roll_call.report_to(*cuts, now);
  if (cuts) cuts->update(now);
  std::vector<Worker*> survivors = context_.pool.usable(now);
  std::erase_if(survivors,
                [&](const Worker* worker) { return is_failing(worker) || (cuts && cuts->keeps_out(worker->hello)); });
  if (survivors.empty()) return;
  const Placement placement(context_.pool, survivors, context_.policy);
  for (const Run* run : threatened) run->planner().foresee_restart(placement, stop);
}

}  // namespace loomsplit::coordinator
