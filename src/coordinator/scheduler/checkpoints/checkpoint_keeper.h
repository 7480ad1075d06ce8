#pragma once

#include "coordinator/scheduler/checkpoints/checkpoint_budget.h"
#include "coordinator/scheduler/checkpoints/copies.h"
#include "coordinator/scheduler/checkpoints/save_request.h"
#include "coordinator/scheduler/records/calls.h"
#include "coordinator/scheduler/records/detail_keeper.h"

namespace loomsplit::coordinator {

/// A checkpoint that an attempt resumes from.
struct Resumption {
  runtime::CheckpointName name;
  Shared<std::vector<protocol::SavedPieces>> parts;  ///< If it is read from the store.
  std::optional<QuickCheckpoint> quick;
  std::map<plan::Rank, protocol::HeldPieces> held;  ///< With no pieces: `quick` has them.
  Shared<runtime::Tally> inner;
};

/// What an attempt's workers are first told about checkpoints.
struct CheckpointOrders {
  std::vector<Resumption> resumes;
  std::optional<Duration> every;
  std::map<LoopId, Duration> intervals;
  std::map<LoopId, runtime::ExtraMarks> extra_marks;
};

/// Takes one run's checkpoints from their workers' memory to partners or the store, records them, and frees the old
/// ones. It outlasts attempts, as the copies do.
///
///     taken ─▶ spread to partners ─▶ recorded as quick ─▶ now and then: stored ─▶ recorded as durable
///        └───▶ stored, if that is cheap or there is no room ─▶ recorded as durable
///
/// checkpoint_keeper.cpp chooses what to do while an attempt runs, and checkpoint_securing.cpp when quick checkpoints
/// go to the store. checkpoint_transfers.cpp sees each transfer through.
class CheckpointKeeper : public std::enable_shared_from_this<CheckpointKeeper> {
 public:
  /// `is_parked` tells whether the run's state should be kept, though no attempt is about to use it.
  CheckpointKeeper(FleetContext& context, RunId run, std::shared_ptr<DetailKeeper> detail,
                   std::function<bool()> is_parked);

  /// Gives up what another build has left, if this one may mean something else by it. Only a plan can show that it
  /// doesn't, and then it all becomes this build's.
  void meet_build(const CompiledPlan* plan = nullptr);

  bool is_on() const { return interval_ > Duration::zero(); }
  bool has_transfers() const { return !transfers_.empty(); }
  /// Whether a quick checkpoint has pieces that no worker is known to hold.
  bool lacks_holders() const;
  WorkAtRisk work_at_risk(Duration age, const UnderWay& under_way) const;

  /// For the attempt's state to reach its partners, and then other workers.
  Duration time_to_carry() const;

  /// Forgets the quick checkpoints that lack a holder, and returns the seconds that only they skipped.
  double forget_lost();
  /// A worker couldn't read that quick checkpoint.
  void mark_unreachable(const runtime::CheckpointName& name) { unreachable_.insert(name); }
  /// For a restart. Holders that it can't reach may still reach the store, or else their checkpoints are given up.
  /// Returns whether that is settled.
  bool settle_unreachable(Instant since);
  /// The workers are the teams' heads, and outlive the attempt.
  CheckpointOrders begin_attempt(uint32_t number, PlanPtr plan, std::vector<Worker*> workers);
  void adopt_attempt(uint32_t number, PlanPtr plan, std::vector<Worker*> workers);
  void end_attempt();
  /// For a copy that was taken before the attempt was adopted, and whose checkpoint is yet to be settled.
  void mark_planned(plan::Rank rank, const runtime::CheckpointName& name);
  void unmark_planned(const runtime::CheckpointName& name);

  /// An attempt's last checkpoint stays where it is, until the attempt is paused or has ended.
  void add(CheckpointLedger::Gathered gathered, bool is_last);
  void hear(const Worker& sender, protocol::CopySpread spread);
  /// Loops may run side by side, and each needs its own durable checkpoints. `age` is the attempt's.
  void note_under_way(const UnderWay& under_way, Duration age);
  void note_iteration(Duration time) { attempt_->iteration = time; }
  void tick();

  /// Has every loop take a checkpoint as soon as it can.
  void want_checkpoints();
  /// Halts the attempt at its last checkpoint, and sends that on its way to this level. A large quick one is only put
  /// on record, unless a holder is leaving: until the next counts, a fault costs what it would have without the move.
  void pause(Level level);
  void end_pause();

  /// Whoever waits asks again and again, which hastens the work's way to safety.
  Saved ask(const SaveRequest& request);
  /// One holder has dropped the copy. If no other has it, its checkpoint is given up for that reason.
  void note_drop(const protocol::CopyId& id, std::string_view reason);
  /// Whether the run is parked, and has checkpoints to store, or may have once their holders are back.
  bool is_preserving() const;
  bool has_unstored() const;
  void give_up_unstored(std::string_view reason);
  bool is_storing() const { return failed_rounds_ == 0 && (has_transfers() || (needs_store() && !unstored().empty())); }
  /// The store should have a checkpoint, and has failed to take it from any holder.
  bool is_in_trouble() const { return failed_rounds_ > 0 && needs_store() && !unstored().empty(); }
  /// More work than `Policy::durable_within` lacks a durable checkpoint, and the store is to blame.
  bool outruns_store() const;
  /// `done` waits until the run's record is durable too. Only then can what it no longer names be released.
  void save(std::function<void(bool)> done);
  void abandon_transfers();
  size_t writers_to_store() const;
  /// The run has succeeded.
  void free_all();

  /// The interpreter is now known to come to those states.
  void clear_doubts(const std::function<bool(const runtime::CheckpointName&)>& is_certain);
  void forget_durable(const runtime::CheckpointName& name);
  /// At both levels, and on their way to either.
  void discard(const std::function<bool(const runtime::CheckpointName&)>& goes);
  /// No attempt starts meanwhile, or the record would have a durable checkpoint that its attempt doesn't start from.
  bool is_discarding() const { return unrecorded_discards_ > 0; }

  bool wants(const protocol::CopyId& id, const HeldCopy& copy) const;
  /// Whether the store has yet to take that copy's checkpoint, or a later one.
  bool depends_on(const protocol::CopyId& id) const;
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  /// So many of an attempt's checkpoints may touch fresh pages, which later ones reuse.
  static constexpr uint64_t kInFreshMemory = 2;

  /// When a loop's next checkpoint is due.
  struct Spacing {
    Instant from;
    Level level = Level::quick;  ///< For which the interval pays.
  };

  struct Current {
    uint32_t number = 0;
    PlanPtr plan;
    std::vector<Worker*> workers;
    uint64_t checkpoints = 0;             ///< That it has taken, but for spare ones.
    uint64_t most_on_a_machine = 0;       ///< Of one loop's state.
    std::map<LoopId, int64_t> ungrouped;  ///< See `ungrouped_loops`.
    std::map<LoopId, Spacing> spacings;
    Instant next_spacing;
    Instant next_wish;  ///< For a fresh checkpoint.
    std::optional<runtime::CheckpointName> last;
    std::optional<Instant> paused_at;
    /// The next attempt is to read the last checkpoint from where it was taken.
    enum class HandOver : uint8_t { none, being_recorded, ready } hand_over = HandOver::none;
    UnderWay under_way;  ///< It was last noted at this age.
    Duration age{};
    Duration longest_unstored{};
    Duration longest_storable{};                        ///< The same, of the loops that have a checkpoint to store.
    std::optional<Duration> iteration;                  ///< What one took lately, once any has ended.
    bool may_be_loading = true;                         ///< Some of its loops may still read their checkpoints.
    std::set<runtime::CheckpointName> to_mend, mended;  ///< Each is tried once.
    Instant no_partners_until;
    Instant replaying_until;  ///< Its workers may yet say that any of its copies is planned.
  };

  /// A checkpoint whose leader waits for it to be settled.
  struct Open {
    Instant taken;
    Duration cost{};
    bool tried_a_level = false;
  };

  struct Transfer {
    QuickCheckpoint checkpoint;
    Level level = Level::quick;
    std::optional<Open> open;
    std::map<plan::Rank, ChannelId> awaited;  ///< Once there are none, it is being recorded.
    std::set<std::pair<plan::Rank, ChannelId>> asked;
    std::map<plan::Rank, store::Blob> blobs;
    std::vector<plan::Rank> later;    ///< Each is asked for when another has been stored.
    std::set<plan::Rank> sent_twice;  ///< Also to a stand-in, until the first of the two answers.
    uint64_t bytes = 0;
    Duration cost{};
    Instant began;
    bool mends = false;  ///< It has only the pieces that a loss has left with one holder.
    double waves = 1;    ///< Of writers, each of which slows the whole run.
  };

  /// One try to store the latest quick checkpoints, or else those before them.
  struct Round {
    Instant began;
    std::set<runtime::CheckpointName> untried;
    std::set<runtime::CheckpointName> tried;
    bool is_awaited = false;
    bool found_no_room = false;
  };

  RunDetail& detail() const { return detail_->get(); }
  double executed() const { return context_.registry.at(run_).seconds.execute; }
  bool is_in_transfer(const protocol::CopyId& id) const;
  std::vector<QuickCheckpoint> latest_quick() const;
  std::vector<Resumption> choose_resumes();
  void begin_budget();
  void keep_spare(QuickCheckpoint checkpoint);
  void send_settled(LoopId loop, std::optional<Duration> interval);
  void estimate_costs(LoopId loop);
  Duration time_between_faults() const;
  std::optional<std::vector<Worker*>> partners_for(const runtime::CheckpointName& name,
                                                   const std::vector<Sender>& senders);
  std::vector<Sender> senders_of(LoopId loop) const;
  Level next_level(const runtime::CheckpointName& name);
  Duration space(const runtime::CheckpointName& name, Instant from);
  void review_spacings();
  void overtake_slow_writes();
  void spread(const QuickCheckpoint& checkpoint, Level level, const Open& open);
  void settle(const QuickCheckpoint& checkpoint, Level level, const Open& open);
  void send_pause(bool is_paused);
  bool is_paused_at(const QuickCheckpoint& quick) const;
  bool can_hand_over(const QuickCheckpoint& last);
  void hand_over();
  void drop_unwanted();

  bool is_settled(const QuickCheckpoint& quick) const;
  std::vector<QuickCheckpoint> unstored() const;
  Duration time_to_replace() const;
  Duration wait_for_replacement() const;
  bool needs_store() const;
  bool is_only_in_memory(const QuickCheckpoint& quick) const;
  void measure_unstored();
  Duration durable_age() const;
  void abandon_slow_partners();
  std::optional<Duration> overdue_at(Duration age) const;
  std::optional<Duration> overdue() const { return overdue_at(durable_age()); }
  void renew_durable();
  bool has_earned_promotion();
  /// Unless one is on its way, or the last wish is too recent.
  void wish_for_fresh_one(Duration until_next);
  Holding holding_of(const QuickCheckpoint& quick) const;
  Whereabouts whereabouts_for(Asker asker) const;
  bool is_another_runs_turn() const;
  void begin_round();
  void continue_round();
  void end_round();
  void tend();
  void restore_second_copies(const std::vector<QuickCheckpoint>& weak);
  void give_up(QuickCheckpoint& quick, std::string_view reason);
  bool is_being_stored(const runtime::CheckpointName& name) const;

  /// Returns false if the checkpoint lacks a holder, or partners.
  bool start(const QuickCheckpoint& checkpoint, Level level, std::optional<Open> open = {});
  /// Empty unless they are few enough to be cheaper than a fresh checkpoint, and no holder is leaving.
  std::map<plan::Rank, Sender> lone_holders(const QuickCheckpoint& checkpoint) const;
  void mend(const QuickCheckpoint& checkpoint);
  store::Claim add_transfer(Transfer transfer);
  void note_keepers(const Transfer& transfer);
  void send_to(Worker& keeper, store::Claim claim, plan::Rank rank, const Sender& sender);
  void ask(store::Claim claim, plan::Rank rank, Worker& sender, std::optional<protocol::ShelfPass> partner = {});
  /// Asks a holder that hasn't been asked, or else the transfer fails.
  void hand_on(store::Claim claim, plan::Rank rank);
  void end_transfer(const Transfer& transfer);
  Transfer take_out(store::Claim claim);
  void fail(store::Claim claim);
  /// Those that have only just begun or that mend, of checkpoints that this one supersedes.
  void call_off_transfers_before(const runtime::CheckpointName& newer);
  /// Those that are being recorded go on.
  void call_off(const std::function<bool(const Transfer&)>& goes);
  void record(store::Claim claim);
  void count(store::Claim claim, bool saved);
  bool is_on_record(const QuickCheckpoint& quick) const { return quick.counts && !unrecorded_.contains(quick.name); }
  bool would_crowd_out_recorded(const Transfer& unrecorded) const;
  void forget_superseded(const runtime::CheckpointName& newer, bool is_recorded);
  CheckpointNote note_of(const Transfer& transfer) const;
  void note(const Transfer& transfer, bool is_recorded);
  void keep_durable(std::vector<Checkpoint> checkpoints);

  FleetContext& context_;
  const RunId run_;
  const std::shared_ptr<DetailKeeper> detail_;
  const std::function<bool()> is_parked_;
  const Duration interval_;
  std::optional<CheckpointBudget> budget_;  ///< From the first attempt on.
  std::optional<Current> attempt_;
  std::map<store::Claim, Transfer> transfers_;
  std::vector<store::Claim> replaced_;  ///< Of checkpoints that the run's durable record may still name.
  uint64_t transfers_begun_ = 0;
  std::set<runtime::CheckpointName> unreachable_;
  std::set<runtime::CheckpointName> unrecorded_;             ///< Quick ones that count for this scheduler alone.
  std::vector<runtime::CheckpointName> unrecorded_durable_;  ///< While the detail lacks a durable one.
  uint64_t unrecorded_after_ = 0;                            ///< So many writes of the detail. The next records them.

  Instant was_sound_ = context_.now();  ///< No unstored checkpoint was weakened.
  Instant was_held_ = was_sound_;       ///< The run wasn't parked, or an unstored checkpoint had its holders.
  std::optional<Round> round_;
  uint32_t failed_rounds_ = 0;  ///< In a row.
  uint32_t unrecorded_discards_ = 0;
  Instant refused_at_;
  Instant stored_at_;
  Instant next_round_;
  Instant gives_way_until_;
};

}  // namespace loomsplit::coordinator
