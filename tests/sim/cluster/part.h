#pragma once

#include "protocol/save_queue.h"
#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"
#include "runtime/executor.h"
#include "sim/cluster/stage.h"

namespace loomsplit::sim::cluster {

constexpr int kSilentPeriods = protocol::kSilenceTimeout / protocol::kHeartbeatPeriod;

/// One worker's part of one attempt: a real executor, whose tasks take virtual time.
class Part : private runtime::Host, private runtime::Observer {
 public:
  struct Peer {
    Node* node = nullptr;  ///< Null if that process was replaced before this part began.
    int silent_periods = 0;
    bool said_goodbye = false;
  };

  Part(Stage& stage, Node& node, protocol::StartAttempt order, std::shared_ptr<const runtime::LinkedPlan> linked);

  void end() { over_ = true; }
  void checkpoint_settled(LoopId loop, Duration interval);
  void want_checkpoints();
  void failure_found(const plan::Moment& moment);
  /// If it is news, and the scheduler wants it.
  void send_frontier();
  void notice_closed_peers();
  /// Once in each heartbeat period.
  void count_silence();
  protocol::AttemptPulse pulse() const;
  const std::map<plan::Rank, Peer>& peers() const { return peers_; }

 private:
  void load();
  runtime::Resume read(const protocol::ResumePoint& point) const;
  void wake();
  void run();
  void take_effect();
  void finish();
  void store_saves();
  void give_up(protocol::AttemptFailed failure);
  bool running() const { return !over_ && !finished_; }
  /// Calls `work` with whether the store could be reached.
  void use_store(std::function<void(bool)> work);

  void send(runtime::Packets packets) override;
  Instant now() override { return stage_.world.now() + busy_; }
  void save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) override;
  void checkpoint_reached(const runtime::CheckpointName& name) override;
  void emit(NodeId node, const Path& path, ByteView data) override;
  void failed(const runtime::Fault& fault) override;
  void block_started(plan::FrameId frame, plan::TaskId task, const Path& path) override;
  void block_ended() override {}

  Stage& stage_;
  Node& node_;
  Job& job_;
  const protocol::StartAttempt order_;
  const std::shared_ptr<const runtime::LinkedPlan> linked_;
  const plan::WorkerPlan& plan_;
  std::map<plan::Rank, Peer> peers_;
  std::vector<Bytes> inputs_;
  std::unique_ptr<runtime::Executor> executor_;

  protocol::SaveQueue saves_;

  std::vector<Action> inbox_;    ///< For the executor, before its next task.
  std::vector<Action> effects_;  ///< Of the task under way, once its time has passed.
  Duration busy_{};
  const Instant began_ = stage_.world.now();
  Duration computed_{};  ///< Before the tasks under way, which began at `ran_`.
  Instant ran_;
  std::set<Path> charged_;
  std::map<runtime::CheckpointName, std::pair<Bytes, std::vector<runtime::SavedPiece>>> checkpoints_;
  std::optional<plan::Moment> failure_;
  plan::Moment frontier_, frontier_sent_;
  bool frontier_due_ = false;
  bool awake_ = true;
  bool finished_ = false;
  bool over_ = false;
};

}  // namespace loomsplit::sim::cluster
