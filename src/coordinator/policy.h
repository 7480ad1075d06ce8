// What an operator may set about scheduling. docs/operators/scheduling.md explains each.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace loomsplit::coordinator {

struct Policy {
  /// How many workers the cluster normally has, if known. A new scheduler starts no run on fewer workers than it asks
  /// for until that many have joined, or none has joined for two seconds.
  uint32_t expected_workers = 0;

  /// Runs that may share a worker, so that one computes while another waits for the network. 0 chooses by
  /// whether the workers are on several machines, and has runs wait for cores that others have claimed. Any other
  /// number admits them by slots alone, which is for comparing the two. See journal/admission.md.
  uint32_t runs_per_worker = 0;
  /// A user with nothing running may start a run of up to this many workers in an extra slot. 0 turns that off.
  uint32_t express_workers = 8;
  /// Forces teams of up to so many workers. It is off, since on one machine teams are often slower and the compiler
  /// chooses for each run. Set it to compare sizes, or to 1 to keep each process's memory its own. See
  /// journal/choosing-teams.md.
  uint32_t team = 0;

  /// Bounds on runs that haven't ended.
  uint32_t max_queued = 20'000;
  uint32_t max_queued_per_user = 2'000;

  /// A user whose runs and uploads keep more than this in the store can add no more.
  uint64_t max_bytes_per_user = uint64_t{256} << 30;

  /// Unless a run says. Costly checkpoints come less often.
  Duration checkpoint_every = std::chrono::seconds(2);
  /// The most work that a run leaves without a durable checkpoint, whatever that costs, if the store is quick enough.
  Duration durable_within = std::chrono::minutes(10);
  /// Workers that store their parts of one checkpoint at once. It is no setting, but follows from the store's size.
  uint32_t store_writers = UINT32_MAX;
  /// Whether a stopping coordinator, storage node or voter has runs take checkpoints first. It is no setting: a local
  /// cluster has stopped its workers for that.
  bool leavers_await_fresh_checkpoints = true;
  Duration time_limit = std::chrono::hours(24);
  /// A run fails once this many attempts have failed with no new checkpoint.
  uint32_t max_fruitless_attempts = 30;
  /// If it is set, each run's later values are dropped. That spares a store, but loses data, so it is only for clusters
  /// whose users want no more than a plot. See journal/long-logs.md.
  uint64_t max_logged_bytes = UINT64_MAX;
  /// Of one run's list of saved values, for entries that wait in the scheduler's memory for an earlier loop.
  uint64_t max_waiting_saves_bytes = uint64_t{256} << 20;

  /// An ended run, its outputs and its key are kept for this long.
  Duration retention = std::chrono::hours(7 * 24);
  /// With this many kept, users who have an equal share of it or more can't submit.
  uint32_t max_ended_runs = 200'000;

  uint64_t plan_cache_bytes = uint64_t{512} << 20;
  /// For all of a coordinator's compilers. 0 gives half of the machine's memory.
  uint64_t compiler_memory_bytes = 0;
  Duration compile_time_limit = std::chrono::minutes(10);  ///< For one plan.
};

}  // namespace loomsplit::coordinator
