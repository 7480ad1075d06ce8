// Gathers what an attempt needs before it can run: its plan, its ranges of the inputs, and its checkpoints.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/lru_cache.h"
#include "protocol/to_worker.h"
#include "runtime/executor.h"
#include "store/client.h"

namespace loomsplit::worker {

/// For one attempt's reads or writes, which mostly wait.
constexpr size_t kStoreCallsAtOnce = 8;

/// A stretch of one input that covers one or more of a plan's ranges.
struct Extent {
  uint32_t array = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  std::vector<size_t> ranges;  ///< Their indices.
};

/// Joins ranges that overlap or nearly touch, so that each extent costs one read.
std::vector<Extent> merge_ranges(std::span<const plan::ArrayRange> ranges);

struct Inputs {
  std::vector<ByteView> views;  ///< For each of `WorkerPlan::inputs`.
  std::vector<std::shared_ptr<const char[]>> buffers;
};

/// Blocking and thread-safe.
class Loader {
 public:
  /// The cache of inputs takes a small part of the worker's `memory_bytes`.
  Loader(store::Client& store, uint64_t memory_bytes);

  /// Null if the order has no plan, and the cache hasn't either.
  std::shared_ptr<const runtime::LinkedPlan> plan(const protocol::StartAttempt& order);

  Inputs inputs(const plan::WorkerPlan& plan, std::span<const store::Blob> arrays);

  runtime::Resume resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point);

 private:
  /// By content, so that it holds across runs: the chunks that an extent touches, its offset in them, and its length.
  using ExtentKey = std::tuple<std::vector<store::ChunkRef>, uint64_t, uint64_t>;

  store::Client& store_;
  LruCache<store::Digest, runtime::LinkedPlan> plans_;
  LruCache<ExtentKey, char[]> extents_;
};

}  // namespace loomsplit::worker
