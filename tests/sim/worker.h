#pragma once

#include <memory>

#include "runtime/executor.h"
#include "sim/heap.h"
#include "sim/seeded_team.h"
#include "sim/world.h"

namespace loomsplit::sim {

/// Where a simulated worker's doings go.
class Surroundings {
 public:
  virtual ~Surroundings() = default;
  virtual void send(plan::Rank from, plan::Rank to, ByteView packet) = 0;
  virtual void save_piece(plan::Rank rank, const runtime::CheckpointName& name, const StatePart& part,
                          ByteView data) = 0;
  virtual void checkpoint_reached(plan::Rank rank, const runtime::CheckpointName& name) = 0;
  virtual void emit(NodeId node, const Path& path, ByteView data) = 0;
  virtual void block_started(plan::Rank rank, plan::FrameId frame, plan::TaskId task, const Path& path) = 0;
  virtual void stayed(int64_t rounds) = 0;
  virtual void stole_tiles() = 0;
  virtual void failed(const runtime::Fault& fault) = 0;
  virtual void passed(plan::Rank rank, plan::Moment frontier) = 0;
};

/// A real executor in virtual time, with a speed, a clock and a heap account of its own.
/// Events that it has queued do nothing once it is destroyed, which is how it crashes.
class Worker : public std::enable_shared_from_this<Worker>, private runtime::Host, private runtime::Observer {
 public:
  /// The plan goes through its encoding first. `watched` says whether blocks are reported. A `sluggish` worker does
  /// little while a packet travels.
  Worker(World& world, Surroundings& surroundings, const plan::WorkerPlan& plan, runtime::Start start, bool watched,
         bool sluggish);

  /// Has it run soon.
  void wake();
  void receive(plan::Rank from, ByteView packet);
  void checkpoint_settled(LoopId loop);
  void failure_found(const plan::Moment& moment);

  bool finished() const { return finished_; }
  runtime::Executor& executor() const { return *executor_; }
  int64_t peak_heap() const { return heap_.peak; }

 private:
  void run();
  void compute_long_block();
  void finish_long_block();
  bool listens() const { return !finished_ || keeps_listening_; }

  void send(runtime::Packets packets) override;
  Instant now() override { return world_.now() + clock_offset_; }
  void save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) override;
  void checkpoint_reached(const runtime::CheckpointName& name) override;
  void emit(NodeId node, const Path& path, ByteView data) override;
  void failed(const runtime::Fault& fault) override;
  void block_started(plan::FrameId frame, plan::TaskId task, const Path& path) override;
  void block_ended() override {}
  void stay_started(plan::FrameId frame, plan::TaskId body, const Path& path) override;
  void stay_ended(int64_t rounds) override;

  World& world_;
  Surroundings& surroundings_;
  plan::Rank rank_;
  Duration slowness_;
  Duration budget_;
  Duration clock_offset_;
  bool keeps_listening_;  ///< It is still handed packets once it has finished.
  bool awake_ = false;
  bool finished_ = false;
  bool in_long_block_ = false;
  const plan::WorkerPlan* plan_ = nullptr;
  std::shared_ptr<SeededTeam> team_;
  std::vector<Path> stays_;  ///< Where each that is under way began. Others may run beside a long leap.
  kernels::Cutoff cutoff_;
  HeapAccount heap_;
  std::unique_ptr<runtime::Executor> executor_;
};

}  // namespace loomsplit::sim
