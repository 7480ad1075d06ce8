#pragma once

#include <memory>

#include "coordinator/scheduler/records/calls.h"
#include "coordinator/scheduler/records/detail_keeper.h"
#include "coordinator/scheduler/runs/log_turns.h"
#include "coordinator/scheduler/runs/run_phases.h"
#include "coordinator/scheduler/runs/storage_watch.h"

namespace loomsplit::coordinator {

/// Begins the error of a run that can be resumed only once there is room.
inline constexpr std::string_view kFilledTheQuota = "its logged and saved values have filled the quota";

/// A run that has started fails, resumably, once there has been no worker at all for this long.
constexpr Duration kWorkerWait = std::chrono::minutes(5);
/// And this long for any storage, or to be taken over.
constexpr Duration kLongestOutage = std::chrono::hours(1);
/// A run that has waited for so long gets, or gives, a turn out of order.
constexpr Duration kOverdue = std::chrono::seconds(10);
/// While runs are short, room comes by itself sooner than this.
constexpr Duration kStagnantAfter = std::chrono::seconds(2);
/// The longest that a run is left to keep room from others.
constexpr Duration kLongestTurn = std::chrono::minutes(1);
constexpr Duration kRetryFetchAfter = std::chrono::seconds(1);
/// For so long, a run that leaves a machine waits for its best plan. A makeshift costs a second move.
constexpr Duration kCompileAwaitedByLeaver = std::chrono::milliseconds(1500);
/// An adopted attempt that must stop gets this long for a last checkpoint.
constexpr Duration kLastCheckpointAfterAdoption = std::chrono::seconds(2);

/// Of a run that lacks only room.
struct Claim {
  RunId run = 0;
  std::string user;
  Demand demand;
  /// One that was set aside claims nothing for as long as it has executed, so long runs take ever longer turns.
  Instant since;
  bool stays_put = false;  ///< It would never give the room back, so no run makes way for it.
  bool may_go_express = false;
  Instant lost_workers_at = Instant::max();  ///< If it is a restart.
};

enum class Lack : uint8_t {
  nothing,  ///< It has left the queue.
  room,
  allowance,  ///< Under its user's `max_workers`.
  workers,    ///< It lacks the memory without some that are away.
  other,
};

/// What came of a run's try to start.
struct Try {
  Lack lack = Lack::other;
  std::string reason;
  Claim claim;
};

/// Among its user's runs. Only the first one's wait for room counts.
enum class Standing : uint8_t { first, passing, passing_if_small, passing_if_short };

/// What the other waiting runs leave to one.
struct Terms {
  uint32_t owed = 0;  ///< The workers that its user's restarts will take back.
  std::span<const Claim> set_aside;
  Standing standing = Standing::first;
};

/// How firmly a run holds its workers.
struct Tenure {
  Instant assigned_at;  ///< By this scheduler.
  Duration stint{};
  bool may_move = false;  ///< It has checkpoints, and has worked for long enough to repay one.
  std::optional<Instant> told_to_stop_at;
  bool is_being_set_aside = false;  ///< It is paused until its checkpoint is saved.
};

/// The life of one run, from when it reaches the head of its user's queue until it is at rest. See run_phases.h.
class Run {
 public:
  Run(Context& context, RunId id);

  const RunRecord& record() const { return context_.registry.at(id_); }
  bool at_rest() const;
  /// It is at rest, and won't try again to store a checkpoint.
  bool may_retire() const { return at_rest() && !deleted_at_ && !(detail_ && checkpoints_->is_preserving()); }

  // These are in run_starts.cpp.
  Try try_to_start(const Placement& placement, const Terms& terms);
  /// It has lost its workers, needn't wait for its turn, and has yet to book the memory for its next attempt.
  bool is_coming_back() const;
  /// The same, and it has booked no workers either.
  bool restarting() const { return in<phase::Waiting>() && !record().takes_turns(); }
  /// It has reserved a lineup, and has yet to book it.
  bool is_moving() const;
  /// Meanwhile, this keeps later runs from the memory that it is likely to need.
  void hold_room(Placement& placement) const;
  /// And its user's other runs from so many more workers.
  uint32_t workers_owed() const;
  /// Holds the room of all other runs that are moving.
  void heed_other_moves(Placement& placement) const;
  /// The workers that those are about to add to theirs.
  std::set<const Worker*> taken_by_other_moves(const Placement& placement) const;
  /// It began as a fleeting run, and has turned out long.
  bool needs_a_slot() const;
  /// Returns false if there is none, and it has gone back into the queue.
  bool take_a_slot(const Placement& placement);
  /// Once it has had workers.
  const Planner& planner() const { return planner_.value(); }

  /// A message of its current attempt.
  void deliver(plan::Rank rank, auto message) { receive(rank, std::move(message)); }
  bool is_working() const { return in<phase::Working>() != nullptr; }
  bool is_executing() const { return is_working() && !is_winding_down(); }
  size_t writers_to_store() const {
    return (detail_ ? checkpoints_->writers_to_store() : 0) + (is_working() ? attempt().writers_to_store() : 0);
  }
  LogTurns::Unsaved unsaved_log() const {
    const bool has_attempt = in<phase::Attempting>() != nullptr;
    return {has_attempt ? attempt().log().held_bytes() : 0, detail_ ? detail_->unsaved_log_bytes() : 0,
            has_attempt && attempt().log().awaits_pieces(), has_attempt && attempt().log().is_crowded(),
            is_working() && !must_leave() &&
                detail_->unreceipted_log_bytes() > attempt().plan().target.log_backlog_bytes()};
  }
  bool is_executing(const protocol::AttemptId& id) const {
    return in<phase::Working>() && attempt().id() == id.whole();
  }

  // These are in run_copies.cpp.
  /// Drops copies until the rest fit beside the plans, those of a `starting` run last. Returns false while
  /// one is waited for, as it has been `since` then.
  static bool make_room(Context& context, const Room& room, RunId starting, Instant since);
  /// A holder no longer has it.
  void note_drop(const protocol::CopyId& id, std::string_view reason) {
    if (detail_) checkpoints_->note_drop(id, reason);
  }
  /// Returns false while the copy is waited for.
  bool take_from(Worker& holder, const protocol::CopyId& id, const SaveRequest& request, std::string_view reason);
  /// It has its workers, and uses none of their memory yet.
  bool is_about_to_start() const { return in<phase::Compiling>() != nullptr; }
  /// Starts, or leaves its workers, if the checkpoints that this waits for are safe.
  void proceed() {
    tend_stop();
    start_if_clear();
  }
  bool depends_on(const protocol::CopyId& id) const { return !detail_ || checkpoints_->depends_on(id); }
  Unstored unstored() const;
  /// Whether it may have a checkpoint that isn't stored, on workers that are about to be heard from.
  bool awaits_holders() const;
  /// For a worker or a service that is stopping.
  bool holds_up_leaver(const SaveRequest& request);
  /// Has it save the work that it had done by then, and tells whether to wait for that. `deadline` is the asker's to
  /// keep, and empty at first.
  bool saves_work_until(Instant since, std::optional<Instant>& deadline);
  bool cannot_store_checkpoint() const { return detail_ && checkpoints_->is_in_trouble(); }
  bool outruns_store() const { return detail_ && checkpoints_->outruns_store(); }
  /// It has failed for good so lately that its last scheduler may not have stored its checkpoints.
  static bool may_have_left_copies(const Context& context, const RunRecord& record);
  void hear_of_copy() { has_new_copies_ = !detail_; }
  void receive(const Worker& sender, protocol::CopySpread spread);
  bool wants(const protocol::CopyId& id, const HeldCopy& copy) const;

  // These are in run_stops.cpp.
  /// The workers that it has booked, or that have its attempt.
  std::span<Worker* const> crew() const;
  Tenure tenure() const;
  /// See `Stint::measure`.
  bool measure() { return in<phase::Executing>() && in<phase::Executing>()->stint->measure(); }
  bool move_if_better(const Placement& placement);
  /// Whether it will leave a worker that is stopping at a checkpoint, if that stays until then.
  bool heeds_notice() const { return is_executing() && can_checkpoint() && !in<phase::Working>()->has_missed_notice; }
  /// It may heed a notice of that age, once its attempt has been adopted.
  bool may_heed_notice(Duration age) const;
  /// It goes back into its user's queue, if a checkpoint comes in time and can be saved.
  void set_aside(std::string reason) { move(phase::Stop::Purpose::set_aside, std::move(reason)); }

  /// Whether a map has kept someone waiting for too long, so that the run must leave without a fresh checkpoint.
  bool is_stuck_in_map(Instant awaited_since) const;
  /// Its run takes checkpoints, and could come back.
  bool may_be_set_aside_in_map(Instant awaited_since) const;
  void cut_map_short(bool set_aside, const std::string& reason);
  /// The worker was drained just now, while the run was between attempts. Had the run been on it, it could have stayed.
  bool may_fall_back_on(const Worker& worker) const;
  /// Gives up the workers, and waits for others.
  void set_back(const Setback& setback);
  void tick();
  void end(RunState state, std::string error, bool resumable);
  /// Whether a cancel must wait, since the run's output files are just appearing. In run_files.cpp.
  bool holds_off_cancel();
  void resume(std::optional<double> time_limit);
  /// Once it has ended: gives up the checkpoint that it is still taking or storing.
  void stop_saving();

  // These are in run_storage.cpp.
  void receive(const Worker& sender, const protocol::StorageTried& answer) {
    if (storage_) storage_->hear(sender.hello.machine, answer);
  }
  /// For one that other runs may not need, so that it must keep nothing from them.
  bool awaits_storage() const;
  void add_storage_warnings(std::set<std::string>& warnings) const;

  // These are in run_adoption.cpp.
  /// Whether the last scheduler may have left the run with an attempt.
  static bool may_have_attempt(const Context& context, const RunRecord& record);
  /// The last scheduler is gone. The attempt that it started may not be.
  void inherit();
  /// The scheduler is about to drop all its workers, through no fault of theirs.
  void orphan(const Setback& if_given_up);
  /// Returns whether the worker should keep its part.
  bool claim(Worker& worker, protocol::AttemptClaim claim);
  void hear_from_claimant(const Worker& worker, const protocol::AttemptPulse& pulse) {
    if (in<phase::Adopting>()) in<phase::Adopting>()->adoption->pulse(worker, pulse);
  }
  /// The worker has an assignment, and its channel is gone.
  void lose(Worker& worker, const Setback& setback);
  /// See `Adoption::is_hopeless`.
  void pursue_adoption(bool stranded);

  void describe(RunView& view) const;
  /// Of the attempt that `describe` reports on.
  std::optional<RunLayout> layout() const;
  std::optional<Shared<RunProfile>> profile() const;
  void append_roots(Roots& roots) const;
  /// The store is short of room, and frees none during a replay. If it `refuses_values`, of whichever run, the replay
  /// may wait for a turn that never comes, so the attempt ends.
  void make_way_for_collection(bool refuses_values);
  bool has_refused_values() const { return detail_ && !detail_->trouble().empty(); }
  /// Once it is at rest, and about to be destroyed.
  void retire() {
    checkpoints_.reset();
    context_.host.discard(std::move(detail_));
  }

 private:
  /// Null unless the phase is that one, or derives from it.
  template <class Kind>
  Kind* in() {
    return std::visit(
        []<class Now>(Now& now) -> Kind* {
          if constexpr (std::derived_from<Now, Kind>) return &now;
          return nullptr;
        },
        phase_);
  }
  template <class Kind>
  const Kind* in() const {
    return const_cast<Run*>(this)->in<Kind>();
  }
  Attempt& attempt() const { return *in<phase::Attempting>()->attempt; }

  /// The next phase of the same attempt keeps the callbacks of the last.
  template <class Next>
  void carry_on_in(Next next) {
    count_time();
    phase_.emplace<Next>(std::move(next));
  }
  template <class Next>
  void enter(Next next) {
    carry_on_in(std::move(next));
    cancel_scope_ = {};
  }

  /// Wraps a callback so that it is dropped if the phase changes first.
  template <class Callback>
  auto in_this_phase(Callback callback) {
    return [this, stop = cancel_scope_.token(), callback = std::move(callback)](auto&&... arguments) {
      if (stop.stop_requested()) return;
      const InHand in_hand(context_.host, id_);
      callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  Requester requester() const {
    return {record().user, cancel_scope_.token(), !in<phase::Working>() && !record().takes_turns()};
  }

  /// The run was ended, and may have been resumed since. Its attempt goes on only for a last checkpoint.
  bool is_winding_down() const {
    return record().state != RunState::running && (in<phase::Working>() || in<phase::Adopting>());
  }

  /// Its adopted attempt may have taken one long ago, at which a move would lose the work since.
  bool may_hear_of_old_checkpoint() const;
  void tend_checkpoints();
  Duration stint() const { return in<phase::Working>() ? in<phase::Working>()->stint->age() : Duration{}; }

  /// Its attempt is about to end, with or without the checkpoint that it is asked for.
  bool must_leave() const {
    return in<phase::Stopping>() && (in<phase::Stopping>()->has_notice || !in<phase::Stopping>()->stop.is_voluntary());
  }
  bool is_paused() const { return in<phase::Stopping>() && in<phase::Stopping>()->stop.paused_at; }

  bool prepare();
  void count_time();
  void save_time();
  void await(phase::Preparing::Awaited what, std::string reason);
  void end_fetch();
  void fetch_detail();
  void keep_detail(const RunDetail& detail);
  void forget_last_attempt();
  void fetch_graph();
  void stumble(const Problem& problem, std::string_view doing);
  Report attempt_report(bool is_final) const;
  std::string reason_for_waiting() const;
  void close_attempt();
  void dismiss_workers(bool returning = false);
  bool is_past_time_limit() const;
  void account_for_attempt(Duration age, Duration idle = {}, const UnderWay& under_way = {});
  void note_redone(double seconds, double idle = 0);
  void wait_again();
  void note_failure(const Setback& setback);
  void store_outcome(RunState state, std::string error);
  // run_files.cpp
  bool writes_files() const;
  void publish_outputs();
  void record_end(RunState state, std::string error, bool resumable);

  // These are in run_starts.cpp.
  bool may_hear_of_holders() const;
  std::vector<const Run*> other_movers() const;
  Try try_on(const Placement& placement, const Terms& terms);
  Want want_to_start(const Placement& placement, const Terms& terms) const;
  std::optional<Try> try_to_come_back(Want want, const Placement& placement);
  bool fetch_forecast(const Placement& placement);
  Try try_any_shape(Want want, const Demand& best, const Placement& placement, const Terms& terms);
  Try take(Choice choice, Want want, const Placement& placement, const Terms& terms);
  bool gains_by_cuts(const Result<PlanPtr>& result, double to_beat);
  bool is_held_up_by_compiler() const;
  bool restart_in_a_hurry(const Placement& placement);
  void start_with(const Lineup& lineup, SlotClass slot_class, const Placement& placement);
  Choice choose_ahead_of_others(Choice choice, Want& want, const Claim& claim, const Placement& placement) const;
  void book(const std::vector<Worker*>& workers, SlotClass slot_class, const Placement& placement);
  void claim_cores(const partition::Prediction& predicted, uint32_t machines);
  void note_timing() const;
  void use_plan(const PlanPtr& plan, std::vector<Team> teams);
  void begin_attempt();
  void note_plan(const PlanPtr& plan, const std::vector<Team>& teams, bool is_makeshift);
  void execute(phase::Attempting attempting);

  // These are in run_messages.cpp.
  void receive(plan::Rank rank, const protocol::AttemptPulse& pulse);
  void receive(plan::Rank rank, const protocol::NeedPlan& request);
  void receive(plan::Rank rank, protocol::CheckpointPart part);
  void receive(plan::Rank rank, const protocol::SettledBefore& settled);
  void receive(plan::Rank rank, const protocol::ReplayDone& done);
  void receive(plan::Rank rank, const protocol::ChunksStored& stored);
  void receive(plan::Rank rank, protocol::Logged logged);
  void receive(plan::Rank rank, protocol::AttemptFinished finished);
  void receive(plan::Rank rank, const protocol::AttemptFailed& failed);
  void receive(plan::Rank rank, protocol::OperationFailed failed);
  bool note_mishap(const protocol::Hello& worker, Mishap mishap);
  void note_progress(Duration age);
  void draw_conclusions();
  void do_without(const runtime::CheckpointName& name, const Setback& setback);
  void acknowledge_log();

  // These are in run_storage.cpp.
  void if_store_works(const protocol::AttemptFailed& failed, std::function<void()> action);
  void await_storage(const std::string& machine, const protocol::AttemptFailed& failed);
  void tend_storage();
  bool gives_up_waiting(const std::string& cause);
  void give_up_waiting(const std::string& cause);

  // These are in run_copies.cpp.
  bool is_parked() const;
  void start_if_clear();
  void tend_new_copies();
  void fetch_ended_detail();

  // These are in run_stops.cpp and run_drains.cpp.
  /// What the last move took, and the work that the next would have done twice.
  Duration cost_of_moving() const { return time_to_secure_ + unavoidable_redo_; }
  bool move_for_lags(const Placement& placement);
  void move(phase::Stop::Purpose purpose, std::string reason);
  void leave(const protocol::WorkerId& worker, const std::string& cause);
  void heed_notice();
  Placement sound_workers() const;
  Want want_elsewhere(const Placement& sound, bool is_hurried) const;
  bool has_lineup_elsewhere() const;
  std::optional<Lineup> prepare_to_leave();
  void leave_drained();
  std::vector<Worker*> workers_to_start_on() const;
  void fall_back_on_drained();
  bool has_nowhere_to_go() const;
  bool can_checkpoint() const;
  void begin_stop(phase::Stop::Purpose purpose, std::string reason, Duration patience);
  void call_off_stop();
  void tend_stop();
  void reach_time_limit();
  bool weigh_checkpoint(const CheckpointLedger::Gathered& gathered);
  void stop_at_checkpoint();
  void finish_stop();
  void let_go();
  void record_move(bool set_aside, const std::string& reason, bool has_checkpoint = true);
  Level level_to_leave() const;
  Asker asker_of_stop() const;

  // These are in run_adoption.cpp.
  void await_claims(Setback if_given_up);
  void leave_plan_for_successor();
  bool fetch_stored_plan();
  void adopt(const PlanPtr& plan);

  Context& context_;
  const RunId id_;
  Phase phase_;
  CancelScope cancel_scope_;  ///< For whatever this phase has asked for.
  Instant counted_until_;
  double seconds_saved_ = 0;
  Instant workers_seen_;
  Instant assigned_at_;
  Instant lost_workers_at_ = context_.now();
  CancelScope foreseen_;               ///< For the plan that it needs if those don't come back.
  bool was_drained_ = false;           ///< Its last attempt had a worker that was drained or stopping.
  bool falls_back_ = false;            ///< Until its next attempt. See `may_fall_back_on`.
  bool has_new_copies_ = false;        ///< Workers have told of some, and its detail has yet to be read.
  std::optional<Instant> deleted_at_;  ///< By a request that had to be refused, and should soon be repeated.
  const Instant known_since_ = context_.now();

  // What has been fetched.
  std::shared_ptr<DetailKeeper> detail_;
  std::shared_ptr<CheckpointKeeper> checkpoints_;  ///< Set with `detail_`.
  std::optional<Planner> planner_;

  struct Outage {
    Instant first;
    Instant last;

    Duration lasted() const { return last - first; }
  };
  std::optional<Outage> outage_;
  std::optional<StorageWatch> storage_;  ///< From the first attempt that storage has failed, until the run's end.
  std::optional<Instant> lacks_room_since_;
  uint32_t strikes_in_haste_ = 0;  ///< Since an attempt that was at work lost a worker.
  Duration time_to_secure_{};
  Duration unavoidable_redo_{};    ///< After the latest checkpoint that left no iteration unsaved.
  double computing_a_second_ = 0;  ///< Of all the last attempt's workers.
};

}  // namespace loomsplit::coordinator
