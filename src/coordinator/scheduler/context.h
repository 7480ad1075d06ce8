// What the parts of one scheduler share.
#pragma once

#include "base/lru_cache.h"
#include "coordinator/policy.h"
#include "coordinator/scheduler/counted_chunks.h"
#include "coordinator/scheduler/draft_sweeper.h"
#include "coordinator/scheduler/fair_queue.h"
#include "coordinator/scheduler/fault_rate.h"
#include "coordinator/scheduler/holdings.h"
#include "coordinator/scheduler/lapses.h"
#include "coordinator/scheduler/pace.h"
#include "coordinator/scheduler/plan_cache.h"
#include "coordinator/scheduler/registry.h"
#include "coordinator/scheduler/roll_call.h"
#include "coordinator/scheduler/slots.h"
#include "coordinator/scheduler/suspects.h"

namespace loomsplit::coordinator {

class Run;

/// The longest that the host may leave between calls of `Scheduler::advance`.
constexpr Duration kTick = std::chrono::milliseconds(100);

/// Stands still while the scheduler does, so that its own pause isn't taken for the workers' silence.
class AwakeClock {
 public:
  explicit AwakeClock(Host& host) : host_(host), last_(host.now()), beaten_(last_ - protocol::kHeartbeatPeriod) {}

  Instant now() {
    const Instant real = host_.now();
    const Duration gap = real - std::exchange(last_, real);
    if (gap > 5 * kTick) asleep_ += gap - kTick;
    // Shorter pauses add up if no heartbeat gets out between them.
    if (gap > protocol::kSilenceTimeout - protocol::kHeartbeatPeriod ||
        real - beaten_ > protocol::kSilenceTimeout - kTick) {
      overslept_ = true;
      drowsy_until_ = real - asleep_ + 2 * protocol::kHeartbeatPeriod;
      beaten_ = real - protocol::kHeartbeatPeriod;
    }
    return real - asleep_;
  }

  /// Whether to send heartbeats now. Pauses count here, as they do for the workers that wait for one.
  bool beat() {
    if (last_ - beaten_ < protocol::kHeartbeatPeriod - kTick) return false;
    beaten_ = last_;
    return true;
  }

  /// Whether, since the last call, there was a pause long enough for workers to give up on the scheduler.
  bool overslept() { return std::exchange(overslept_, false); }
  /// Such a pause ended a moment ago, so that news from its time may still be coming in.
  bool has_just_woken() const { return last_ - asleep_ < drowsy_until_; }

 private:
  Host& host_;
  Instant last_;
  Instant beaten_;
  Duration asleep_{};
  bool overslept_ = false;
  Instant drowsy_until_;
};

/// Tells the host which run the scheduler works on. An exception leaves it so.
class InHand {
 public:
  InHand(Host& host, RunId run) : host_(host) { host_.hold(run); }
  InHand(const InHand&) = delete;
  ~InHand() {
    if (std::uncaught_exceptions() == 0) host_.hold(0);
  }

 private:
  Host& host_;
};

struct Context {
  Context(Host& world, const Policy& rules, Snapshot snapshot)
      : host(world),
        policy(rules),
        clock(world),
        registry(world, std::move(snapshot)),
        pool(rules, clock.now(), registry.cluster().workers_bytes),
        plans(world, rules.plan_cache_bytes) {}

  Instant now() { return clock.now(); }

  /// That strike a run on so many machines, if workers have been lost lately.
  std::optional<Duration> time_between_faults(int64_t machines) {
    const std::optional<Duration> in_cluster = faults.time_between(now());
    if (!in_cluster) return std::nullopt;
    return *in_cluster * std::max<int64_t>(machines, pool.machine_count()) / machines;
  }

  /// With every field set.
  UserLimits limits_of(const std::string& user) const {
    const auto& all = registry.cluster().limits;
    const UserLimits own = all.contains(user) ? all.at(user) : UserLimits{};
    return {own.share.value_or(1), own.max_queued.value_or(policy.max_queued_per_user),
            own.max_workers.value_or(std::numeric_limits<uint32_t>::max()),
            own.max_bytes.value_or(policy.max_bytes_per_user)};
  }

  /// How many more workers the user may have, once so many of theirs are given back.
  uint32_t allowance_of(const std::string& user, size_t given_back = 0) const {
    const uint32_t allowed = *limits_of(user).max_workers;
    return allowed - std::min<size_t>(allowed, slots.held(user) - given_back);
  }

  Host& host;
  Policy policy;
  AwakeClock clock;
  Registry registry;
  WorkerPool pool;
  RollCall roll_call{pool, host};
  DraftSweeper drafts{host, registry, pool};
  LapseWatch lapses;
  FaultRate faults;
  Suspects suspects;
  Slots slots{[this] { return now(); }};
  FairQueue queue{registry};
  PlanCache plans;
  /// By user and graph, as of the latest lap. Its size counts the chunks too.
  LruCache<std::pair<std::string, std::vector<store::ChunkRef>>, Corrections> experience{20'000};
  Holdings holdings;
  Counters counters;
  /// By user, as of the last pass over the store in this term, with the values that runs have saved since.
  std::map<std::string, uint64_t> stored_bytes = registry.usage();
  std::map<std::string, CountedChunks> counted_chunks;
  /// So many storage nodes are silent that some chunks can't be written.
  bool store_lacks_nodes = false;
  uint64_t storage_questions = 0;  ///< See `StorageWatch`.
  /// Null for one that is just a record.
  std::function<Run*(RunId)> find_run;
  /// Something has happened that may let a waiting run start.
  bool admission_due = true;
  /// Runs whose watchers may now have their answer, or which may have come to rest.
  std::set<RunId> touched;
};

}  // namespace loomsplit::coordinator
