// How a run leaves its workers at a checkpoint: to move, to make way, at its time limit, or when it is cancelled.
#include <algorithm>

#include "coordinator/scheduler/checkpoints/exposure.h"
#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {
namespace {

using Purpose = phase::Stop::Purpose;

/// An attempt works for at least this many times what a move costs.
constexpr int kStintsAMove = 4;
/// A run at its time limit waits for one as long again, between `kPatienceForAFreshOne` and this.
constexpr Duration kMostOvertime = std::chrono::minutes(10);
/// Outer iterations that took less than this together aren't waited for.
constexpr Duration kNegligibleRedo = std::chrono::milliseconds(250);
constexpr Duration kLeastWaitForAMap = std::chrono::seconds(30);
constexpr std::string_view kMapWasCutShort = ", and a long map was cut short";
constexpr Duration kRetryAfter = std::chrono::seconds(30);

/// Before the first has ended, what it had taken so long ago.
Duration mean_iteration(const Attempt& attempt, Duration ago) {
  const auto iterations = static_cast<int64_t>(attempt.reading().all_iterations);
  const Duration age = attempt.age().value_or(Duration{});
  return iterations > 0 ? std::min(age / iterations, age - ago) : age - ago;
}

}  // namespace

bool Run::can_checkpoint() const {
  return in<phase::Working>() && checkpoints_->is_on() && attempt().plan().users_loops() > 0;
}

/// A map whose rows keep finishing will end. A row that doesn't may only be slow, so it gets as long as the work that a
/// cut would lose had taken, and twice that after each cut.
bool Run::is_stuck_in_map(Instant awaited_since) const {
  constexpr uint32_t kMostDoublings = 20;
  const auto* stopping = in<phase::Stopping>();
  if (!is_executing() || is_paused() || (stopping && !stopping->stop.is_voluntary())) return false;
  const Duration stall = attempt().map_stall(), waited = std::min(stall, context_.now() - awaited_since);
  if (waited < kLeastWaitForAMap || stall < kIterationsToAFreshOne * planner_->longest_map_stall) return false;
  const auto was_cut = [](const Move& move) { return move.reason.ends_with(kMapWasCutShort); };
  const auto cuts = std::max<uint32_t>(planner_->maps_cut_short, std::ranges::count_if(record().moves, was_cut));
  const WorkAtRisk at_risk = checkpoints_->work_at_risk(attempt().age().value_or(stall), attempt().loops_under_way());
  const Duration lost = std::max(stall, from_seconds(at_risk.any));
  const Duration patience = std::clamp(lost - waited, kLeastWaitForAMap, kMostOvertime);
  return waited >= patience * (1 << std::min(cuts, kMostDoublings)) && kStintsAMove * stall >= lost;
}

bool Run::may_be_set_aside_in_map(Instant awaited_since) const {
  return is_stuck_in_map(awaited_since) && checkpoints_->is_on() && std::ranges::none_of(crew(), &Worker::is_leaving);
}

void Run::cut_map_short(bool set_aside, const std::string& reason) {
  ++planner_->maps_cut_short;
  planner_->forced_moves.insert(record().attempts);
  record_move(set_aside, fmt::format("{}{}", reason, kMapWasCutShort));
}

std::span<Worker* const> Run::crew() const {
  if (const auto* compiling = in<phase::Compiling>()) return compiling->booking.workers();
  return in<phase::Attempting>() ? in<phase::Attempting>()->booking.workers() : std::span<Worker* const>();
}

Tenure Run::tenure() const {
  Tenure tenure{assigned_at_, stint()};
  if (const auto* executing = in<phase::Executing>()) {
    // One on a drained machine is still there because it has nowhere else to go, and it could never come back.
    tenure.may_move = can_checkpoint() && executing->stint->has_iterated() &&
                      context_.now() >= executing->stays_until &&
                      stint() >= std::max(kShortestStint, kStintsAMove * cost_of_moving()) &&
                      std::ranges::none_of(crew(), &Worker::is_leaving);
  } else if (const auto* stopping = in<phase::Stopping>()) {
    tenure.told_to_stop_at = stopping->stop.began;
    tenure.is_being_set_aside = stopping->stop.paused_at && stopping->stop.purpose == Purpose::set_aside;
  }
  return tenure;
}

bool Run::move_for_lags(const Placement& placement) {
  const auto* executing = in<phase::Executing>();
  const std::optional<Duration> age = attempt().age();
  if (executing == nullptr || !executing->stint->knows_lags() || !age || context_.now() < executing->stays_until ||
      may_hear_of_old_checkpoint() || std::ranges::any_of(crew(), &Worker::is_leaving))
    return false;
  // Its time is that of the quickest link with no other in use, but the slowest machine's state must travel too.
  const double lag = Busiest::of(context_.pool, attempt().plan(), executing->booking.teams()).lag();
  const double crowding = std::sqrt(attempt().plan().target.machine_count() / double{kFewestMachinesCompared});
  // It travels once. If a move has to wait for second copies too, `cost_of_moving` learns that.
  const double carrying = std::max(crowding, lag) * to_seconds(checkpoints_->time_to_carry()) / 2;
  const RunDetail& detail = detail_->get();
  Stint::Fares fares{std::max(to_seconds(*age), record().to_redo)};
  if (!detail.checkpoints.empty() || !detail.quick_checkpoints.empty())
    fares = {checkpoints_->work_at_risk(*age, attempt().loops_under_way()).any, carrying};
  if (tenure().may_move) fares.moving = to_seconds(cost_of_moving()) + carrying;
  const std::optional<Stint::Recut> recut = executing->stint->better_cuts(placement, fares);
  if (!recut) return false;
  planner_->comeback.reserve(recut->to.lineup);
  planner_->forced_moves.erase(record().attempts);
  if (recut->way == Stint::Way::at_once) {
    record_move(/*set_aside=*/false, recut->to.reason, /*has_checkpoint=*/false);
  } else {
    move(Purpose::move, recut->to.reason);
  }
  return true;
}

bool Run::move_if_better(const Placement& placement) {
  const InHand in_hand(context_.host, id_);
  if (move_for_lags(placement)) return true;
  if (!in<phase::Working>()->stint->is_due()) return false;
  if (checkpoints_->is_on() ? !tenure().may_move : std::ranges::any_of(crew(), &Worker::is_leaving)) return false;
  const std::optional cost = cost_of_moving() + checkpoints_->time_to_carry();
  Stint& stint = *in<phase::Working>()->stint;
  if (const auto lineup = checkpoints_->is_on() ? stint.way_back(placement, *cost) : std::nullopt) {
    planner_->comeback.reserve(*lineup);
    planner_->forced_moves.insert(record().attempts);
    move(Purpose::move, "there are workers again for those that it lost");
    return true;
  }
  const auto better = stint.better_place(placement, checkpoints_->is_on() ? cost : std::nullopt);
  if (!better) return false;
  const auto& [lineup, reason] = *better;
  planner_->comeback.reserve(lineup);
  planner_->forced_moves.erase(record().attempts);
  checkpoints_->is_on() ? move(Purpose::move, reason) : record_move(/*set_aside=*/false, reason);
  return true;
}

/// Ends the attempt at a checkpoint that leaves nothing unsaved, if one comes in time. This costs no strike.
void Run::move(Purpose purpose, std::string reason) {
  begin_stop(purpose, std::move(reason), time_for_a_fresh_one(in<phase::Working>()->stint->iteration()));
}

void Run::call_off_stop() {
  in<phase::Working>()->has_missed_notice = in<phase::Working>()->has_notice;
  planner_->comeback.release();
  context_.admission_due = true;
  checkpoints_->end_pause();
  carry_on_in(phase::Executing{std::move(*in<phase::Working>())});
}

void Run::reach_time_limit() {
  if (in<phase::Storing>()) return;  // Its work is done.
  if (const auto* stopping = in<phase::Stopping>(); stopping && !stopping->stop.is_voluntary()) return;
  const RunRecord& record = this->record();
  std::string error = fmt::format("it reached its time limit of {:g} s", record.time_limit);
  // The workers of an adopted attempt may have yet to tell of their iterations, and of their time.
  if (!can_checkpoint() || (!attempt().was_adopted() && attempt().reading().all_iterations == 0))
    return end(RunState::failed, std::move(error), /*resumable=*/true);
  if (!attempt().age()) return;
  const Duration allowed = std::clamp(from_seconds(record.time_limit), kPatienceForAFreshOne, kMostOvertime);
  const Duration used = from_seconds(record.seconds.execute - record.limit_from - record.time_limit);
  begin_stop(Purpose::time_limit, std::move(error), std::max(allowed - used, kLastCheckpointAfterAdoption));
}

void Run::begin_stop(Purpose purpose, std::string reason, Duration patience) {
  const Instant now = context_.now();
  if (in<phase::Stopping>() && in<phase::Stopping>()->stop.paused_at) patience = {};
  carry_on_in(phase::Stopping{std::move(*in<phase::Working>()), {purpose, std::move(reason), now, now + patience}});
  checkpoints_->want_checkpoints();
}

/// Partners will do only if the run goes on at once, and has the room to keep their copies.
Level Run::level_to_leave() const {
  const phase::Stopping& stopping = *in<phase::Stopping>();
  const PlanPtr next = planner_->comeback.reserved_plan();
  const bool stays_in_memory =
      stopping.stop.purpose == Purpose::move && planner_->leaves_room_for_copies(next ? next->most_memory_bytes() : 0);
  return stays_in_memory ? Level::quick : Level::durable;
}

Asker Run::asker_of_stop() const {
  if (level_to_leave() == Level::durable) return Asker::move_by_store;
  return must_leave() ? Asker::forced_move : Asker::move;
}

void Run::tend_stop() {
  const auto* stopping = in<phase::Stopping>();
  if (stopping == nullptr) return;
  const Instant now = context_.now();
  if (!stopping->stop.paused_at) {
    if (auto& awaited = in<phase::Stopping>()->stop.awaited;
        awaited && !attempt().loops_under_way().goes_on(*awaited)) {
      awaited.reset();
      checkpoints_->want_checkpoints();
    }
    if (now < stopping->stop.deadline) return;
    if (!stopping->stop.is_voluntary()) return finish_stop();
    // Nothing tells how long a first iteration takes, so only the stopping machine's own limit ends this wait.
    if (stopping->has_notice && !stopping->stint->has_iterated()) return;
    // The deadline may have been set before this scheduler had timed an iteration.
    const Duration waited = now - stopping->stop.began;
    Duration step = attempt().was_adopted() ? mean_iteration(attempt(), waited) : Duration{};
    // Or by a quick loop beside the one that is awaited.
    if (stopping->stop.awaited) step = std::max(step, attempt().step_of(*stopping->stop.awaited));
    if (waited >= time_for_a_fresh_one(step)) call_off_stop();
    return;
  }
  const Saved saved = checkpoints_->ask({asker_of_stop(), *stopping->stop.paused_at, SaveRequest::Pause{}});
  if (saved == Saved::not_yet) return;
  time_to_secure_ = now - *stopping->stop.paused_at;
  if (saved == Saved::yes) return has_nowhere_to_go() ? call_off_stop() : finish_stop();
  context_.host.note(fmt::format("run {} stays where it is, since its state can't be saved", id_));
  in<phase::Working>()->stays_until = now + kRetryAfter + kStintsAMove * time_to_secure_;
  in<phase::Working>()->stint->forget_lap();
  call_off_stop();
}

/// Returns whether the attempt should end at this checkpoint.
bool Run::weigh_checkpoint(const CheckpointLedger::Gathered& gathered) {
  const RunDetail& detail = detail_->get();
  const Duration redo = redone_after(detail, gathered);
  const auto* stopping = in<phase::Stopping>();
  // A long step after cheap ones gives no better checkpoint until it ends.
  const bool is_worth_it = stopping != nullptr && stopping->stop.is_voluntary() &&
                           context_.now() - stopping->stop.began >= std::max(kPatienceForAFreshOne / 2, redo) &&
                           gathered.span.to >= kStintsAMove * redo;
  if (redo > kNegligibleRedo && !is_worth_it && !is_reached_directly(detail, gathered.name) &&
      !is_reached_by_jumps(detail, gathered, kNegligibleRedo))
    return false;
  unavoidable_redo_ = redo;
  if (stopping == nullptr || stopping->stop.paused_at) return false;

  // Loops can run side by side. One that seems to be under way may have exited since the last pulse.
  const Duration asked_at = gathered.span.to - (context_.now() - stopping->stop.began);
  std::optional<LoopId>& awaited = in<phase::Stopping>()->stop.awaited;
  awaited = unsaved_loop(detail, gathered.name, asked_at - protocol::kHeartbeatPeriod, attempt().loops_under_way());
  if (awaited) return false;

  if (must_leave()) return true;
  if (!has_nowhere_to_go() && gathered.span.to >= kStintsAMove * redo) return true;
  call_off_stop();
  return false;
}

/// The attempt lasts until the checkpoint is on record, so the next scheduler finds one or the other.
void Run::stop_at_checkpoint() {
  if (phase::Stop& stop = in<phase::Stopping>()->stop; stop.is_voluntary()) {
    count_time();
    stop.paused_at = context_.now();
    return checkpoints_->pause(level_to_leave());
  }
  checkpoints_->save(in_this_phase([this](bool /*saved*/) { finish_stop(); }));
}

void Run::finish_stop() {
  if (is_winding_down()) return let_go();
  phase::Stop stop = std::move(in<phase::Stopping>()->stop);
  if (stop.is_voluntary()) return record_move(stop.purpose == Purpose::set_aside, stop.reason);
  dismiss_workers();
  enter(phase::Ended{});
  end(RunState::failed, std::move(stop.reason), /*resumable=*/true);
}

/// Of an attempt that is winding down.
void Run::let_go() {
  const bool was_working = is_working();
  if (has_ended(record().state)) {
    dismiss_workers();
    enter(phase::Ended{});
  } else {
    wait_again();
  }
  context_.registry.edit(id_).crew = 0;
  context_.touched.insert(id_);
  if (was_working) detail_->save();
  if (detail_) checkpoints_->tick();
}

void Run::record_move(bool set_aside, const std::string& reason, bool has_checkpoint) {
  RunRecord& record = context_.registry.edit(id_);
  if (!planner_->forced_moves.contains(record.attempts)) {
    // It wants another plan, unless spare workers can stand in for slow ones.
    const bool is_slowed = std::ranges::max(crew(), {}, &Worker::slowdown)->slowdown > 1;
    if (!is_slowed) planner_->comeback.forget_last();
    const bool wants_its_width_back = is_slowed && planner_->chose_its_width();
    if (!wants_its_width_back && !planner_->last_plan.is_makeshift && !in<phase::Working>()->stint->is_strained())
      planner_->comeback.forget_full();
  }
  add_latest(record.moves, {record.attempts, set_aside, reason, context_.host.date()});
  context_.host.note(fmt::format("run {} attempt {} ended{}: {}", id_, record.attempts,
                                 has_checkpoint ? " at a checkpoint" : "", reason));
  wait_again();
  detail_->save();
}

void Run::make_way_for_collection(bool refuses_values) {
  constexpr Duration kLongestHindrance = std::chrono::seconds(10);
  if (!in<phase::Working>()) return;
  std::optional<Instant>& since = in<phase::Working>()->hinders_collection_since;
  if (!attempt().has_unknown_chunks() || !refuses_values) return since.reset();
  if (!since) since = context_.now();
  if (context_.now() - *since < kLongestHindrance) return;
  set_back({.cause = "the store has no room for its logged values, and can free none while they wait", .strikes = 0});
}

}  // namespace loomsplit::coordinator
