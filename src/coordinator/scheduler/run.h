#pragma once

#include <memory>

#include "coordinator/scheduler/adoption.h"
#include "coordinator/scheduler/attempt.h"
#include "coordinator/scheduler/calls.h"
#include "coordinator/scheduler/detail_keeper.h"
#include "coordinator/scheduler/placement.h"
#include "coordinator/scheduler/stragglers.h"

namespace loomsplit::coordinator {

/// A run that has started fails, resumably, once there has been no worker at all for this long.
constexpr Duration kWorkerWait = std::chrono::minutes(5);
/// An attempt gets at least this long before it is moved or set aside.
constexpr Duration kShortestStint = std::chrono::seconds(3);

/// The life of one run, from when it reaches the head of its user's queue until it is at rest.
///
///     waiting -> compiling -> numbering -> executing -> storing -> ended
///
/// It holds workers from `compiling` to `executing`, and any setback there leads back to `waiting`. A run that
/// ends resumably keeps them a moment longer, for a last checkpoint. An attempt that has lost its scheduler is
/// `adopting`, and from there goes on `executing`, or is set back.
class Run {
 public:
  Run(Context& context, RunId id);

  const RunRecord& record() const { return context_.registry.at(id_); }
  /// It has run before, and wants workers again without waiting for its turn.
  bool restarting() const { return phase_ == Phase::waiting && !record().takes_turns(); }
  bool at_rest() const {
    return phase_ == Phase::ended && !attempt_ && (!detail_ || (detail_->at_rest() && checkpoints_->at_rest()));
  }

  /// Fetches what is needed to say how many workers the run could use. Gives nothing while that, or a back-off, lasts.
  std::optional<uint32_t> most_workers();
  /// The same, once it is known.
  uint32_t wanted_workers() const;
  bool chose_its_width() const;
  /// It lacks the memory without the slow machines.
  bool needs_every_worker() const { return needs_every_worker_; }
  void take_every_worker() { needs_every_worker_ = true; }
  /// Once that has given a number: the run's candidates among the first `width` of `cluster`, or null while they are
  /// being compiled.
  const Forecast* forecast(const std::shared_ptr<const partition::Target>& cluster, uint32_t width);
  const Forecast* last_forecast() const { return forecast_.get(); }
  /// What a plan for that many workers was found to need on each, or 0.
  uint64_t needed_bytes(uint32_t width) const { return known_needs_.contains(width) ? known_needs_.at(width) : 0; }
  void wait_because(std::string reason) { reason_ = std::move(reason); }
  /// It has no room now. Returns when that began.
  Instant lacks_room_since(Instant now) { return *(lacks_room_since_ = lacks_room_since_.value_or(now)); }
  void start(std::vector<Worker*> workers, Lane lane, const Placement& placement);

  void receive(plan::Rank rank, const protocol::AttemptPulse& pulse);
  void receive(plan::Rank rank, const protocol::NeedPlan& request);
  void receive(plan::Rank rank, protocol::CheckpointPart part);
  void receive(plan::Rank rank, const protocol::SettledBefore& settled);
  void receive(plan::Rank rank, const protocol::Recapped& /*recapped*/) { attempt_->end_recap(rank); }
  void receive(plan::Rank rank, protocol::Logged logged);
  void receive(plan::Rank rank, protocol::AttemptFinished finished);
  void receive(plan::Rank rank, const protocol::AttemptFailed& failed);
  void receive(plan::Rank rank, protocol::OperationFailed failed);
  bool is_executing() const { return phase_ == Phase::executing; }
  bool is_executing(const protocol::AttemptId& attempt) const {
    return attempt_ && attempt_->has_started() && attempt_->id() == attempt;
  }
  /// These outlast attempts.
  bool lacks_holders() const { return checkpoints_->lacks_holders(); }
  void receive(protocol::CopySpread spread);
  bool wants(const protocol::CopyId& id, const HeldCopy& copy) const;

  /// Ends the attempt at a checkpoint taken now: once an outermost loop has one or, after `patience`, at the latest
  /// that there are. The run gives up its workers then, and once those checkpoints count at that level, or can't be
  /// made to, `done` is told which and the run asks for workers again. This is no failure, and costs no strike.
  ///
  /// Returns false, and does nothing, unless it is executing with checkpoints on and isn't stopping already. `done` is
  /// dropped if the attempt or the run ends in another way first.
  bool stop_at_checkpoint(Level level, Duration patience, std::function<void(bool counts)> done);

  // These are in run_moves.cpp.
  /// What is known of the attempt that is executing.
  struct Stint {
    Instant began;
    LapTimer timer;
    StragglerWatch stragglers;
    uint64_t iterations = 0;      ///< Of every loop.
    Duration counted{};           ///< The stint when that last grew.
    Duration iteration{};         ///< What each then took.
    uint32_t promising_laps = 0;  ///< In a row, after which another placement looked better.
    ForecastPtr outlook;
    std::pair<std::shared_ptr<const partition::Target>, uint32_t> outlook_for;
  };
  Stint& current_stint() { return stint_; }
  const std::vector<Worker*>& crew() const { return workers_; }
  const Corrections& corrections() const { return corrections_; }
  /// For how long its attempt has been executing.
  Duration stint() const { return phase_ == Phase::executing ? context_.now() - stint_.began : Duration{}; }
  /// It will be back in its user's queue once its checkpoint is saved.
  bool is_being_set_aside() const {
    return set_aside_after_ == record().attempts && phase_ == Phase::waiting && fetching_;
  }
  bool is_stopping() const { return stop_.has_value(); }
  /// Takes in what the workers have said, and marks a machine that holds it up. Returns whether a lap has ended.
  bool measure();
  const partition::PlacementOption& placement() const { return attempt_->plan().placement.chosen; }
  /// How many times slower other runs and slow machines should make it.
  double hindrance() const;
  /// In seconds, where it is.
  double expected_iteration() const;
  /// As `forecast`, while it is executing.
  const Forecast* outlook(const std::shared_ptr<const partition::Target>& cluster, uint32_t width);
  /// It has checkpoints, and has worked for long enough to repay one.
  bool may_move() const;
  /// Each recent move doubles the time until the next.
  bool has_settled() const;
  Duration cost_of_moving() const { return cost_of_moving_; }
  /// Ends the attempt at a checkpoint. It then takes the best workers at once, or is set aside and waits for its turn.
  void move(bool set_aside, std::string reason);

  /// Gives up the workers, and waits for others.
  void set_back(const Setback& setback);
  void tick();
  void end(RunState state, std::string error, bool resumable);
  void resume(std::optional<double> time_limit);
  /// Once it has ended: gives up the checkpoint that it is still taking or storing.
  void stop_saving();

  // These are in run_adoption.cpp.
  /// The last scheduler is gone. The attempt that it started may not be.
  void inherit();
  /// The scheduler is about to drop all its workers, through no fault of theirs.
  void orphan(const Setback& if_given_up);
  /// Returns whether the worker should keep its part.
  bool claim(Worker& worker, protocol::AttemptClaim claim);
  /// The worker has a seat, and its channel is gone.
  void lose(Worker& worker, const Setback& setback);
  /// See `Adoption::is_hopeless`.
  void pursue_adoption(bool stranded);

  void describe(RunView& view) const;
  /// Of the attempt that `describe` reports on.
  std::optional<Layout> layout() const;
  void append_roots(Roots& roots) const;
  /// Once it is at rest, and about to be destroyed.
  void retire() {
    checkpoints_.reset();
    context_.host.discard(std::move(detail_));
  }

 private:
  enum class Phase : uint8_t { adopting, waiting, compiling, numbering, executing, storing, ended };

  struct Stop {
    Level level = Level::durable;
    Instant deadline;
    std::function<void(bool)> done;
  };

  /// Wraps a callback so that it is dropped if the phase changes first.
  template <class Callback>
  auto in_this_phase(Callback callback) {
    return [this, stop = wish_.token(), callback = std::move(callback)](auto&&... arguments) {
      if (stop.stop_requested()) return;
      const InHand in_hand(context_.host, id_);
      callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  Errand errand() const {
    return {record().user, wish_.token(), phase_ != Phase::executing && !record().takes_turns()};
  }

  void enter(Phase phase);
  void count_time();
  void fetch_detail();
  void fetch_graph();
  void end_fetch();
  Report attempt_report() const;
  void stumble(const Problem& problem, std::string_view doing);
  void use_plan(const PlanPtr& plan);
  void release_workers(bool returning = false);
  void wait_again();
  void note_failure(const Setback& setback);
  void draw_conclusions();
  void finish_stop();
  void store_outcome(RunState state, std::string error);
  void if_store_works(std::function<void()> action);
  void acknowledge_log();
  void await_claims(Setback if_given_up);
  void adopt(const PlanPtr& plan);

  Context& context_;
  const RunId id_;
  Phase phase_;
  Wish wish_;  ///< For whatever this phase has asked for.
  Instant counted_until_;

  std::shared_ptr<DetailKeeper> detail_;
  std::shared_ptr<CheckpointKeeper> checkpoints_;  ///< Set with `detail_`.
  std::optional<uint32_t> most_workers_;
  Source source_;  ///< Set with `most_workers_`.
  ForecastPtr forecast_;
  std::pair<std::shared_ptr<const partition::Target>, uint32_t> forecast_for_;
  bool forecasting_ = false;
  bool fetching_ = false;
  std::optional<Instant> not_before_;
  std::optional<Instant> lacks_room_since_;
  std::map<uint32_t, uint64_t> known_needs_;  ///< By width.
  std::string reason_;
  Instant workers_seen_;
  Instant executing_since_;

  std::vector<Worker*> workers_;
  std::unique_ptr<Attempt> attempt_;  ///< While numbering, executing or stopping.
  std::optional<Stop> stop_;
  std::unique_ptr<Adoption> adoption_;             ///< While adopting.
  std::optional<protocol::LogSaved> log_receipt_;  ///< For the workers, once the log that it speaks of is saved.
  std::vector<ChannelId> finishers_;  ///< Workers that keep their finished parts until the result is durable.

  Stint stint_;
  Corrections corrections_;
  Duration cost_of_moving_{};
  Instant stays_until_;
  std::optional<uint32_t> set_aside_after_;  ///< That attempt.
  bool needs_every_worker_ = false;
};

}  // namespace loomsplit::coordinator
