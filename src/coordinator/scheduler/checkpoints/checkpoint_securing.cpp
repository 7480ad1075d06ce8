// When quick checkpoints go to the store, and for how long anyone waits for that.
//
// They must be durable while their run is parked, while they are weakened, while someone waits for them, and once the
// last durable one is too old. Whatever the cause, they go in rounds, one at a time, so that writes never pile up.
#include <algorithm>

#include "coordinator/scheduler/checkpoints/checkpoint_keeper.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;

constexpr Duration kFirstPause = std::chrono::milliseconds(500);
constexpr uint32_t kMostDoublings = 4;
/// A checkpoint that never fits fills the disks each time that it is tried.
constexpr int kPauseAfterNoRoom = 20;
/// Of `Policy::durable_within`.
constexpr int kTriesInALimit = 10;
/// To get its workers and its plan.
constexpr Duration kForARestart = std::chrono::seconds(15);
/// A loop that is entered after a wish for checkpoints needs another.
constexpr Duration kBetweenWishes = std::chrono::seconds(2);

}  // namespace

/// The others are spare, or on their way to a first level.
bool CheckpointKeeper::is_settled(const QuickCheckpoint& quick) const {
  return quick.counts || !attempt_ || attempt_->paused_at || quick.attempt != attempt_->number;
}

/// Those that the store lacks, and could be given now.
std::vector<QuickCheckpoint> CheckpointKeeper::unstored() const {
  std::vector<QuickCheckpoint> found;
  std::ranges::copy_if(detail().quick_checkpoints, std::back_inserter(found), [&](const QuickCheckpoint& quick) {
    return is_settled(quick) && !covers(detail().checkpoints, quick.name) && find_holders(context_, run_, quick);
  });
  return found;
}

/// A weakened checkpoint is mended or replaced, which gets as long as the store would take. Writing meanwhile
/// would hold up both that and a restart (journal/keeping-up.md).
Duration CheckpointKeeper::time_to_replace() const {
  if (!budget_) return kWeakenedFor;
  return std::max(kWeakenedFor, std::min(budget_->time_to_store(), attempt_ ? kLongestWaitForStore : kForARestart));
}

Duration CheckpointKeeper::wait_for_replacement() const {
  const auto is_fresh = [](const auto& entry) {
    return entry.second.level == Level::quick && (entry.second.open || entry.second.mends);
  };
  const Duration patience = time_to_replace();
  return (patience > kWeakenedFor && std::ranges::any_of(transfers_, is_fresh) ? 2 : 1) * patience;
}

bool CheckpointKeeper::needs_store() const {
  return is_parked_() || context_.now() - was_sound_ >= wait_for_replacement();
}

void CheckpointKeeper::note_under_way(const UnderWay& under_way, Duration age) {
  attempt_->under_way = under_way;
  attempt_->age = age;
  measure_unstored();
  for (const auto& [loop, since] : under_way.since) {
    if (budget_ && under_way.has_another_beside(loop)) budget_->note_under_way(loop);
  }
}

void CheckpointKeeper::measure_unstored() {
  const UnderWay& all = attempt_->under_way;
  UnderWay storable{all.plan};
  for (const QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (quick.is_spare || !is_only_in_memory(quick)) continue;
    for (const auto& loop : all.since) {
      if (all.plan->are_nested(quick.name.loop, loop.first)) storable.since.insert(loop);
    }
  }
  attempt_->longest_unstored = longest_unstored(detail(), attempt_->age, all);
  attempt_->longest_storable = longest_unstored(detail(), attempt_->age, storable);
}

/// It leaves out a loop that has nothing to store, since no write of the others' checkpoints would help that one.
Duration CheckpointKeeper::durable_age() const {
  return std::max(from_seconds(executed() - detail().durable_at), attempt_ ? attempt_->longest_storable : Duration{});
}

/// A loop takes no checkpoint while its last is open, so one that crawls to a distant partner goes to the store
/// instead.
void CheckpointKeeper::abandon_slow_partners() {
  if (!attempt_ || !budget_ || attempt_->paused_at || context_.store_lacks_nodes || refused_at_ > stored_at_) return;
  Duration patience = std::max(kLongestWaitForPartners, 2 * budget_->time_to_store());
  if (overdue()) patience = std::min(patience, context_.policy.durable_within / kTriesInALimit);
  const auto slow = std::ranges::find_if(transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    return transfer.level == Level::quick && transfer.open && !transfer.open->tried_a_level &&
           !transfer.awaited.empty() && context_.now() - transfer.began > patience;
  });
  if (slow != transfers_.end()) fail(slow->first);
}

/// For how long a durable checkpoint has been due, whatever it costs.
std::optional<Duration> CheckpointKeeper::overdue_at(Duration age) const {
  const Duration limit = context_.policy.durable_within;
  if (!attempt_ || !budget_ || attempt_->paused_at) return std::nullopt;
  if (std::min(age, context_.now() - refused_at_) < limit / kTriesInALimit) return std::nullopt;
  const Duration late = age - budget_->age_to_store_at(limit);
  return late >= Duration{} ? std::optional(late) : std::nullopt;
}

/// A fresh checkpoint lasts longest. If none comes soon, those at hand will do.
void CheckpointKeeper::renew_durable() {
  if (!attempt_ || !overdue_at(std::max(durable_age(), attempt_->longest_unstored)) || has_transfers()) return;
  const Duration limit = context_.policy.durable_within, between_tries = limit / kTriesInALimit;
  if (overdue() >= between_tries / 2) begin_round();
  const bool is_chosen_by_user = detail().submission->options.checkpoint_every || interval_ >= limit;
  if (!is_chosen_by_user) wish_for_fresh_one(between_tries);
}

void CheckpointKeeper::wish_for_fresh_one(Duration until_next) {
  if (has_transfers() || attempt_->paused_at || context_.now() < attempt_->next_wish) return;
  attempt_->next_wish = context_.now() + until_next;
  want_checkpoints();
}

bool CheckpointKeeper::outruns_store() const {
  const Duration limit = context_.policy.durable_within;
  if (!attempt_ || !budget_ || durable_age() <= limit) return false;
  const auto is_long_write = [&](const auto& entry) {
    return context_.now() - entry.second.began > limit / kTriesInALimit;
  };
  return refused_at_ > stored_at_ || !budget_->stores_within(limit) || std::ranges::any_of(transfers_, is_long_write);
}

bool CheckpointKeeper::has_earned_promotion() {
  if (!attempt_ || !budget_ || attempt_->paused_at) return false;
  if (overdue()) return true;
  Duration cost{};
  for (const QuickCheckpoint& quick : unstored()) cost += budget_->cost(quick.name.loop, Level::durable);
  return budget_->may_promote(cost, context_.now());
}

void CheckpointKeeper::restore_second_copies(const std::vector<QuickCheckpoint>& weak) {
  bool wants_fresh_one = false;
  for (const QuickCheckpoint& quick : weak) {
    const bool is_due = quick.attempt == attempt_->number || attempt_->to_mend.contains(quick.name);
    const bool is_replaced = std::ranges::any_of(detail().quick_checkpoints, [&](const QuickCheckpoint& other) {
      return !other.is_spare && supersedes(other.name, quick.name);
    });
    if (is_due && !is_replaced && attempt_->iteration && attempt_->mended.insert(quick.name).second) mend(quick);
    wants_fresh_one |= quick.attempt == attempt_->number || attempt_->mended.contains(quick.name);
  }
  if (wants_fresh_one) wish_for_fresh_one(time_to_replace());
}

void CheckpointKeeper::tend() {
  const std::vector<QuickCheckpoint> due = unstored();
  std::vector<QuickCheckpoint> weak;
  std::ranges::copy_if(due, std::back_inserter(weak),
                       [&](const QuickCheckpoint& quick) { return holding_of(quick) < Holding::twice_but_stopping; });
  if (weak.empty()) was_sound_ = context_.now();
  if (attempt_ && context_.now() - was_sound_ >= kWeakenedFor && !needs_store()) restore_second_copies(weak);
  if (!due.empty() || !is_parked_()) was_held_ = context_.now();
  if (round_) continue_round();
  if (!due.empty() && needs_store()) begin_round();
}

/// A machine that holds these checkpoints is storing another run's, which isn't much larger.
bool CheckpointKeeper::is_another_runs_turn() const {
  constexpr uint64_t kMuchLarger = 4;
  if (failed_rounds_ > 0 || context_.store_lacks_nodes) return false;
  std::map<std::string_view, uint64_t> own, others;
  for (const auto& [name, worker] : context_.pool.holders()) {
    for (const auto& [id, copy] : worker->copies) {
      if (id.attempt.run != run_ && !(copy.spreading && copy.has_turn)) continue;
      uint64_t& most = (id.attempt.run == run_ ? own : others)[worker->hello.machine];
      most = std::max(most, copy.bytes);
    }
  }
  return context_.now() < gives_way_until_ ||
         std::ranges::any_of(others, [&](const auto& entry) { return entry.second <= kMuchLarger * own[entry.first]; });
}

void CheckpointKeeper::begin_round() {
  if (round_ || context_.now() < next_round_) return;
  std::set<CheckpointName> due;
  for (const QuickCheckpoint& quick : unstored()) due.insert(quick.name);
  if (due.empty()) return;
  round_ = {context_.now(), std::move(due)};
  continue_round();
}

/// The latest go together, since a restart reaches an inner loop's checkpoint only by way of those around it.
void CheckpointKeeper::continue_round() {
  const auto is_on_its_way = std::bind_front(&CheckpointKeeper::is_being_stored, this);
  while (std::ranges::none_of(round_->tried, is_on_its_way)) {
    std::vector<QuickCheckpoint> left = unstored();
    std::erase_if(left, [&](const QuickCheckpoint& quick) { return !round_->untried.contains(quick.name); });
    if (left.empty() || round_->found_no_room) return end_round();
    for (const QuickCheckpoint& quick : left) {
      if (std::ranges::any_of(left, [&](const auto& other) { return supersedes(other.name, quick.name); })) continue;
      round_->untried.erase(quick.name);
      round_->tried.insert(quick.name);
      if (!is_being_stored(quick.name)) start(quick, Level::durable);
    }
  }
}

void CheckpointKeeper::end_round() {
  const Round round = *std::exchange(round_, std::nullopt);
  context_.touched.insert(run_);
  context_.admission_due |= round.is_awaited;
  if (context_.now() - round.began > kWeakenedFor) gives_way_until_ = context_.now() + kFirstPause;
  if (std::ranges::all_of(round.tried, [&](const CheckpointName& name) { return covers(detail().checkpoints, name); }))
    return;
  refused_at_ = context_.now();
  next_round_ = refused_at_ + std::max(kFirstPause * (1 << std::min(failed_rounds_++, kMostDoublings)),
                                       (refused_at_ - round.began) * (round.found_no_room ? kPauseAfterNoRoom : 0));
}

/// It, or a later one, until that is on record.
bool CheckpointKeeper::is_being_stored(const CheckpointName& name) const {
  return std::ranges::any_of(transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    return transfer.level == Level::durable && stands_for(transfer.checkpoint.name, name) &&
           (transfer.awaited.empty() || !covers(detail().checkpoints, name));
  });
}

/// It leaves out what is costly to find, unless that asker needs it.
Whereabouts CheckpointKeeper::whereabouts_for(Asker asker) const {
  const SaveTerms terms = terms_of(asker);
  Whereabouts at{.now = context_.now(), .detail = detail(), .cannot_record = !detail_->trouble().empty()};
  const bool is_all_recorded = unrecorded_after_ != detail_->times_written();
  for (const QuickCheckpoint& quick : detail().quick_checkpoints) {
    const bool is_being_recorded = is_paused_at(quick) && attempt_->hand_over == Current::HandOver::being_recorded;
    at.quick.push_back({quick, holding_of(quick), is_settled(quick),
                        is_being_recorded || is_in_transfer(copy_id(run_, quick, 0)),
                        quick.counts && (is_all_recorded || is_on_record(quick))});
  }
  for (const auto& [claim, transfer] : transfers_) {
    const CheckpointName& name = transfer.checkpoint.name;
    if (transfer.level == Level::durable)
      (transfer.awaited.empty() ? at.being_recorded : at.being_written).push_back(name);
    for (Whereabouts::Quick& quick : at.quick)
      quick.is_on_record &= transfer.level != Level::quick || transfer.mends || quick.checkpoint.name != name;
  }
  if (detail_->lacks_durable_one()) at.unrecorded = unrecorded_durable_;
  if (attempt_) at.paused_at = attempt_->last;
  at.rounds = {round_.has_value(), terms.takes_turns && !round_ && is_another_runs_turn(), refused_at_};
  at.may_hear_of_holders = terms.patience > Duration{} &&
                           std::ranges::count(at.quick, Holding::lost, &Whereabouts::Quick::holding) > 0 &&
                           context_.pool.is_unsettled(at.now);
  // A store that is quick enough is safer, as the others may be told to stop next.
  if (terms.safety == Safety::outlasts_leavers && time_to_replace() > kWeakenedFor && !is_parked_() &&
      !has_ended(context_.registry.at(run_).state)) {
    const auto stays = [](const Worker* worker) { return !worker->stopping_since; };
    const bool has_partners = std::ranges::count_if(context_.pool.roster(at.now)->workers, stays) > 1;
    at.time_to_replace = has_partners ? std::min(kLongestWaitForPartners, wait_for_replacement()) : Duration{};
  }
  return at;
}

Saved CheckpointKeeper::ask(const SaveRequest& request) {
  const auto [saved, step] = judge(request, whereabouts_for(request.asker));
  if (step == Verdict::Step::take_fresh_one && attempt_)
    wish_for_fresh_one(request.asker == Asker::stopping_worker ? time_to_replace() : kBetweenWishes);
  if (step != Verdict::Step::store) return saved;
  next_round_ = std::min(next_round_, refused_at_ + time_between_rounds(request.asker));
  begin_round();
  if (!round_) return judge(request, whereabouts_for(request.asker)).saved;  // It may have failed at once.
  round_->is_awaited = true;
  return saved;
}

WorkAtRisk CheckpointKeeper::work_at_risk(Duration age, const UnderWay& under_way) const {
  const Whereabouts at = whereabouts_for(Asker::status);
  Unsaved unsaved;
  const auto weigh = [&](const CheckpointName& name) {
    if (judge({Asker::status, at.now, name}, at).saved != Saved::yes) unsaved.any.insert(name);
    if (judge({Asker::durable_status, at.now, name}, at).saved != Saved::yes) unsaved.durable.insert(name);
  };
  for (const QuickCheckpoint& quick : detail().quick_checkpoints) weigh(quick.name);
  for (const Checkpoint& durable : detail().checkpoints) weigh(durable.name);
  for (const CheckpointName& name : detail().exposure.inherited) weigh(name);
  return coordinator::work_at_risk(detail(), age, unsaved, under_way);
}

bool CheckpointKeeper::settle_unreachable(Instant since) {
  const auto is_unreachable = [&](const QuickCheckpoint& quick) {
    return find_holders(context_, run_, quick) &&
           (unreachable_.contains(quick.name) || !find_sources(context_, run_, quick));
  };
  for (const QuickCheckpoint& quick : latest_quick()) {
    if (is_unreachable(quick) && ask({Asker::restart, since, quick.name}) == Saved::not_yet) return false;
  }
  for (QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (is_unreachable(quick)) give_up(quick, "its holders reached neither the run's new workers nor the store");
  }
  return true;
}

void CheckpointKeeper::note_drop(const protocol::CopyId& id, std::string_view reason) {
  for (QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (is_copy_of(id, quick) && !find_holders(context_, run_, quick)) give_up(quick, reason);
  }
}

/// It stays listed like one that is lost, until the next attempt counts the work that it has to redo.
void CheckpointKeeper::give_up(QuickCheckpoint& quick, std::string_view reason) {
  quick.keepers.clear();
  const auto is_later = [&](const QuickCheckpoint& other) { return stands_for(other.name, quick.name); };
  if (is_settled(quick) && !covers(detail().checkpoints, quick.name) && std::ranges::none_of(unstored(), is_later)) {
    detail_->unlist_quick(quick.point.loop);
    add_latest(context_.registry.edit(run_).given_up,
               {quick.attempt, quick.point, std::string(reason), context_.host.date()});
    context_.host.note(fmt::format("a checkpoint of run {} was given up: {}", run_, reason));
    detail_->save();
  }
  for (const auto& [name, worker] : context_.pool.holders(run_)) {
    drop_copies(context_, *worker, [&](const protocol::CopyId& id, const HeldCopy& /*copy*/) {
      return id == copy_id(run_, quick, id.rank);
    });
  }
}

bool CheckpointKeeper::is_preserving() const {
  return is_parked_() && context_.now() - was_held_ < kForgetLostAfter && has_unstored();
}

bool CheckpointKeeper::is_only_in_memory(const QuickCheckpoint& quick) const {
  return !quick.is_given_up() && !covers(detail().checkpoints, quick.name);
}

bool CheckpointKeeper::has_unstored() const {
  return std::ranges::any_of(detail().quick_checkpoints, std::bind_front(&CheckpointKeeper::is_only_in_memory, this));
}

void CheckpointKeeper::give_up_unstored(std::string_view reason) {
  if (!has_unstored()) return;
  for (QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (is_only_in_memory(quick)) give_up(quick, reason);
  }
  detail().quick_checkpoints.clear();
}

}  // namespace loomsplit::coordinator
