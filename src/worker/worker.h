#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "worker/attempt.h"
#include "worker/scheduler_link.h"
#include "worker/storage_trials.h"

namespace loomsplit::worker {

/// All that a worker decides: whom it obeys, which attempts it has, and what it says of them. It has no I/O, clock or
/// thread of its own. Thread-safe.
class Worker {
 public:
  using Attempts = std::map<protocol::AttemptId, std::shared_ptr<Attempt>>;

  Worker(Host& host, protocol::Hello hello, size_t coordinators, const Limits& limits = {});

  /// Finds the scheduler, and sends heartbeats. Returns when it is next due. One thread at a time.
  Instant tick();
  void receive(size_t coordinator, protocol::ToWorker message) { link_.receive(coordinator, std::move(message)); }
  void hear(size_t coordinator) { link_.hear(coordinator); }
  void closed(size_t coordinator, const Error& why) { link_.closed(coordinator, why); }
  void serve_shelf(net::BulkCall& call) { shelf_.serve(call); }

  /// For one that has been told to stop: ask again, from one thread, until it is true. Its copies and attempts wait
  /// `kLeaversPatience` for a lost scheduler, unless coordinators have stopped in order, and `is_deserted` says that
  /// too few are left.
  bool may_leave(const std::function<bool()>& is_deserted);

  void end_all();
  Attempts attempts();
  /// Whether it has an attempt of this run, or expects one at any moment, and has none of another.
  bool serves_only(uint64_t run);
  std::vector<protocol::AttemptClaim> loans();
  bool holds_copies() { return !shelf_.is_empty(); }

 private:
  using Scheduler = std::shared_ptr<Channel>;

  struct Loan {
    protocol::AttemptClaim claim;
    std::shared_ptr<void> memory;
  };

  struct LeftLuggage {
    uint64_t run = 0;
    Instant until;
    Attempt::Luggage luggage;
  };

  /// The scheduler doesn't count its memory, so it all goes before any is used for something else.
  std::vector<LeftLuggage> take_luggage();
  void queue_order(protocol::ToWorker order, const Scheduler& scheduler);
  void obey(protocol::StartAttempt& order, const Scheduler& scheduler);
  void obey(const protocol::Lend& order, const Scheduler& scheduler);
  void obey(const protocol::KillHead& order, const Scheduler& scheduler);
  void obey(const protocol::LeaveRoom& order, const Scheduler& scheduler);
  void obey(const protocol::Welcome& welcome, const Scheduler& scheduler);
  void obey(const protocol::Adopt& order, const Scheduler& scheduler);
  void obey(const protocol::EndAttempt& order, const Scheduler& scheduler);
  void obey(const protocol::LogHeard& order, const Scheduler& scheduler);
  void obey(const protocol::LogSaved& order, const Scheduler& scheduler);
  void obey(const protocol::CheckpointSettled& order, const Scheduler& scheduler);
  void obey(const protocol::CheckpointsWanted& order, const Scheduler& scheduler);
  void obey(const protocol::CheckpointsSpaced& order, const Scheduler& scheduler);
  void obey(const protocol::PauseAttempt& order, const Scheduler& scheduler);
  void obey(const protocol::FailureFound& order, const Scheduler& scheduler);
  void obey(const protocol::SpreadCopy& order, const Scheduler& scheduler);
  void obey(const protocol::DropCopy& order, const Scheduler& /*scheduler*/) { shelf_.drop(order.copy); }
  void obey(const protocol::TimeRoutes& order, const Scheduler& scheduler);
  void obey(const protocol::CallRoll& order, const Scheduler& scheduler);
  void obey(const protocol::TryStorage& order, const Scheduler& scheduler) { trials_.answer(order, scheduler); }
  void obey(const protocol::LeaveAnswer& answer, const Scheduler& /*scheduler*/) { is_needed_ = answer.is_needed; }
  static void obey(const protocol::LinkProbe& order, const Scheduler& scheduler);
  static void obey(const protocol::NameTaken& /*order*/, const Scheduler& /*scheduler*/) {}
  static void obey(const protocol::SchedulerHeartbeat& /*order*/, const Scheduler& /*scheduler*/) {}

  std::shared_ptr<Attempt> find(const protocol::AttemptId& id);
  /// In any berth.
  std::vector<std::shared_ptr<Attempt>> parts_of(const protocol::AttemptId& id);
  void end(const protocol::AttemptId& id);
  void end_attempts();
  void detach_all();
  std::vector<protocol::AttemptClaim> claims();
  protocol::WorkerHeartbeat heartbeat();

  Host& host_;
  const Limits limits_;
  Shelf shelf_;
  StorageTrials trials_{host_};
  std::mutex mutex_;  ///< Never held while waiting for the mesh, which a stuck compute thread may have locked.
  Attempts attempts_;
  std::map<protocol::AttemptId, Loan> loans_;
  std::vector<LeftLuggage> left_luggage_;  ///< The caches keep only what fits in half the memory.
  std::shared_ptr<void> room_left_;        ///< Only orders touch it.
  std::atomic<bool> is_needed_ = true;
  std::optional<Instant> told_to_stop_at_;
  SchedulerLink link_;
};

}  // namespace loomsplit::worker
