#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "sim/checkpoints.h"
#include "sim/monitor.h"
#include "sim/worker.h"

namespace loomsplit::sim {

/// What a scheduler decides for an attempt.
struct Orders {
  std::shared_ptr<const plan::Plan> plan;
  std::vector<runtime::CheckpointName> resumes;
  std::optional<Duration> checkpoint_every;
  bool endless = false;  ///< A loop may spin for as long as any packet takes.
};

/// The workers of one attempt, and the network and storage between them. It moves only as the world steps, so
/// several attempts and a scheduler can share one world. To crash it, destroy it.
class Attempt : private Surroundings {
 public:
  Attempt(World& world, const Program& program, const Truth& truth, Orders orders, CheckpointStore& store,
          Coverage& coverage);

  /// All workers have finished, or all are past the earliest failure.
  bool over() const;

  /// What must hold at any moment.
  void check_so_far() const;
  /// What must hold once nothing is left to happen.
  void check_end() const;

 private:
  void send(plan::Rank from, plan::Rank to, ByteView packet) override;
  void carry(plan::Rank from, plan::Rank to, ByteView packet);
  void save_piece(plan::Rank rank, const runtime::CheckpointName& name, const StatePart& part, ByteView data) override;
  void checkpoint_reached(plan::Rank rank, const runtime::CheckpointName& name) override;
  void emit(NodeId node, const Path& path, ByteView data) override;
  void stayed(int64_t rounds) override { coverage_.note(Feature::resident, rounds > 1); }
  void stole_tiles() override { coverage_.note(Feature::stolen_tiles); }
  void block_started(plan::Rank rank, plan::FrameId frame, plan::TaskId task, const Path& path) override;
  void failed(const runtime::Fault& fault) override;
  void passed(plan::Rank rank, plan::Moment frontier) override;

  /// After a delay of this scale, unless the attempt has crashed by then.
  void later(Duration scale, std::function<void()> action);
  void settle(const runtime::CheckpointName& name);
  void commit(const runtime::CheckpointName& name);
  plan::Moment frontier() const { return std::ranges::min(frontiers_); }

  // verdict.cpp
  void check_memory() const;
  void check_fault() const;
  void check_next_log(const Logged& log);
  void check_outputs() const;
  void check_counts() const;

  World& world_;
  const Program& program_;
  const Orders orders_;
  const plan::Plan& plan_;
  const plan::ProgramOrder order_;
  const Truth truth_;  ///< Less what the resumes skip.
  CheckpointStore& store_;
  Coverage& coverage_;
  Monitor monitor_;
  CheckpointCollector collector_;
  const bool watched_;
  const double repeats_;  ///< The share of packets that arrive twice.
  const Duration save_time_;
  std::vector<Duration> link_delays_;
  std::deque<Bytes> inputs_;
  std::vector<std::shared_ptr<Worker>> workers_;
  std::vector<plan::Moment> frontiers_;
  std::map<plan::Moment, Logged> held_logs_;  ///< Those that some frontier has yet to pass.
  size_t logs_ = 0;                           ///< The others.
  std::optional<runtime::Fault> fault_;       ///< The earliest so far.
  std::shared_ptr<const bool> alive_ = std::make_shared<bool>();
};

}  // namespace loomsplit::sim
