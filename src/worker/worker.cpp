// A worker's threads, besides the transport's and the channels':
//
//   compute      runs executors, and moves their packets
//   long block   one for each attempt that is in a long block
//   link         finds the scheduler, sends heartbeats, and watches the compute thread
//   orders       starts and ends attempts, in the scheduler's order
//   background   loads and stores
#include "worker/worker.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>

#include "base/parallel.h"
#include "transport/ring.h"
#include "worker/compute_loop.h"
#include "worker/scheduler_link.h"
#include "worker/speed.h"

namespace loomsplit::worker {
namespace {

using Scheduler = std::shared_ptr<net::Channel>;

constexpr Duration kExpiryPeriod = std::chrono::minutes(1);
static_assert(2 * sizeof(transport::Ring) <= plan::kBytesANearPeer);

uint64_t new_incarnation() {
  uint64_t incarnation = 0;
  net::random_bytes(sizeof incarnation).copy(reinterpret_cast<char*>(&incarnation), sizeof incarnation);
  return incarnation | 1;
}

class Worker {
 public:
  Worker(const Options& options, const partition::MachineSpeed& speed)
      : board_(options.board, options.index),
        mesh_({incarnation_, options.credentials, options.listen, options.shared_memory, protocol::kSilenceTimeout,
               &board_}),
        // A run's workers all read at the same moment.
        store_(options.storage_nodes, options.credentials, {.max_awaited_bytes = 2 * store::kMaxChunkBytes}),
        inputs_(options.memory_bytes),
        shelf_({options.listen.host, options.shelf_port}, options.credentials, store_, inputs_),
        loader_(store_, inputs_, shelf_),
        compute_(mesh_, board_, vitals_, background_, options.count),
        context_{options.machine, mesh_, store_, loader_, shelf_, background_, [this] { compute_.interrupt(); }},
        link_(options.coordinators, options.credentials,
              {options.id, incarnation_, options.machine, getpid(), mesh_.address(), options.memory_bytes,
               options.shared_memory, options.index, speed, protocol::this_build(), shelf_.address()},
              {.on_order = std::bind_front(&Worker::queue_order, this),
               .on_lost = [this] { orders_.submit([this] { detach_all(); }); },
               .on_orphaned = [this] { orders_.submit([this] { end_all(); }); },
               .claims = [this] { return claims(); },
               .heartbeat = [this] { return heartbeat(); }}) {}

  void run(const std::stop_token& stop) {
    compute_.run(stop);
    end_all();
  }

 private:
  void queue_order(protocol::ToWorker order, const Scheduler& scheduler) {
    orders_.submit([this, order = std::move(order), scheduler]() mutable {
      try {
        std::visit([&](auto& message) { obey(message, scheduler); }, order);
      } catch (const std::exception& error) {
        spdlog::error("can't do as the scheduler says: {}", error.what());
        scheduler->close();  // Both sides then start afresh.
      }
    });
  }

  void obey(protocol::StartAttempt& order, const Scheduler& scheduler) {
    std::shared_ptr<Attempt> attempt = find(order.attempt);
    if (!attempt) {
      attempt = std::make_shared<Attempt>(context_, order, scheduler);
      const std::lock_guard lock(mutex_);
      attempts_.emplace(order.attempt, attempt);
    }
    attempt->line().hear(order);
    background_.submit([this, attempt, order = std::move(order)] {
      if (attempt->load(order)) compute_.adopt(attempt);
    });
  }

  void obey(const protocol::Welcome& welcome, const Scheduler& scheduler) {
    shelf_.report_to(scheduler);
    for (const auto& [id, attempt] : attempts()) {
      if (std::ranges::count(welcome.kept, id) == 0) end(id);
    }
  }

  void obey(const protocol::Adopt& order, const Scheduler& scheduler) {
    if (const auto attempt = find(order.attempt)) return attempt->line().hand_to(scheduler);
    scheduler->send(protocol::encode(protocol::AttemptFailed{order.attempt, protocol::FailureKind::not_adoptable}));
  }

  void obey(const protocol::EndAttempt& order, const Scheduler& scheduler) {
    if (const auto attempt = find(order.attempt)) {
      attempt->line().redirect(scheduler);
      return end(order.attempt);
    }
    scheduler->send(protocol::encode(protocol::AttemptGone{order.attempt}));
  }

  void obey(const protocol::LogSaved& order, const Scheduler& /*scheduler*/) {
    if (const auto attempt = find(order.attempt)) attempt->line().hear(order);
  }

  void obey(const protocol::CheckpointSettled& order, const Scheduler& /*scheduler*/) {
    auto attempt = find(order.attempt);
    if (!attempt) return;
    attempt->line().hear(order);
    compute_.checkpoint_settled(std::move(attempt), order.loop, order.interval);
  }

  void obey(const protocol::CheckpointsWanted& order, const Scheduler& /*scheduler*/) {
    if (auto attempt = find(order.attempt)) compute_.want_checkpoints(std::move(attempt));
  }

  void obey(const protocol::SpreadCopy& order, const Scheduler& scheduler) {
    background_.submit([this, order, scheduler] {
      compute_.waiter().begin_own_work();
      const protocol::CopySpread result = shelf_.spread(order);
      compute_.waiter().end_own_work();
      scheduler->send(protocol::encode(result));
    });
  }

  void obey(const protocol::DropCopy& order, const Scheduler& /*scheduler*/) { shelf_.drop(order.copy); }

  void obey(const protocol::FailureFound& order, const Scheduler& /*scheduler*/) {
    if (auto attempt = find(order.attempt)) compute_.failure_found(std::move(attempt), order.moment);
  }

  void obey(const protocol::LinkProbe& /*order*/, const Scheduler& scheduler) {
    scheduler->send(protocol::encode(protocol::ProbeHeard{}));
  }

  void obey(const protocol::SchedulerHeartbeat& /*order*/, const Scheduler& /*scheduler*/) {}

  std::shared_ptr<Attempt> find(const protocol::AttemptId& id) {
    const std::lock_guard lock(mutex_);
    const auto found = attempts_.find(id);
    return found != attempts_.end() ? found->second : nullptr;
  }

  void end(const protocol::AttemptId& id) {
    const std::shared_ptr<Attempt> attempt = find(id);
    if (!attempt) return;
    attempt->end();
    compute_.interrupt();
    const std::lock_guard lock(mutex_);
    attempts_.erase(id);
    ended_.push_back(attempt);
  }

  std::map<protocol::AttemptId, std::shared_ptr<Attempt>> attempts() {
    const std::lock_guard lock(mutex_);
    return attempts_;
  }

  void end_all() {
    for (const auto& [id, attempt] : attempts()) end(id);
  }

  void detach_all() {
    for (const auto& [id, attempt] : attempts()) attempt->line().redirect(nullptr);
  }

  std::vector<protocol::AttemptClaim> claims() {
    std::vector<protocol::AttemptClaim> claims;
    const std::lock_guard lock(mutex_);
    for (const auto& [id, attempt] : attempts_) claims.push_back(attempt->line().claim());
    return claims;
  }

  protocol::WorkerHeartbeat heartbeat() {
    const Watchdog::Verdict verdict = watchdog_.judge(vitals_.sample());
    if (verdict == Watchdog::Verdict::hopeless) {
      spdlog::critical("the compute thread is stuck, so this worker is exiting");
      std::_Exit(EXIT_FAILURE);
    }
    protocol::WorkerHeartbeat heartbeat{.stuck = verdict == Watchdog::Verdict::stuck,
                                        .round_trip_us = to_seconds(mesh_.link_times().round_trip) * 1e6,
                                        .message_us = to_seconds(mesh_.link_times().message) * 1e6};
    const std::lock_guard lock(mutex_);
    for (const auto& [id, attempt] : attempts_) {
      // A long kernel holds up every attempt here, not only its own.
      heartbeat.attempts.emplace_back(attempt->pulse()).working |= verdict == Watchdog::Verdict::in_long_kernel;
    }
    return_memory();
    expire_inputs();
    return heartbeat;
  }

  /// Once an attempt is gone, and again a heartbeat later, when the links have freed their buffers too.
  void return_memory() {
    const bool freed = std::erase_if(ended_, [](const auto& attempt) { return attempt.expired(); }) > 0;
    if (std::exchange(just_freed_, freed) || freed) background_.submit([] { malloc_trim(0); });
  }

  void expire_inputs() {
    if (Clock::now() < next_expiry_) return;
    next_expiry_ = Clock::now() + kExpiryPeriod;
    background_.submit([this] {
      if (inputs_.expire(Clock::now())) malloc_trim(0);
    });
  }

  const uint64_t incarnation_ = new_incarnation();
  transport::Board board_;
  transport::Mesh mesh_;
  store::Client store_;
  InputCache inputs_;
  Shelf shelf_;
  Loader loader_;
  Vitals vitals_;
  Watchdog watchdog_;
  ComputeLoop compute_;

  std::mutex mutex_;  ///< Never held while waiting for the mesh, which a stuck compute thread may have locked.
  std::map<protocol::AttemptId, std::shared_ptr<Attempt>> attempts_;
  std::vector<std::weak_ptr<Attempt>> ended_;
  bool just_freed_ = false;
  Instant next_expiry_ = Clock::now() + kExpiryPeriod;

  Background background_;
  const Attempt::Context context_;
  net::ThreadPool orders_{1};
  SchedulerLink link_;
};

}  // namespace

void run(const Options& options, std::stop_token stop) {
  mallopt(M_ARENA_MAX, 1);  // `malloc_trim` leaves the free tops of any further arenas alone.
  const partition::MachineSpeed unmeasured{.cores = processor_count()};
  Worker(options, options.index == 0 ? measure_speed(options.count) : unmeasured).run(stop);
}

}  // namespace loomsplit::worker
