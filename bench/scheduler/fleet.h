// The real scheduler with scripted workers, in virtual time. There is no socket, but messages are coded.
#pragma once

#include <ctime>

#include "coordinator/scheduler/scheduler.h"

namespace loomsplit::coordinator {

/// What the scripted world takes time for. By default that is only the store.
struct Costs {
  uint64_t state_bytes = sizeof(double);  ///< Of a run.
  std::vector<double> links;              ///< Each machine's bytes a second, repeated as needed.
  double stretch = 1;                     ///< Of a copy to a partner, over its bytes' time on the slower link.
  double pause_ns = 0;                    ///< For each byte that a machine copies.
  double quick_share = 0;                 ///< Of the pace, lost while any copy is on its way to a partner.
  double store_share = 0;                 ///< Or to the store.
  uint32_t storage_nodes = 3;
  double node_link = 0;
  Duration start{};  ///< Of an attempt, beside reading its checkpoint.
  Duration compile{};
  Duration step = std::chrono::milliseconds(10);  ///< Of the clock.
};

class Fleet final : Host {
 public:
  /// Seconds of all runs with checkpoints, since each first computed.
  struct Account {
    double all = 0, useful = 0, quick = 0, durable = 0, stalled = 0;
    int64_t checkpoints = 0, attempts = 0;

    double redone() const { return all - useful - quick - durable - stalled; }
  };

  Fleet(uint32_t machines, uint32_t each, uint32_t team, Costs costs = {});

  void join();
  /// One with checkpoints never ends, and any other ends at its workers' next heartbeats.
  void submit(uint32_t workers, std::optional<double> checkpoint_every);
  void await_starts();
  void pass(Duration time, const std::function<void()>& each_step = {});
  /// Prints the scheduler's processor time.
  void measure(std::string_view what, const std::function<void()>& scene);

  /// The machine at that share of the first run's ranks loses power, and comes back empty.
  void lose_machine(double place, Duration away);
  /// The scheduler dies, and the next hears from all workers after `gap`.
  void elect(Duration gap);
  const Account& account() const { return account_; }

 private:
  struct Scripted {
    ChannelId channel = 0;
    uint64_t incarnation = 0;
    bool is_up = true, may_rest = false;
    std::map<protocol::AttemptId, protocol::AttemptClaim> parts, loans;
    std::map<protocol::CopyId, uint64_t> copies;
  };

  /// An attempt, whose ranks are all in step.
  struct Progress {
    PlanPtr plan;
    std::map<plan::Rank, size_t> heads;
    Instant began, loaded, saved_at;
    std::optional<Duration> interval;
    std::optional<runtime::CheckpointName> open;
    double work = 0;  ///< Seconds at the full pace, with earlier attempts'.
    Duration owed_pause{};
    bool is_wanted = false, is_paused = false, is_broken = false;
  };

  struct Story {
    uint32_t workers = 0;
    double best = 0;
    Instant spreads_until, stores_until;
  };

  size_t machine_of(size_t worker) const { return worker / each_; }
  double link_of(size_t worker) const;
  Duration time_to_store(uint64_t bytes, size_t worker) const;
  uint64_t bytes_of_a_rank(const CompiledPlan& plan) const { return plan.ranks[0].state_bytes.at(0); }
  Duration pause_of(const CompiledPlan& plan) const;
  void after(Duration delay, std::function<void()> action) { timers_.emplace(now_ + delay, std::move(action)); }

  void start_scheduler();
  void join_machine(size_t machine);
  void step();
  void settle();
  void say(size_t index, const protocol::ToScheduler& message);
  void beat(size_t index);
  void compute(const protocol::AttemptId& id, Progress& progress);
  void tell_part(const protocol::AttemptId& id, const Progress& progress, plan::Rank rank);
  Progress* find(const protocol::AttemptId& id);

  void obey(size_t /*index*/, const auto& /*order*/) {}
  void obey(size_t index, const protocol::Welcome& order);
  void obey(size_t index, const protocol::SchedulerHeartbeat& order);
  void obey(size_t index, const protocol::StartAttempt& order);
  void obey(size_t index, const protocol::Lend& order);
  void obey(size_t index, const protocol::Adopt& order);
  void obey(size_t index, const protocol::EndAttempt& order);
  void obey(size_t index, const protocol::PauseAttempt& order);
  void obey(size_t index, const protocol::CheckpointSettled& order);
  void obey(size_t index, const protocol::CheckpointsSpaced& order);
  void obey(size_t index, const protocol::CheckpointsWanted& order);
  void obey(size_t index, const protocol::SpreadCopy& order);
  void obey(size_t index, const protocol::DropCopy& order);
  void obey(size_t index, const protocol::LinkProbe& order);
  void obey(size_t index, const protocol::CallRoll& order);

  Instant now() override { return now_; }
  double date() override { return to_seconds(now_.time_since_epoch()); }
  void send(ChannelId channel, protocol::ToWorker message) override;
  void disconnect(ChannelId channel) override;
  void commit(Changes changes, std::function<void()> done) override;
  void save(std::function<Bytes()> encode, Done<store::Blob> done) override;
  void load_detail(Document document, Done<RunDetail> done) override;
  void survey(store::Blob graph, Requester requester, Done<SurveyPtr> done) override;
  void compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) override;

  const uint32_t each_, team_;
  const Costs costs_;
  const int64_t steps_a_beat_ = protocol::kHeartbeatPeriod / costs_.step;
  const CompiledPlan model_;
  std::vector<Scripted> workers_;
  std::vector<size_t> by_channel_{0};
  std::map<store::Digest, PlanPtr> plans_;  ///< By their ranks' key.
  std::map<protocol::AttemptId, Progress> attempts_;
  std::map<RunId, Story> stories_;
  Account account_;

  ClusterRecord cluster_;
  std::map<RunId, RunRecord> records_;
  std::map<store::Digest, Bytes> blobs_;

  std::vector<std::function<void()>> events_;
  std::multimap<Instant, std::function<void()>> timers_;
  std::vector<std::pair<ChannelId, Bytes>> orders_;
  Instant now_ = Instant() + std::chrono::hours(1);
  int64_t steps_ = 0, messages_ = 0, submitted_ = 0, started_ = 0;
  uint64_t epoch_ = 0;
  std::clock_t spent_ = 0;
  std::optional<Scheduler> scheduler_;
};

}  // namespace loomsplit::coordinator
