#pragma once

#include "coordinator/scheduler/checkpoints/checkpoint_keeper.h"
#include "coordinator/scheduler/plans/effort.h"
#include "coordinator/scheduler/plans/pace.h"
#include "coordinator/scheduler/runs/context.h"
#include "coordinator/scheduler/runs/loop_watch.h"
#include "coordinator/scheduler/runs/save_order.h"

namespace loomsplit::coordinator {

/// An attempt in which nobody works and no count moves for this long is restarted.
constexpr Duration kWatchdogTimeout = std::chrono::seconds(10);

/// Why an attempt can't go on.
struct Setback {
  protocol::WorkerId worker;  ///< Empty if none is to blame.
  std::string cause;
  uint32_t strikes = 1;     ///< Towards `Policy::max_fruitless_attempts`.
  std::vector<RunId> runs;  ///< All that the worker had, if it failed as a whole.
  bool is_loss = false;     ///< Of the worker, or of contact with it.
};

/// Adds what earlier attempts did to a worker's counts.
void add_skipped(runtime::LoopStats& stats, const runtime::LoopTally& skipped);

/// One attempt, from when it gets its number: what its workers have said, and what follows from it.
class Attempt {
 public:
  /// `detail` and the workers outlive this.
  Attempt(Context& context, protocol::AttemptId id, PlanPtr plan, const std::vector<Team>& teams, RunDetail& detail,
          CheckpointOrders checkpoints);

  const protocol::AttemptId& id() const { return id_; }
  const CompiledPlan& plan() const { return *plan_; }
  const PlanPtr& shared_plan() const { return plan_; }

  /// Once the attempt's number is durable. No worker hears of it before, since another scheduler could use it again.
  void start();
  bool has_started() const { return started_; }
  /// In place of `start`, for an attempt that is under way.
  void adopt();
  bool was_adopted() const { return adopted_; }
  /// Some worker has yet to repeat all that it has said.
  bool has_unknown_chunks() const { return !replaying_.empty(); }
  void expect(const store::Blob& stored) { expected_chunks_.insert(stored.chunks.begin(), stored.chunks.end()); }
  void end_replay(plan::Rank rank) { replaying_.erase(rank); }
  /// That of an adopted attempt is unknown until a worker has told it.
  std::optional<Duration> age() const { return began_ ? std::optional(context_.now() - *began_) : std::nullopt; }
  /// Its age leaves that time out.
  void note_pause(Duration time) {
    if (began_) *began_ += time;
  }
  /// Whether it was told to resume from a quick checkpoint of that name. An adopted one doesn't know.
  bool resumes_from_memory(const runtime::CheckpointName& name) const;
  /// Its workers may have yet to fetch a quick checkpoint, and haven't had long to.
  bool may_read_copies() const;
  bool has_finished() const { return finished_ == members_.size(); }

  void send_start(plan::Rank rank, bool with_plan);
  /// A worker couldn't use the store, which may have lost a part of the plan.
  void doubt_plan() { context_.plans.doubt(plan_); }
  /// What the workers may forget once the log is durable as it is now, if there is anything new.
  std::optional<protocol::LogSaved> log_receipt();
  void send_log_receipt(protocol::LogSaved receipt);
  /// `returning` says that the run wants workers again.
  void send_end(bool returning);
  /// With the loans.
  std::vector<std::pair<ChannelId, protocol::AttemptId>> parts() const;

  void pulse(plan::Rank rank, const protocol::AttemptPulse& pulse);
  void add_part(plan::Rank rank, protocol::CheckpointPart part);
  void dismiss_checkpoint(const runtime::CheckpointName& name) { ledger_.dismiss(name); }
  bool has_dismissed(const runtime::CheckpointName& name) const { return ledger_.has_dismissed(name); }
  /// Gives the size of the logged and saved values that are new, for the quota.
  uint64_t add_logged(plan::Rank rank, protocol::Logged logged);
  const LogOrder& log() const { return log_; }
  /// Logged or saved values that had no room to wait are next, so they must be computed again.
  bool must_save_again() const { return log_.is_stuck() || saves_.whole().is_stuck(); }
  void add_fault(runtime::Fault fault);
  /// Whether an operation has failed before the interpreter would come to that state.
  bool follows_fault(const runtime::CheckpointName& name) const;
  /// Whether nothing before the state's instance can still fail.
  bool vouches_for(const runtime::CheckpointName& name) const;
  void complain(plan::Rank rank, plan::Rank peer, bool closed);
  /// Returns whether all have now finished.
  bool finish(plan::Rank rank, protocol::AttemptFinished finished);

  /// A whole checkpoint, once resuming from it could skip neither a failure nor a logged value that isn't stored.
  std::optional<CheckpointLedger::Gathered> take_checkpoint();
  /// The run's error, once no earlier operation can still fail. The log is then complete.
  std::optional<std::string> error() const;

  /// Weighs the complaints and the watchdog.
  std::optional<Setback> judge();

  /// The longest `AttemptPulse::map_stall` of its workers.
  Duration map_stall() const;
  /// See `LoopWatch::Loop::step`.
  Duration step_of(LoopId loop) const;
  /// As of the last pulses: those that have begun to iterate, and have yet to exit.
  UnderWay loops_under_way() const;
  /// To end a failure's cause: the loops and iterations that the worker had last told of, or else that another had.
  std::string whereabouts_of(const protocol::WorkerId& worker) const;
  /// Its counts include what it skips, once it has ended or made an iteration. Until then they show that it has not.
  Report report(bool is_final) const;
  Reading reading() const;
  /// Each worker's share of the whole attempt, where `report` gives its share of recent time.
  std::vector<float> computing_overall() const;
  /// Summed over the workers.
  double computed_seconds() const;
  /// Loading lasts until the last worker computes, and storing begins once the last has computed.
  Transfers transfers() const;
  size_t writers_to_store() const;
  /// Since a worker was last seen to have computed, as while all wait for a silent one.
  Duration idle_time() const { return last_computed_ ? context_.now() - *last_computed_ : Duration{}; }
  /// Once all have finished, puts the outputs and the timeline into the detail. Throws `internal`, and puts nothing,
  /// unless all participants of each loop agree on its trip counts and the outputs are whole.
  void collect_result();
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;
  const SaveOrder& saves() const { return saves_; }

 private:
  struct Member {
    Worker* worker = nullptr;  ///< The head of the team.
    Team team;
    protocol::AttemptId part;  ///< With its berth.
    uint32_t local_rank = 0;   ///< See `StartAttempt`.
    std::vector<protocol::LedLoop> loops;
    Shared<runtime::Stats> stats;
    LoopWatch watch;
    EffortHistory effort;
    protocol::Stages stages;
    std::optional<protocol::AttemptFinished> finished;
    plan::Moment frontier;
    bool logs = false;
    Instant last_pulse;
    Duration map_stall{};
  };
  struct Complaint {
    plan::Rank reporter = 0;
    plan::Rank accused = 0;
    bool closed = false;
  };

  protocol::Charter charter_of(plan::Rank rank, const Worker& worker) const;
  void update_stats(Member& member, runtime::Stats stats);
  void advance_frontier(Member& member, plan::Moment frontier);
  Setback weigh_complaints();
  NamedPath last_position_of(const Member& member) const;
  std::vector<Shared<runtime::Stats>> all_stats() const;
  void check_agreement() const;
  Outputs assemble_outputs() const;
  std::map<std::string, std::vector<files::Checksum>> assemble_checksums() const;

  Context& context_;
  protocol::AttemptId id_;
  PlanPtr plan_;
  RunDetail& detail_;
  std::vector<Member> members_;
  std::map<const Machine*, uint32_t> local_counts_;
  const Shared<CheckpointOrders> checkpoints_;
  CheckpointLedger ledger_;
  LogOrder log_;
  SaveOrder saves_;
  plan::Moment frontier_;                ///< The earliest of the members'.
  std::optional<runtime::Fault> fault_;  ///< The earliest so far.
  bool started_ = false;
  bool adopted_ = false;
  bool has_checkpoint_ = false;
  std::set<plan::Rank> replaying_;
  std::multiset<store::ChunkRef> expected_chunks_;  ///< See `ChunksStored`.
  size_t finished_ = 0;
  std::optional<Instant> began_;
  Instant last_work_;
  std::optional<Instant> last_computed_;
  std::vector<Complaint> complaints_;
  Instant verdict_at_ = Instant::max();
};

}  // namespace loomsplit::coordinator
