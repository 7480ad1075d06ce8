#include "coordinator/scheduler/checkpoints/checkpoint_keeper.h"

#include <algorithm>

#include "protocol/passes.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;

constexpr uint32_t kMostHalvings = 10;
constexpr Duration kLeastTimeToASecondFault = std::chrono::seconds(30);
/// Before any fault, machines are taken to last as long as rented ones that can be taken back.
constexpr Duration kAssumedLifeOfAMachine = std::chrono::hours(10), kLeastTimeToAFirstFault = std::chrono::minutes(10);
/// Each checkpoint also costs the scheduler a write.
constexpr Duration kShortestSavedLoop = std::chrono::milliseconds(50);
/// A move waits for the second copies of a checkpoint that is as quick as this.
constexpr Duration kNegligiblePause = std::chrono::milliseconds(250);

/// Those that another loop follows in the same frame. No checkpoint of that one skips them.
std::vector<LoopId> followed_loops(const CompiledPlan& plan) {
  const auto place = [&](LoopId loop) { return plan.order.start_of({{loop, 0}}); };
  std::map<plan::FrameId, LoopId> last;
  std::vector<LoopId> followed;
  for (LoopId loop = 0; loop < plan.saved_loops(); ++loop) {
    const auto [entry, is_first] = last.try_emplace(plan.layout.loops[loop].parent, loop);
    if (!is_first) followed.push_back(place(loop) < place(entry->second) ? loop : std::exchange(entry->second, loop));
  }
  return followed;
}

/// The loops and groups of rows whose results were too large for groups to cover them, each with the number of its
/// row's leaders. In any other row, no two groups are nested equally deep, and few loops follow them.
std::map<LoopId, int64_t> ungrouped_loops(const CompiledPlan& plan) {
  constexpr size_t kMostInAShortRow = 8;
  struct Row {
    std::multiset<int> heights;
    std::set<plan::Rank> leaders;
    bool is_ungrouped = false;
  };
  std::map<plan::FrameId, Row> rows;
  // A group is numbered after all that it holds.
  for (LoopId loop = 0; loop < plan.saved_loops(); ++loop) {
    const std::multiset<int>& within = rows[plan::frame_of(loop)].heights;
    const int height = plan.loops[loop].is_group && !within.empty() ? *within.rbegin() + 1 : 0;
    Row& row = rows[plan.layout.loops[loop].parent];
    row.heights.insert(height);
    row.leaders.insert(plan.loops[loop].leader);
    row.is_ungrouped = row.is_ungrouped || row.heights.count(height) > (height == 0 ? kMostInAShortRow : 1);
  }
  std::map<LoopId, int64_t> loops;
  for (LoopId loop = 0; loop < plan.saved_loops(); ++loop) {
    if (const Row& row = rows[plan.layout.loops[loop].parent]; row.is_ungrouped) loops[loop] = std::ssize(row.leaders);
  }
  return loops;
}

}  // namespace

CheckpointKeeper::CheckpointKeeper(FleetContext& context, RunId run, std::shared_ptr<DetailKeeper> detail,
                                   std::function<bool()> is_parked)
    : context_(context),
      run_(run),
      detail_(std::move(detail)),
      is_parked_(std::move(is_parked)),
      interval_(from_seconds(
          detail_->get().submission->options.checkpoint_every.value_or(to_seconds(context.policy.checkpoint_every)))) {}

void CheckpointKeeper::meet_build(const CompiledPlan* plan) {
  const std::string build = protocol::this_build();
  const Meaning meaning = Meaning::in_this_build(plan != nullptr ? plan->meaning : detail().meaning.names);
  const std::string_view difference = detail().build != build ? meaning.difference_from(detail().meaning) : "";
  if (!difference.empty()) {
    std::vector<CheckpointNote> notes = std::exchange(detail().report.activity.checkpoints, {});
    std::erase_if(notes, [](const CheckpointNote& note) { return !note.durable; });
    if (!notes.empty()) {
      RunRecord& record = context_.registry.edit(run_);
      record.limit_from = std::max(record.limit_from, record.seconds.execute);
      add_latest(record.given_up,
                 {notes.back().attempt, notes.back().point,
                  fmt::format("the cluster has another build now, which {}", difference), context_.host.date()});
    }
    detail().pass_to(build);
  }
  if (plan != nullptr) detail().build = build;
  detail().meaning = meaning;
}

CheckpointOrders CheckpointKeeper::begin_attempt(uint32_t number, PlanPtr plan, std::vector<Worker*> workers) {
  const Instant now = context_.now();
  meet_build(plan.get());
  unreachable_.clear();
  attempt_ = {number, std::move(plan), std::move(workers)};
  CheckpointOrders orders{.resumes = choose_resumes()};
  if (orders.resumes.empty() && transfers_.empty()) detail().early_values = {};
  if (detail().quick_checkpoints.empty()) detail().durable_at = executed();
  begin_exposure(detail(), number);
  if (!is_on()) return orders;

  begin_budget();
  orders.every = interval_;
  // Faults that come sooner than the first checkpoint would otherwise keep the run where it is.
  const int haste = 1 << std::min(context_.registry.at(run_).strikes, kMostHalvings);
  for (LoopId loop = 0; loop < attempt_->plan->saved_loops(); ++loop) {
    const Duration usual = space({loop}, now);
    const Duration first = std::max(usual / haste, std::min(usual, interval_));
    if (first != interval_) orders.intervals[loop] = first;
    orders.extra_marks[loop].spare_after = budget_->time_to_earn_a_spare(loop);
  }
  // Where the store is slow, partners are the quickest way back to two copies.
  for (const QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (time_to_replace() <= kWeakenedFor || covers(detail().checkpoints, quick.name) ||
        holding_of(quick) == Holding::twice)
      continue;
    const auto first = orders.intervals.find(quick.name.loop);
    if (!lone_holders(quick).empty()) {
      attempt_->to_mend.insert(quick.name);
    } else if (!quick.counts && interval_ > kWeakenedFor) {
      orders.intervals[quick.name.loop] = kWeakenedFor;  // Or each move would cost a write to the store.
    } else if (first != orders.intervals.end() && first->second > interval_) {
      orders.intervals.erase(first);
    }
  }
  for (const LoopId loop : followed_loops(*attempt_->plan)) {
    runtime::ExtraMarks& marks = orders.extra_marks[loop];
    marks.exit_after = std::max(kShortestSavedLoop, budget_->time_to_earn_one(loop, next_level({loop})));
    if (const auto leaders = attempt_->ungrouped.find(loop); leaders != attempt_->ungrouped.end())
      marks.row_allowance = (orders.intervals.contains(loop) ? orders.intervals[loop] : interval_) / leaders->second;
  }
  return orders;
}

void CheckpointKeeper::adopt_attempt(uint32_t number, PlanPtr plan, std::vector<Worker*> workers) {
  meet_build(plan.get());
  attempt_ = {number, std::move(plan), std::move(workers)};
  attempt_->replaying_until = context_.now() + protocol::kSilenceTimeout;
  begin_exposure(detail(), number);
  if (is_on()) begin_budget();
}

void CheckpointKeeper::begin_budget() {
  const Instant now = context_.now();
  if (!budget_) budget_.emplace(interval_, detail().submission->options.checkpoint_every.has_value(), now);
  budget_->begin_attempt(now);
  attempt_->ungrouped = ungrouped_loops(*attempt_->plan);
  for (LoopId loop = 0; loop < attempt_->plan->saved_loops(); ++loop) estimate_costs(loop);
}

void CheckpointKeeper::mark_planned(plan::Rank rank, const CheckpointName& name) {
  auto& copies = attempt_->workers[rank]->copies;
  const auto copy = copies.find({{run_, attempt_->number}, name, rank});
  if (copy != copies.end()) copy->second.planned = copy->second.own = true;
}

void CheckpointKeeper::unmark_planned(const CheckpointName& name) {
  const protocol::AttemptId attempt{run_, attempt_->number};
  for (Worker* worker : attempt_->workers) {
    for (auto& [id, copy] : worker->copies) copy.planned &= !(id.attempt == attempt && id.name == name);
  }
}

void CheckpointKeeper::end_attempt() {
  attempt_.reset();
  for (auto& [claim, transfer] : transfers_) transfer.open.reset();
  for (const auto& [name, worker] : context_.pool.holders(run_)) {
    for (auto& [id, copy] : worker->copies) copy.planned = copy.planned && id.attempt.run != run_;
  }
}

bool CheckpointKeeper::lacks_holders() const {
  return std::ranges::any_of(detail().quick_checkpoints, [&](const QuickCheckpoint& quick) {
    return quick.counts && !find_holders(context_, run_, quick);
  });
}

Holding CheckpointKeeper::holding_of(const QuickCheckpoint& quick) const {
  const std::optional<Holders> holders = find_holders(context_, run_, quick);
  if (!holders) return Holding::lost;
  Holding least = Holding::twice;
  for (const auto& [rank, workers] : *holders) {
    if (std::ranges::count(workers, false, &Worker::drained) < 2) return Holding::once;
    if (std::ranges::count(workers, false, &Worker::is_leaving) < 2) least = Holding::twice_but_stopping;
  }
  return least;
}

/// Those that can be read now, and that no other checkpoint supersedes.
std::vector<QuickCheckpoint> CheckpointKeeper::latest_quick() const {
  std::vector<QuickCheckpoint> held;
  std::ranges::copy_if(detail().quick_checkpoints, std::back_inserter(held),
                       [&](const QuickCheckpoint& quick) { return find_holders(context_, run_, quick).has_value(); });
  std::vector<QuickCheckpoint> latest;
  std::ranges::copy_if(held, std::back_inserter(latest), [&](const QuickCheckpoint& quick) {
    const auto is_newer = [&](const auto& other) { return supersedes(other.name, quick.name); };
    return std::ranges::none_of(held, is_newer) && std::ranges::none_of(detail().checkpoints, is_newer);
  });
  return latest;
}

double CheckpointKeeper::forget_lost() {
  const double before = skipped_seconds(detail());
  for (QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (quick.counts && !quick.is_given_up() && !find_holders(context_, run_, quick))
      give_up(quick, "its holders were stopped or lost before the store took it");
  }
  std::erase_if(detail().quick_checkpoints,
                [&](const QuickCheckpoint& quick) { return !find_holders(context_, run_, quick); });
  drop_unwanted();
  return before - skipped_seconds(detail());
}

std::vector<Resumption> CheckpointKeeper::choose_resumes() {
  const std::vector<QuickCheckpoint> latest = latest_quick();
  std::vector<Resumption> resumes;
  for (const QuickCheckpoint& quick : latest) {
    Resumption& resume =
        resumes.emplace_back(Resumption{.name = quick.name, .quick = quick, .inner = quick.provenance.inner});
    Holders holders = find_sources(context_, run_, quick).value();
    for (auto& [rank, workers] : holders) {
      // One that was left out of the attempt may be cut off from those in it.
      std::ranges::stable_partition(workers, [&](const Worker* worker) { return worker->assignments.contains(run_); });
      protocol::HeldPieces& held = resume.held[rank] = {copy_id(run_, quick, rank)};
      held.bytes = workers.front()->copies.at(held.copy).bytes;
      for (const Worker* worker : workers)
        held.shelves.push_back(pass_to(worker->hello, protocol::ShelfUse::read, held.copy));
    }
  }
  for (const Checkpoint& durable : resume_list(detail().checkpoints)) {
    const auto is_as_new = [&](const QuickCheckpoint& quick) { return stands_for(quick.name, durable.name); };
    if (std::ranges::none_of(latest, is_as_new))
      resumes.push_back({.name = durable.name, .parts = durable.parts, .inner = durable.provenance.inner});
  }
  std::ranges::sort(resumes, {}, &Resumption::name);
  return resumes;
}

void CheckpointKeeper::estimate_costs(LoopId loop) {
  std::map<std::string_view, uint64_t> by_machine;
  uint64_t bytes = 0, most = 0;
  for (const plan::Rank rank : attempt_->plan->loops[loop].participants) {
    const auto& state_bytes = attempt_->plan->ranks[rank].state_bytes;
    if (!state_bytes.contains(loop)) continue;
    const Worker& worker = *attempt_->workers[rank];
    bytes += state_bytes.at(loop);
    most = std::max(most, by_machine[worker.hello.machine] += state_bytes.at(loop));
  }
  attempt_->most_on_a_machine = std::max(attempt_->most_on_a_machine, most);
  const auto& failures = context_.registry.at(run_).failures;
  const bool follows_a_loss = !failures.empty() && failures.back().attempt + 1 == attempt_->number;
  // A guess that is too high is put right late, since no checkpoint comes.
  budget_->estimate(loop, {bytes, most, by_machine.size()}, context_.pool.least_byte_ns(), follows_a_loss);
}

Duration CheckpointKeeper::time_to_carry() const {
  return from_seconds(2e-9 * context_.pool.least_byte_ns() * static_cast<double>(attempt_->most_on_a_machine));
}

Duration CheckpointKeeper::time_between_faults() const {
  const int64_t machines = attempt_->plan->target.machine_count();
  if (const std::optional<Duration> lately = context_.time_between_faults(machines)) return *lately;
  // A first fault gives the cluster no rate, but the run can't wait for a second to take all its work again.
  const auto is_a_workers = [](const Failure& failure) { return !failure.worker.empty(); };
  if (std::ranges::any_of(context_.registry.at(run_).failures, is_a_workers))
    return std::max(from_seconds(executed()), kLeastTimeToASecondFault);
  // The assumption counts as one fault, so it fades as the run goes on without any.
  return std::max(kAssumedLifeOfAMachine / machines, kLeastTimeToAFirstFault) + from_seconds(executed());
}

/// The old checkpoint stays until the new one is whole, and then goes, unless it is being stored or last on record.
std::optional<std::vector<Worker*>> CheckpointKeeper::partners_for(const CheckpointName& name,
                                                                   const std::vector<Sender>& senders) {
  const bool has_unrecorded =
      std::ranges::any_of(unrecorded_, [&](const auto& other) { return same_instance(other, name); });
  return choose_partners(context_, run_, senders, [&](const protocol::CopyId& id) {
    if (has_unrecorded && !unrecorded_.contains(id.name)) return false;
    return id.attempt.run == run_ && same_instance(id.name, name) && id.name != name && !is_in_transfer(id);
  });
}

std::vector<Sender> CheckpointKeeper::senders_of(LoopId loop) const {
  std::vector<Sender> senders;
  for (const plan::Rank rank : attempt_->plan->loops[loop].participants) {
    const RankPlan& part = attempt_->plan->ranks[rank];
    if (part.state_bytes.contains(loop))
      senders.push_back({attempt_->workers[rank], part.state_bytes.at(loop), part.team});
  }
  return senders;
}

Level CheckpointKeeper::next_level(const CheckpointName& name) {
  if (budget_->durable_is_cheap(name.loop) || context_.now() < attempt_->no_partners_until) return Level::durable;
  const std::vector<Sender> senders = senders_of(name.loop);
  const auto partners = partners_for(name, senders);
  if (!partners) return Level::durable;
  const auto are_apart = [](const Sender& one, const Worker* partner) {
    return one.worker->machine != partner->machine;
  };
  return std::ranges::equal(senders, *partners, are_apart) || context_.pool.is_one_machine(context_.now())
             ? Level::quick
             : Level::durable;
}

void CheckpointKeeper::add(CheckpointLedger::Gathered gathered, bool is_last) {
  require(is_on(), "a worker took a checkpoint that nobody asked for");
  const CheckpointName& name = gathered.name;
  const CompiledPlan& plan = *attempt_->plan;
  QuickCheckpoint checkpoint{name,
                             attempt_->number,
                             std::move(gathered.pieces),
                             {plan.names.loops[name.loop], plan.named(name.path), name.iteration},
                             executed()};
  for (const auto& [rank, pieces] : *checkpoint.pieces) checkpoint.keepers.emplace(rank, attempt_->workers[rank]->mark);
  checkpoint.provenance = {gathered.is_in_doubt, std::move(gathered.inner)};
  const Open open{context_.now(), gathered.pause};
  attempt_->may_be_loading = false;
  std::set<CheckpointName> in_transfer;
  for (const auto& [claim, transfer] : transfers_) in_transfer.insert(transfer.checkpoint.name);
  note_span(detail(), name, gathered.span, in_transfer);
  const bool is_fresh = attempt_->checkpoints < kInFreshMemory;
  budget_->measure_pause(name.loop, is_fresh ? budget_->warm_pause(name.loop, gathered.pause) : gathered.pause);
  attempt_->checkpoints += gathered.is_spare ? 0 : 1;
  if (is_last) attempt_->last = name;
  if (gathered.is_spare && !is_last) return keep_spare(std::move(checkpoint));
  if (covers(detail().checkpoints, name)) return settle(checkpoint, Level::durable, open);
  // The last scheduler may have come part of the way with this one.
  const auto is_same = [&](const QuickCheckpoint& quick) {
    return quick.name == name && quick.attempt == attempt_->number;
  };
  std::erase_if(detail().quick_checkpoints,
                [&](const QuickCheckpoint& quick) { return is_same(quick) && !quick.counts; });
  if (std::ranges::any_of(detail().quick_checkpoints, is_same)) return settle(checkpoint, Level::quick, open);
  // A long inner loop's exit is often followed at once by a checkpoint of the loop around it, and one transfer will do.
  const auto is_newer = [&](const QuickCheckpoint& quick) { return !quick.is_spare && supersedes(quick.name, name); };
  if (!is_last && std::ranges::any_of(detail().quick_checkpoints, is_newer))
    return settle(checkpoint, Level::quick, open);
  call_off_transfers_before(name);

  detail().quick_checkpoints.push_back(checkpoint);
  if (!is_last) spread(checkpoint, next_level(name), open);
}

void CheckpointKeeper::spread(const QuickCheckpoint& checkpoint, Level level, const Open& open) {
  const bool quick = level == Level::quick && start(checkpoint, Level::quick, open);
  if (!quick && !start(checkpoint, Level::durable, open)) settle(checkpoint, Level::durable, open);
}

/// It takes the place of its loop's last. Its copies stay only where there is room beside the plan's, for the next.
void CheckpointKeeper::keep_spare(QuickCheckpoint checkpoint) {
  const CheckpointName name = checkpoint.name;
  std::vector<QuickCheckpoint>& all = detail().quick_checkpoints;
  std::erase_if(all, [&](const QuickCheckpoint& quick) {
    const bool is_own = quick.is_spare && quick.attempt == attempt_->number && !quick.counts;
    return is_own && (quick.name.loop == name.loop || supersedes(name, quick.name));
  });
  drop_unwanted();
  unmark_planned(name);
  checkpoint.is_spare = true;
  if (std::ranges::none_of(Room::around(attempt_->workers), &Room::is_overfull)) all.push_back(std::move(checkpoint));
  drop_unwanted();
  send_settled(name.loop, std::nullopt);
}

void CheckpointKeeper::send_settled(LoopId loop, std::optional<Duration> interval) {
  context_.host.send(attempt_->workers[attempt_->plan->loops[loop].leader]->channel,
                     protocol::CheckpointSettled{{run_, attempt_->number}, loop, interval});
}

void CheckpointKeeper::settle(const QuickCheckpoint& checkpoint, Level level, const Open& open) {
  // The plan has room for one copy, and the next checkpoint needs that.
  std::erase_if(detail().quick_checkpoints,
                [&](const QuickCheckpoint& quick) { return quick.name == checkpoint.name && !quick.counts; });
  unmark_planned(checkpoint.name);
  drop_unwanted();
  const LoopId loop = checkpoint.name.loop;
  // One that was earned as a quick one must not put off those that follow. Nor must a row that spends more than it
  // earns.
  const auto spacing = attempt_->spacings.find(loop);
  const bool is_promoted = spacing != attempt_->spacings.end() && level > spacing->second.level;
  if (is_promoted) budget_->pay_for_promotion(open.cost, context_.now());
  budget_->pay(level, is_promoted || attempt_->ungrouped.contains(loop) ? Duration{} : open.cost, open.taken);
  send_settled(loop, space(checkpoint.name, open.taken));
}

Duration CheckpointKeeper::space(const CheckpointName& name, Instant from) {
  const Level level = next_level(name);
  attempt_->spacings[name.loop] = {from, level};
  return budget_->interval(name.loop, level, from, time_between_faults());
}

/// A loop that had no room at partners saves up for a durable checkpoint, and need do so no longer once it has.
void CheckpointKeeper::review_spacings() {
  if (context_.now() < attempt_->next_spacing) return;
  attempt_->next_spacing = context_.now() + std::max<Duration>(interval_, protocol::kHeartbeatPeriod);
  if (!attempt_->paused_at) overtake_slow_writes();
  for (const auto& [loop, spacing] : attempt_->spacings) {
    if (spacing.level == Level::quick || next_level({loop}) != Level::quick) continue;
    // It is told each time, since a leader that is still loading doesn't listen.
    const Duration interval = budget_->interval(loop, Level::quick, spacing.from, time_between_faults());
    context_.host.send(attempt_->workers[attempt_->plan->loops[loop].leader]->channel,
                       protocol::CheckpointsSpaced{{run_, attempt_->number}, loop, interval});
  }
}

/// A loop takes no checkpoint while its last is open. So partners take that too, and the write goes on as a round.
void CheckpointKeeper::overtake_slow_writes() {
  for (auto& [claim, transfer] : transfers_) {
    if (transfer.level != Level::durable || !transfer.open || transfer.open->tried_a_level ||
        transfer.awaited.empty() ||
        context_.now() < std::max(transfer.open->taken + kWeakenedFor, attempt_->no_partners_until))
      continue;
    if (!start(transfer.checkpoint, Level::quick,
               Open{transfer.open->taken, transfer.open->cost, /*tried_a_level=*/true}))
      continue;
    transfer.open.reset();
    if (!round_) round_ = {context_.now()};
    round_->tried.insert(transfer.checkpoint.name);
  }
}

void CheckpointKeeper::send_pause(bool is_paused) {
  for (const Worker* worker : attempt_->workers)
    context_.host.send(worker->channel, protocol::PauseAttempt{{run_, attempt_->number}, is_paused});
}

void CheckpointKeeper::pause(Level level) {
  attempt_->paused_at = context_.now();
  send_pause(true);
  for (const QuickCheckpoint& quick : latest_quick()) {
    if (quick.counts || covers(detail().checkpoints, quick.name) || is_in_transfer(copy_id(run_, quick, 0))) continue;
    if (is_paused_at(quick)) {
      level == Level::quick&& can_hand_over(quick) ? hand_over() : spread(quick, level, {context_.now()});
    } else if (level == Level::durable || !start(quick, level)) {
      start(quick, Level::durable);
    }
  }
}

bool CheckpointKeeper::is_paused_at(const QuickCheckpoint& quick) const {
  return attempt_ && quick.name == attempt_->last && quick.attempt == attempt_->number;
}

/// The one before must stay beside it, until the next attempt has replaced both.
bool CheckpointKeeper::can_hand_over(const QuickCheckpoint& last) {
  const LoopId loop = last.name.loop;
  return budget_->cost(loop, Level::quick) > kNegligiblePause &&
         std::ranges::none_of(attempt_->workers, &Worker::is_leaving) &&
         choose_partners(context_, run_, senders_of(loop), [](const protocol::CopyId& /*id*/) { return false; });
}

void CheckpointKeeper::hand_over() {
  attempt_->hand_over = Current::HandOver::being_recorded;
  save([this, paused_at = attempt_->paused_at](bool /*saved*/) {
    if (!attempt_ || attempt_->paused_at != paused_at) return;
    attempt_->hand_over = Current::HandOver::ready;
    context_.admission_due = true;
  });
}

void CheckpointKeeper::end_pause() {
  if (std::exchange(attempt_->paused_at, std::nullopt)) send_pause(false);
  if (std::exchange(attempt_->hand_over, Current::HandOver::none) == Current::HandOver::none) return;
  // Its loop takes no other until it is settled.
  const auto last =
      std::ranges::find_if(detail().quick_checkpoints, std::bind_front(&CheckpointKeeper::is_paused_at, this));
  if (last != detail().quick_checkpoints.end()) spread(QuickCheckpoint(*last), Level::quick, {context_.now()});
}

void CheckpointKeeper::want_checkpoints() {
  std::set<plan::Rank> leaders;
  for (const plan::LoopSummary& loop : attempt_->plan->loops) leaders.insert(loop.leader);
  for (const plan::Rank leader : leaders) {
    context_.host.send(attempt_->workers[leader]->channel, protocol::CheckpointsWanted{{run_, attempt_->number}});
  }
}

void CheckpointKeeper::clear_doubts(const std::function<bool(const CheckpointName&)>& is_certain) {
  const auto clear = [&](auto& checkpoint) {
    bool& is_in_doubt = checkpoint.provenance.is_in_doubt;
    return is_in_doubt && is_certain(checkpoint.name) && std::exchange(is_in_doubt, false);
  };
  for (QuickCheckpoint& quick : detail().quick_checkpoints) clear(quick);
  for (auto& [claim, transfer] : transfers_) clear(transfer.checkpoint);
  bool shows_more = false;
  for (Checkpoint& durable : detail().checkpoints) shows_more |= clear(durable);
  if (shows_more) detail_->save();
}

void CheckpointKeeper::forget_durable(const CheckpointName& name) {
  std::vector<Checkpoint> rest = detail().checkpoints;
  std::erase_if(rest, [&](const Checkpoint& kept) { return kept.name == name; });
  keep_durable(std::move(rest));
  save([](bool /*saved*/) {});
}

bool CheckpointKeeper::is_in_transfer(const protocol::CopyId& id) const {
  return std::ranges::any_of(transfers_, [&](const auto& entry) { return is_copy_of(id, entry.second.checkpoint); });
}

bool CheckpointKeeper::wants(const protocol::CopyId& id, const HeldCopy& copy) const {
  const bool is_current = attempt_ && id.attempt.number == attempt_->number;
  if (is_current && (copy.planned || context_.now() < attempt_->replaying_until)) return true;
  return is_in_transfer(id) || std::ranges::any_of(detail().quick_checkpoints, std::bind_front(is_copy_of, id));
}

bool CheckpointKeeper::depends_on(const protocol::CopyId& id) const {
  return is_in_transfer(id) || !covers(detail().checkpoints, id.name);
}

void CheckpointKeeper::drop_unwanted() {
  for (const auto& [name, worker] : context_.pool.holders(run_)) {
    drop_copies(context_, *worker,
                [&](const auto& id, const auto& copy) { return id.attempt.run == run_ && !wants(id, copy); });
  }
}

}  // namespace loomsplit::coordinator
