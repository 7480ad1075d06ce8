#pragma once

#include "coordinator/scheduler/scheduler.h"
#include "sim/cluster/stage.h"

namespace loomsplit::sim::cluster {

/// A worker's connection to a scheduler.
struct Channel {
  Node* node = nullptr;
  Term* term = nullptr;
  coordinator::ChannelId id = 0;
  std::shared_ptr<Wire> up, down;
};

/// The real scheduler, from its election to its end. Making one fences off all earlier ones.
class Term : private coordinator::Host {
 public:
  /// Gets nothing if the term ends first. The call may then have taken effect or not.
  using Respond = std::function<void(std::optional<coordinator::Reply>)>;

  Term(Stage& stage, const coordinator::Policy& policy, int coordinator_id);

  Channel& accept(Node& node);
  void receive(const Channel& channel, protocol::ToScheduler message);
  void closed(const Channel& channel);
  void call(coordinator::Request request, Respond respond);

  void pause(Duration duration);
  /// Its next write to etcd will be applied in part or in full, and yet fail. That ends the term.
  void doom_next_commit(Action then) { after_doomed_commit_ = std::move(then); }
  /// A machine that dies closes no connections.
  void end(bool closes_connections);
  /// The number of its coordinator.
  int coordinator_id() const { return coordinator_id_; }
  bool alive() const { return alive_; }

 private:
  Instant now() override { return stage_.world.now(); }
  double date() override { return stage_.seconds() + clock_error_; }
  void send(coordinator::ChannelId channel, protocol::ToWorker message) override;
  void disconnect(coordinator::ChannelId channel) override;
  void commit(coordinator::Changes changes, Action done) override;
  void save(std::function<Bytes()> encode, coordinator::Done<store::Blob> done) override;
  void release(store::Claim claim) override;
  void load_detail(coordinator::Document document, coordinator::Done<coordinator::RunDetail> done) override;
  void survey(store::Blob graph, coordinator::Requester requester,
              coordinator::Done<coordinator::SurveyPtr> done) override;
  void compile(coordinator::Source source, partition::Target target, coordinator::Requester requester,
               coordinator::Done<coordinator::PlanPtr> done) override;
  void note(const std::string& event) override;

  /// Handles the event now or, if paused, on waking.
  void post(Action event);
  void tick();
  void apply(const coordinator::Changes& changes);
  template <class T>
  void use_store(std::function<T()> work, coordinator::Done<T> done);

  Stage& stage_;
  const int coordinator_id_;
  const uint64_t epoch_;
  const double clock_error_;
  bool alive_ = true;
  int pauses_ = 0;
  Action after_doomed_commit_;
  std::vector<Action> mailbox_;
  std::vector<std::unique_ptr<Channel>> channels_;  ///< By id, less one.
  std::set<coordinator::ChannelId> open_;
  std::map<uint64_t, Respond> callers_;
  uint64_t calls_ = 0;
  std::optional<coordinator::Scheduler> scheduler_;
};

}  // namespace loomsplit::sim::cluster
