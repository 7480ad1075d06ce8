#pragma once

#include <list>

#include "sim/cluster/part.h"
#include "worker/worker.h"

namespace loomsplit::sim::cluster {

/// One process of a worker: the real `worker::Worker`, with threads, a network and a store in virtual time.
///
/// node.cpp has its threads and connections, node_chores.cpp its background work, and node_watch.cpp what the
/// simulation notes of its messages.
class Node final : worker::Host {
 public:
  Node(Stage& stage, Party party, std::string machine, uint32_t place);
  ~Node() override;

  Party party() const { return party_; }
  uint64_t incarnation() const { return hello_.incarnation; }
  const std::string& machine() const { return hello_.machine; }
  bool alive() const { return alive_; }
  bool paused() const { return alive_ && pauses_ > 0; }
  const std::map<protocol::AttemptId, Part*>& parts() const { return parts_; }
  bool lends() { return worker_ && !worker_->loans().empty(); }
  uint64_t lent_bytes() const { return lent_bytes_; }
  bool may_leave() {
    return worker_->may_leave([] { return false; });
  }
  bool holds_copies() { return worker_ && worker_->holds_copies(); }

  void crash();
  void pause(Duration duration);
  /// It stops computing, and still sends heartbeats.
  void stall(Duration duration);
  /// Says again what it said in attempts that have ended.
  void repeat_old_messages();

  void receive(const Channel& channel, const protocol::ToWorker& message);
  void closed(const Channel& channel);

  // For its calls and parts.
  void say(const std::shared_ptr<Call>& call, protocol::ToScheduler message);
  void closed(int coordinator_id);
  /// Hands the peer's part of the attempt to `arrive`, once it has one, unless the attempt has ended there.
  void send(Node& peer, protocol::AttemptId attempt, std::function<void(Part&)> arrive);
  void forget(protocol::AttemptId attempt);
  /// Waits out pauses. Does nothing after a crash.
  void after(Duration delay, Action action);
  /// Waits out stalls too.
  void after_computing(Duration delay, Action action);

 private:
  Instant now() override { return stage_.world.now(); }
  std::shared_ptr<worker::Channel> call(size_t coordinator) override;
  std::span<cores::Contact> contacts() override { return stage_.contacts.at(machine()); }
  void tick_soon() override { tick_at(now()); }
  std::shared_ptr<worker::AttemptHost> open(const protocol::StartAttempt& order,
                                            transport::FailureHandler failed) override;
  /// The answer is lost, as it may be anywhere.
  void time_routes(const protocol::TimeRoutes& /*order*/, std::function<void(std::vector<double>)> /*done*/) override {}
  void call_roll(const protocol::CallRoll& order, std::function<void(protocol::RollCalled)> done) override;
  std::shared_ptr<worker::CheckpointCopy> allocate(uint64_t bytes) override;
  std::shared_ptr<void> lend_memory(uint64_t bytes) override;
  void in_turn(worker::Job job) override { orders_.push_back(std::move(job)); }
  void in_background(worker::Chore chore, worker::Job job) override;
  void on_compute_thread(worker::Job job) override;
  void compute(std::shared_ptr<worker::Attempt> attempt) override;
  void wake() override;
  worker::WorkerHealth check_health() override;
  Duration measure_round_trip(size_t /*coordinator*/) override { return {}; }
  std::shared_ptr<const runtime::LinkedPlan> load_plan(const protocol::StartAttempt& order) override;
  worker::LoadedInputs load_inputs(const plan::WorkerPlan& plan, const protocol::StartAttempt& order,
                                   const std::atomic<bool>& abandoned, const worker::Job& has_room) override;
  runtime::Resume load_checkpoint(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                                  const std::atomic<bool>& abandoned) override;
  std::vector<store::Blob> put(protocol::AttemptId attempt, std::span<const ByteView> values,
                               const std::atomic<bool>& abandoned) override;
  store::Blob put_checkpoint(ByteView pieces, store::Claim claim, const std::function<void()>& before_chunk) override;
  Duration call_shelf(const protocol::ShelfPass& shelf, const net::BulkRequest& request,
                      const net::StillWanted& check) override;

  void tick_at(Instant due);
  void carry_out_orders();
  void shut_down();
  void take(protocol::AttemptId attempt, std::function<void(Part&)> arrive);
  bool reaches_store() const;
  void need_store() const;
  Duration cost_of(const protocol::SpreadCopy& order) const;
  void watch_loans(const plan::WorkerPlan& plan, const protocol::StartAttempt& order);
  void watch_order(Call& call, const protocol::ToWorker& message);
  void watch_message(const Call& call, protocol::ToScheduler& message);

  Stage& stage_;
  const Party party_;
  const protocol::Hello hello_;
  bool alive_ = true;
  int pauses_ = 0;
  int stalls_ = 0;

  std::list<Action> pending_;  ///< Here and not in the world's queue, since they may own attempts.
  std::deque<worker::Job> orders_;
  std::deque<worker::Job> posted_;
  Instant next_tick_ = Instant::max();
  worker::Vitals::Sample vitals_;
  worker::Watchdog watchdog_;

  std::array<std::shared_ptr<Call>, kCoordinatorCount> calls_;
  std::shared_ptr<Call> scheduler_;            ///< Where its last heartbeat went.
  const protocol::ToWorker* order_ = nullptr;  ///< The one that it is carrying out.
  Call* orderer_ = nullptr;
  std::vector<protocol::ToScheduler> said_;
  std::map<std::pair<store::Claim, protocol::CopyId>, protocol::SpreadCopy> spreads_;
  bool writing_ = false;  ///< To a partner.

  std::map<store::Digest, std::shared_ptr<const runtime::LinkedPlan>> plans_;
  std::deque<Bytes> inputs_;
  uint64_t lent_bytes_ = 0;
  worker::InputCache memory_{hello_.memory_bytes};
  std::vector<std::shared_ptr<Part>> all_parts_;
  std::map<protocol::AttemptId, Part*> parts_;
  std::set<protocol::AttemptId> ended_;
  std::map<protocol::AttemptId, std::vector<std::function<void(Part&)>>> early_;
  std::map<Node*, std::shared_ptr<Wire>> wires_;
  std::optional<worker::Worker> worker_;
};

}  // namespace loomsplit::sim::cluster
