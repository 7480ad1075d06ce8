#pragma once

#include "coordinator/scheduler/calls.h"
#include "coordinator/scheduler/checkpoint_budget.h"
#include "coordinator/scheduler/copies.h"
#include "coordinator/scheduler/detail_keeper.h"
#include "coordinator/scheduler/exposure.h"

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
/// checkpoint_keeper.cpp chooses what to do while an attempt runs, and checkpoint_securing.cpp when copies are in
/// danger.
/// checkpoint_transfers.cpp sees each transfer through.
class CheckpointKeeper : public std::enable_shared_from_this<CheckpointKeeper> {
 public:
  CheckpointKeeper(Context& context, RunId run, std::shared_ptr<DetailKeeper> detail);

  bool is_on() const { return interval_ > Duration::zero(); }
  /// Between the tries of `preserve` too, unless the run has ended for good: its detail then changes no more.
  bool at_rest() const { return transfers_.empty() && (!securing_ || context_.registry.at(run_).may_execute()); }
  /// Whether a quick checkpoint has pieces that no worker is known to hold.
  bool lacks_holders() const;
  /// The quick checkpoints with a piece that fewer than two workers hold, beside those that are drained.
  Weakened weakened() const;

  /// For the attempt's state to reach its partners, and then other workers.
  Duration time_to_carry() const;

  /// Forgets the quick checkpoints that lack a holder, and returns the seconds that only they skipped.
  double forget_lost();
  /// A worker couldn't read that quick checkpoint. Its holders may still reach the store, as may those that sit out for
  /// a cut, so `evacuate` comes before it is forgotten.
  void mark_unreachable(const runtime::CheckpointName& name);
  bool has_unreachable() const;
  /// Call it before `begin_attempt`. As `forget_lost`, for all that it couldn't read.
  double forget_unreachable();
  /// The workers outlive the attempt.
  CheckpointOrders begin_attempt(uint32_t number, PlanPtr plan, std::vector<Worker*> workers);
  void adopt_attempt(uint32_t number, PlanPtr plan, std::vector<Worker*> workers);
  void end_attempt();
  /// For a copy that was taken before the attempt was adopted, and whose checkpoint is yet to be settled.
  void mark_planned(plan::Rank rank, const runtime::CheckpointName& name);
  void unmark_planned(const runtime::CheckpointName& name);

  /// An attempt's last checkpoint stays where it is, until `secure`.
  void add(CheckpointLedger::Gathered gathered, bool is_last);
  void hear(const Worker& sender, protocol::CopySpread spread);
  void tick();

  /// Has every loop take a checkpoint as soon as it can.
  void want_checkpoints();
  /// Between attempts: brings the latest checkpoints to that level, or a higher one. `done` is told whether they all
  /// count, perhaps at once. It is dropped if another attempt or `secure` comes first.
  void secure(Level level, std::function<void(bool)> done);
  /// For a run that won't start soon: brings them to the store, and tries again for as long as it may be resumed.
  void preserve();
  bool is_preserving() const { return securing_ && !securing_->done; }
  bool is_storing() const { return !is_in_trouble() && !transfers_.empty(); }
  /// It has tried each holder, and goes on trying.
  bool is_in_trouble() const { return securing_ && securing_->failed_rounds > 1; }
  /// Stores the quick checkpoints that aren't durable, with three tries each, and more during an outage of the whole
  /// store. Returns whether any is still on its way.
  bool evacuate();
  /// For a leaver that can wait: more tries, however many have failed. Returns whether the store still lacks any.
  bool insist();
  /// Once an evacuation is over: the copies that it didn't store keep their room, and are tried again, until the store
  /// has taken a checkpoint. Returns whether any of them was spare.
  bool hold_room();
  /// `done` waits until the run's record is durable too. Only then can what it no longer names be released.
  void save(std::function<void(bool)> done);
  void abandon_transfers();
  /// The run has succeeded.
  void free_all();

  /// The interpreter is now known to come to those states.
  void clear_doubts(const std::function<bool(const runtime::CheckpointName&)>& is_certain);
  void forget_durable(const runtime::CheckpointName& name);
  /// At both levels, and on their way to either.
  void discard(const std::function<bool(const runtime::CheckpointName&)>& goes);

  bool wants(const protocol::CopyId& id, const HeldCopy& copy) const;
  /// Whether the store has yet to take that copy's checkpoint, or a later one.
  bool depends_on(const protocol::CopyId& id) const;
  /// Of one that the detail covers: whether a durable record does too.
  bool is_on_record(const runtime::CheckpointName& name) const;
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  struct Current {
    uint32_t number = 0;
    PlanPtr plan;
    std::vector<Worker*> workers;
    uint64_t earlier_transfers = 0;
    uint64_t most_on_a_machine = 0;       ///< Of one loop's state.
    std::map<LoopId, int64_t> ungrouped;  ///< See `ungrouped_loops`.
    bool may_be_loading = true;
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
    std::map<plan::Rank, store::Blob> blobs;
    uint64_t bytes = 0;
    Duration cost{};
  };

  struct Securing {
    Level level = Level::quick;
    std::function<void(bool)> done;  ///< Not set by `preserve`.
    Instant began;
    std::set<runtime::CheckpointName> tried;  ///< In this round.
    uint32_t failed_rounds = 0;
    Instant next_round;
    bool has_work = false;
  };

  struct Hold {
    Instant next_try;
    uint32_t tries = 0;
  };

  RunDetail& detail() const { return detail_->get(); }
  double executed() const { return context_.registry.at(run_).seconds.execute; }
  bool is_unreachable(const QuickCheckpoint& quick) const;
  double forget_quick(const std::function<bool(const QuickCheckpoint&)>& goes);
  bool is_in_transfer(const protocol::CopyId& id) const;
  std::vector<QuickCheckpoint> latest_quick();
  std::vector<Resumption> choose_resumes();
  void begin_budget();
  void keep_spare(QuickCheckpoint checkpoint);
  void send_settled(LoopId loop, std::optional<Duration> interval);
  void estimate_costs(LoopId loop);
  std::optional<Duration> time_between_faults() const;
  Level next_level(const runtime::CheckpointName& name);
  void settle(const QuickCheckpoint& checkpoint, Level level, const Open& open);
  void promote_if_due();
  void carry_on();
  void end_round(bool all_count);
  void store_if_weakened();
  void look_for_outage();
  std::vector<QuickCheckpoint> irreplaceable() const;
  void start_storing(const std::vector<QuickCheckpoint>& due);
  void tend_hold();
  /// Settles which of the run's copies other runs must leave room for. Returns whether any of those was spare.
  bool review_room();
  void drop_unwanted();

  /// Returns false if the checkpoint lacks a holder, or partners.
  bool start(const QuickCheckpoint& checkpoint, Level level, std::optional<Open> open = {});
  Transfer take_out(store::Claim claim);
  void fail(store::Claim claim);
  /// Those that have only just begun, of checkpoints that this one supersedes.
  void call_off_transfers_before(const runtime::CheckpointName& newer);
  /// Those that are being recorded go on.
  void call_off(const std::function<bool(const Transfer&)>& goes);
  void record(store::Claim claim);
  void count(store::Claim claim, bool saved);
  CheckpointNote note_of(const Transfer& transfer) const;
  void note(const Transfer& transfer);
  void keep_durable(std::vector<Checkpoint> checkpoints);

  Context& context_;
  const RunId run_;
  const std::shared_ptr<DetailKeeper> detail_;
  const Duration interval_;
  std::optional<CheckpointBudget> budget_;  ///< From the first attempt on.
  std::optional<Current> attempt_;
  std::map<store::Claim, Transfer> transfers_;
  std::optional<Securing> securing_;
  std::optional<Hold> hold_;
  std::vector<store::Claim> replaced_;  ///< Of checkpoints that the run's durable record may still name.
  uint64_t transfers_begun_ = 0;
  std::set<runtime::CheckpointName> unreachable_;
  std::optional<Instant> store_weakened_at_;
  std::map<runtime::CheckpointName, int> evacuations_;
  Instant next_evacuation_;
  Instant next_insistence_;
  std::optional<Instant> outage_since_;
  std::map<std::string, uint32_t>
      failed_writes_;  ///< By worker and by machine, since the store last took a checkpoint.
};

}  // namespace loomsplit::coordinator
