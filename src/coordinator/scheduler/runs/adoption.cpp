#include "coordinator/scheduler/runs/adoption.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// A worker without a scheduler calls five times a second.
constexpr Duration kForStragglers = std::chrono::milliseconds(500);

}  // namespace

Adoption::Adoption(Context& context, const RunRecord& record, Setback if_given_up)
    : context_(context),
      id_{record.id, record.attempts},
      width_(record.workers),
      crew_(record.crew),
      booking_(context.slots, record, width_),
      if_given_up_(std::move(if_given_up)) {}

bool Adoption::accept(Worker& worker, protocol::AttemptClaim claim) {
  const uint32_t seat = claim.charter.seat;
  const std::pair place(seat, claim.attempt.berth);
  if (claim.attempt.whole() != id_ || seat >= width_ || members_.contains(place)) return false;
  if (const Worker* holder = booking_.workers()[seat]; holder != &worker) {
    if (holder != nullptr || worker.assignments.contains(id_.run)) return false;
    booking_.assign(worker, {seat});
    ++seated_;
  }
  worker.assignments.at(id_.run).bytes += claim.charter.memory_bytes;
  members_[place] = {&worker, std::move(claim), context_.now()};
  changed_ = context_.now();
  return true;
}

void Adoption::withdraw(Worker& worker) {
  const uint32_t seat = worker.assignments.at(id_.run).seat;
  std::erase_if(members_, [&](const auto& entry) { return entry.second.worker == &worker; });
  --seated_;
  booking_.unassign(seat);
  changed_ = context_.now();
}

void Adoption::pulse(const Worker& worker, const protocol::AttemptPulse& pulse) {
  const auto member = members_.find({worker.assignments.at(id_.run).seat, pulse.attempt.berth});
  if (pulse.attempt.whole() != id_ || member == members_.end()) return;
  member->second.counts = pulse.stats.loops;
  member->second.has_worked = pulse.stats.tasks > 0;
}

bool Adoption::may_have_work() const {
  return std::ranges::any_of(members_, [this](const auto& entry) {
    return entry.second.has_worked || context_.now() - entry.second.claimed_at < 2 * protocol::kHeartbeatPeriod;
  });
}

std::vector<LoopReport> Adoption::loops() const {
  std::map<LoopId, LoopReport> in_order;
  for (const auto& [place, member] : members_) {
    const std::vector<protocol::LedLoop>& led = member.claim.charter.loops;
    for (const runtime::LoopStats& counts : member.counts) {
      for (const auto& loop :
           std::ranges::equal_range(led, counts.loop, {}, [](auto& one) { return one.skipped.loop; }))
        add_skipped((in_order[counts.loop] = {loop.name, loop.window, counts}).leader, loop.skipped);
    }
  }
  std::vector<LoopReport> loops;
  for (auto& [id, loop] : in_order) loops.push_back(std::move(loop));
  return loops;
}

bool Adoption::is_hopeless(bool stranded) const {
  if (std::ranges::any_of(members_, [](const auto& entry) { return entry.second.claim.broken; })) return true;
  if (is_whole()) return false;
  const Instant now = context_.now();
  if (now - began_ > protocol::kOrphanTimeout) return true;
  const WorkerPool& pool = context_.pool;
  // With no claim at all the attempt has probably ended, and a new one needn't wait for more workers than it uses.
  const bool could_start_anew = members_.empty() && pool.connected() >= width_;
  return !stranded && (could_start_anew || !pool.misses_known_workers()) &&
         now - std::max(changed_, pool.last_arrival()) > kForStragglers;
}

std::vector<Team> Adoption::teams(size_t ranks) const {
  std::vector<Team> teams(ranks);
  for (const auto& [place, member] : members_) teams.at(member.claim.charter.rank).push_back(member.worker);
  return teams;
}

/// The attempt may have resumed from a checkpoint that its scheduler had yet to save, with the values before it. And
/// after a restore from a backup, the log may be shorter than the workers were told.
bool Adoption::fits(const CompiledPlan& plan, const RunDetail& detail) const {
  const auto is_covered = [&](const runtime::CheckpointName& name) {
    return covers(detail.checkpoints, name) || std::ranges::any_of(detail.quick_checkpoints, [&](const auto& quick) {
             return quick.name == name || supersedes(quick.name, name);
           });
  };
  const auto agrees = [&](const auto& entry) {
    const protocol::AttemptClaim& claim = entry.second.claim;
    return claim.charter.rank < plan.ranks.size() && claim.plan_key == plan.ranks[claim.charter.rank].key &&
           claim.saved_entries <= detail.entries();
  };
  return mark_of(booking_.workers()) == crew_ && std::ranges::all_of(members_, agrees) &&
         std::ranges::none_of(teams(plan.ranks.size()), &Team::empty) &&
         std::ranges::all_of(charter().resumed, is_covered) &&
         charter().resumed_inner.size() == charter().resumed.size();
}

void Adoption::dismiss(bool returning) {
  for (const auto& [place, member] : members_) {
    const protocol::AttemptId& part = member.claim.attempt;
    context_.host.send(member.worker->channel, protocol::EndAttempt{part});
    const protocol::Charter& charter = member.claim.charter;
    if (const auto head = members_.find({charter.heads_seat, part.berth}); head != members_.end())
      member.worker->leaving[part] = {charter.memory_bytes, returning, head->second.worker};
  }
}

}  // namespace loomsplit::coordinator
