// Gathers what an attempt needs before it can run: its plan, its ranges of the inputs, and its checkpoints.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "cores/affinity.h"
#include "cores/teams.h"
#include "files/gate.h"
#include "protocol/to_worker.h"
#include "runtime/executor.h"
#include "store/relay.h"
#include "worker/box_reader.h"
#include "worker/input_cache.h"

namespace loomsplit::worker {

/// A stretch of one input that covers one or more of a plan's ranges.
struct Extent {
  uint32_t array = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  std::vector<size_t> ranges;  ///< Their indices.
};

/// Joins ranges that overlap or nearly touch, so that each extent costs one read. A cutout has an extent to itself.
std::vector<Extent> merge_ranges(std::span<const plan::ArrayRange> ranges);

struct LoadedInputs {
  std::vector<ByteView> views;  ///< For each of `WorkerPlan::inputs`.
  std::shared_ptr<InputCache::Lease> lease;
};

/// Blocking and thread-safe.
class Loader {
 public:
  Loader(store::Client& store, InputCache& cache, const Descriptor& shared_chunks, files::Machine machine = {},
         store::Relay* relay = nullptr);

  /// Null if the order has no plan, and the cache hasn't either.
  std::shared_ptr<const runtime::LinkedPlan> plan(const protocol::StartAttempt& order);
  /// Those that its plans are linked with.
  cores::Teams& teams() { return teams_; }

  /// Also keeps the cache out of the plan's memory, for as long as the result lives. Throws soon after `abandoned` is
  /// set.
  LoadedInputs inputs(const plan::WorkerPlan& plan, const std::map<uint32_t, store::Excerpt>& arrays,
                      const std::atomic<bool>& abandoned, const files::WorkerFiles& files = {},
                      const std::function<void()>& has_room = {});

  /// From the point's `parts`.
  runtime::Resume resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                         const std::atomic<bool>& abandoned);

 private:
  store::Client& store_;
  store::Relay* const relay_;
  InputCache& cache_;
  cores::Teams teams_{cores::allowed_cores()};
  const files::Machine machine_;
  const std::shared_ptr<const Descriptor> shared_chunks_;  ///< Cached inputs may need it for longer.
};

}  // namespace loomsplit::worker
