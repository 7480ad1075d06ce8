#pragma once

#include "sim/cluster/call.h"
#include "transport/silence.h"
#include "worker/attempt.h"

namespace loomsplit::sim::cluster {

/// What one worker's part of one attempt has of the world: its share of the compute thread, on which tasks take virtual
/// time, and its communicator, which keeps the timeouts of src/transport. It stands between the executor and the
/// attempt, to see what is done.
class Part final : public worker::AttemptHost, runtime::Host, runtime::Observer {
 public:
  struct Peer {
    Node* node = nullptr;  ///< Null if that process was replaced before this part began.
    protocol::AttemptId part;
    std::optional<transport::Silence> silence;
    bool said_goodbye = false;
  };

  Part(Stage& stage, Node& node, const protocol::StartAttempt& order, transport::FailureHandler failed);

  void compute(std::shared_ptr<worker::Attempt> attempt);
  void wake();
  /// Its process is gone.
  void let_go() { attempt_.reset(); }
  bool is_busy() const { return busy_ > 0s; }
  /// What a task says leaves once the task's time has passed, and nothing overtakes that.
  void say(const std::shared_ptr<Call>& call, protocol::ToScheduler message);

  void notice_closed_peers();
  /// Once in each heartbeat period.
  void count_silence();
  plan::Rank rank() const { return rank_; }
  const std::map<plan::Rank, Peer>& peers() const { return peers_; }

  std::shared_ptr<Call> line;  ///< To the scheduler that started or adopted it.
  int adoptions = 0;
  const bool resumed;

 private:
  void run();
  void report();
  void take_effect();
  void pass(plan::Rank from, plan::Rank peer, const Bytes& packet);
  void post(plan::Rank from, const Bytes& packet);
  void take(plan::Rank from, const Bytes& packet);
  void lose(plan::Rank peer, bool silent);
  transport::Silence::Signs signs_of(Party peer, int knocks);

  std::unique_ptr<runtime::Executor> make_executor(std::shared_ptr<const runtime::LinkedPlan> plan,
                                                   runtime::Start start, runtime::Host& attempt) override;
  std::unique_ptr<worker::LongBlock> compute_aside(worker::Job block) override;
  void start(transport::Receiver& receiver) override { receiver_ = &receiver; }
  void send(runtime::Packets packets) override;
  void finish() override;
  void close() override;
  bool receiving() const override;
  bool spans_machines() const override { return true; }

  Instant now() override { return stage_.world.now() + busy_; }
  void save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) override {
    watched_->save_piece(name, part, data);
  }
  void checkpoint_reached(const runtime::CheckpointName& name) override;
  void want_resume(const runtime::CheckpointName& name) override { watched_->want_resume(name); }
  void emit(NodeId node, const Path& path, ByteView data) override;
  void failed(const runtime::Fault& fault) override { watched_->failed(fault); }
  void block_started(plan::FrameId frame, plan::TaskId task, const Path& path) override;
  void block_ended() override {}

  Stage& stage_;
  Node& node_;
  Job& job_;
  const protocol::AttemptId id_;
  const plan::Rank rank_;
  transport::FailureHandler on_failure_;
  std::map<plan::Rank, Peer> peers_;
  std::shared_ptr<const runtime::LinkedPlan> plan_;
  std::shared_ptr<worker::Attempt> attempt_;  ///< While it is running.
  runtime::Host* watched_ = nullptr;
  transport::Receiver* receiver_ = nullptr;

  std::vector<std::pair<plan::Rank, Bytes>> inbox_;
  std::vector<Action> effects_;  ///< Of the task under way, once its time has passed.
  Duration busy_{};
  Duration heavy_time_{};  ///< Of the long block that is about to begin.
  std::set<Path> charged_;
  bool in_task_ = false;
  bool awake_ = false;
  bool closed_ = false;
};

}  // namespace loomsplit::sim::cluster
