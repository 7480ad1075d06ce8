// Back-pressure. An attempt stops computing for two reasons. Neither is a wait for a task, so neither can deadlock. It
// still takes in its packets, for which the window leaves room, and its peers wait for it as for a slow worker.
// - 4 MiB wait behind the saved piece that it is storing. That ends when the store takes the piece, or fails it and
//   with it the attempt.
// - Logged values wait to be sent, and with those that aren't durable they fill the backlog. That ends when the
//   scheduler has heard them. It answers each batch whether or not the log can take it yet, though runs with over 4 MiB
//   unsaved take turns (`LogTurns`). With no scheduler for 30 s, the attempt is dropped.
//
// Waiting for values to be durable could deadlock, since the log may need an earlier loop of this very worker. So what
// has been sent never stops an attempt by itself, and beyond twice the backlog the oldest is dropped.
//
// A turn ends after 100 us of estimated work, and copying a value counts as work. So a worker holds twice the backlog
// and one more value, which its plan includes. A value that is larger than the whole log is never copied. Under 1 MiB
// is on its way to the scheduler, in pieces of 256 KiB, so an attempt can't fill the channel or hold up heartbeats for
// long. The scheduler counts a value's whole size at its first piece, and so holds no more than the log's limit.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "cores/local_rank.h"
#include "protocol/save_queue.h"
#include "runtime/profiler.h"
#include "worker/attempt_line.h"
#include "worker/effort_meter.h"
#include "worker/log_thinner.h"
#include "worker/shelf.h"
#include "worker/slowdown_meter.h"
#include "worker/timeline.h"

namespace loomsplit::worker {

/// This worker's part of one attempt: an executor, joined to its peers, the store and the scheduler.
///
/// It is loaded on a background thread, runs on the compute thread, and goes back to the background to store its
/// outputs. No member but the constructor throws: whatever goes wrong fails the attempt.
class Attempt final : public std::enable_shared_from_this<Attempt>, runtime::Host, transport::Receiver {
 public:
  /// What a later attempt with the same plan needn't load again.
  struct Luggage {
    store::Digest plan_key{};
    uint32_t team = 1;
    std::shared_ptr<const runtime::LinkedPlan> plan;
    std::shared_ptr<InputCache::Lease> inputs;
  };

  /// Starts to connect to the peers.
  Attempt(worker::Host& host, Shelf& shelf, const Limits& limits, const protocol::StartAttempt& order,
          std::shared_ptr<Channel> scheduler);
  ~Attempt() override;

  // Any thread.

  /// Blocks. Returns false if it failed, or had to ask for its plan, in which case call it again with the answer.
  bool load(const protocol::StartAttempt& order, Luggage earlier);
  Luggage luggage() const;
  /// Whatever it is computing stops at once.
  void end();
  protocol::AttemptPulse pulse() const;
  /// Once, so that a status shows the end of a stall before the next heartbeat does.
  void tell_if_iterating_again();
  /// A transfer may hold it for longer than the attempt lasts.
  const std::shared_ptr<SlowdownMeter>& slowdown() const { return slowdown_; }
  AttemptLine& line() { return line_; }

  // The compute thread, once it is loaded.

  void start();
  const std::atomic<bool>& is_over() const { return over_; }
  /// False once it has finished, failed or ended.
  bool running() const { return !over_.load(std::memory_order_relaxed) && !finished_; }
  bool ready() const {
    return (ready_.load(std::memory_order_relaxed) || (long_block_ && long_block_->done())) && !throttled() &&
           running();
  }
  bool in_long_block() const { return long_block_ != nullptr; }
  /// It waits for the scheduler to take its logged values, or for the store to take its saved ones or its state.
  bool throttled() const { return paused_.load(std::memory_order_relaxed) || line_.is_behind() || saves_.is_full(); }
  void run(Duration budget);
  const protocol::AttemptId& id() const { return id_; }
  uint64_t run_id() const { return id_.run; }
  cores::LocalRank local_rank() const { return local_rank_; }
  uint32_t team() const { return team_; }
  uint64_t memory_bytes() const { return memory_bytes_; }
  bool spans_machines() const { return attempt_host_->spans_machines(); }
  EffortMeter& effort() { return effort_; }
  /// This one may come while it is still loading.
  void set_paused(bool paused);
  void space_checkpoints(LoopId loop, Duration interval);
  void checkpoint_settled(LoopId loop, std::optional<Duration> interval);
  /// This one may come while it is still loading.
  void want_checkpoints();
  /// This one may come while it is still loading, or once it has finished.
  void failure_found(const plan::Moment& moment);
  /// Publishes its counts and sends its logged values. Returns how soon to call it again.
  Duration report();

 private:
  struct Checkpoint {
    std::shared_ptr<CheckpointCopy> copy;
    uint64_t bytes = 0;
    std::vector<runtime::SavedPiece> pieces;
    Duration pause{};
  };

  void send(runtime::Packets packets) override;
  /// It leaves out pauses, as do the attempt's age and the spans of its checkpoints.
  Instant now() override { return began_ + age(); }
  Duration age() const {
    return (paused_.load(std::memory_order_relaxed) ? paused_at_ : host_.now()) - began_ - paused_for_;
  }
  void save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) override;
  void checkpoint_reached(const runtime::CheckpointName& name) override;
  void want_resume(const runtime::CheckpointName& name) override;
  void emit(NodeId node, const Path& path, ByteView data) override;
  void failed(const runtime::Fault& fault) override;
  void receive(transport::Rank from, ByteView packet) noexcept override;

  /// Fails the attempt if `work` throws. An `Error` is reported as `failure`.
  template <class Work>
  bool guarded(const protocol::AttemptFailed& failure, const Work& work) noexcept;
  void fail_attempt(protocol::AttemptFailed failure) noexcept;

  /// Blocks. If it fails, so does the attempt.
  runtime::Resume load_resume(const protocol::ResumePoint& point);
  void set_ready(bool ready) { ready_.store(ready, std::memory_order_relaxed); }
  void log(protocol::LoggedValue value);
  void flush_log();
  void send_frontier();
  void begin_long_block();
  void restart_map_stall(bool is_in_one);
  void finish();
  void store_outputs_after_saves();
  void store_outputs();
  void store_saves();

  worker::Host& host_;
  Shelf& shelf_;
  const protocol::AttemptId id_;
  const cores::LocalRank local_rank_;
  const store::Digest plan_key_;
  const uint32_t team_;
  const bool logs_;
  const size_t resumes_loaded_first_;
  const size_t log_piece_bytes_;
  const uint64_t max_logged_bytes_;
  AttemptLine line_;

  const std::set<NodeId> saving_nodes_;
  const files::WorkerFiles destinations_;
  protocol::SaveQueue saves_{id_, [this](protocol::ToScheduler message) { line_.tell(std::move(message)); }};

  std::atomic<bool> over_ = false;
  std::atomic<bool> paused_ = false;
  std::atomic<bool> loading_ = false;
  std::atomic<bool> resuming_ = false;
  std::atomic<bool> storing_outputs_ = false;
  std::atomic<bool> outputs_wait_ = false;
  std::atomic<bool> ready_ = false;
  std::atomic<bool> long_block_moves_ = false;
  std::atomic<bool> owes_pulse_ = false;
  kernels::Cutoff cutoff_;
  mutable std::mutex stats_mutex_;
  runtime::Stats stats_;
  mutable std::optional<runtime::Profile> untold_profile_;
  std::weak_ptr<InputCache::Lease> lease_;  ///< Set under that mutex, and after `plan_`.
  EffortMeter effort_;
  const std::shared_ptr<SlowdownMeter> slowdown_ = std::make_shared<SlowdownMeter>();

  std::shared_ptr<const runtime::LinkedPlan> plan_;
  LoadedInputs inputs_;
  std::map<runtime::CheckpointName, protocol::ResumePoint> later_resumes_;
  std::unique_ptr<Timeline> timeline_;
  std::optional<runtime::Profiler> profiler_;
  Instant profile_due_;
  protocol::Effort final_effort_;
  std::unique_ptr<runtime::Executor> executor_;
  uint64_t memory_bytes_ = 0;  ///< The most that the executor has held.
  std::unique_ptr<LongBlock> long_block_;
  bool started_ = false;
  bool finished_ = false;
  bool has_iterated_ = false;
  bool wants_checkpoints_ = false;
  std::map<runtime::CheckpointName, Checkpoint> checkpoints_;
  std::vector<protocol::LoggedValue> log_;
  LogThinner thinner_;
  size_t log_bytes_ = 0;
  std::optional<plan::Moment> failure_;  ///< The earliest that is known, here or elsewhere.
  plan::Moment frontier_;                ///< The last that was sent.
  const Instant began_ = host_.now();
  Instant paused_at_;  ///< This and the next three change under `stats_mutex_`.
  Duration paused_for_{};
  std::optional<Instant> map_stalled_since_;  ///< See `AttemptPulse::map_stall`.
  Duration longest_map_stall_{};
  Instant frontier_due_;

  std::shared_ptr<AttemptHost> attempt_host_;  ///< Last, since it calls into the rest.
};

}  // namespace loomsplit::worker
