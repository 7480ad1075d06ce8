#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "worker/copy.h"

namespace loomsplit::worker {

/// Gives the memory of a dropped copy to the next of its size. On a virtual machine, touching fresh pages and giving
/// them back slowed a run as much as sending them did (journal/checkpoint-costs.md). Thread-safe.
///
/// The scheduler doesn't know of spares. So they go before more memory is taken, whether for a copy or an attempt.
/// It must outlive its copies.
class SpareCopies {
 public:
  explicit SpareCopies(InputCache& cache) : cache_(cache) {}

  std::shared_ptr<CheckpointCopy> allocate(uint64_t bytes);
  /// Frees them all. Copies that are dropped later are kept only if `keeping`.
  void clear(bool keeping);

 private:
  void take_back(CheckpointCopy* copy) noexcept;

  InputCache& cache_;
  std::mutex mutex_;
  bool keeping_ = false;
  std::multimap<uint64_t, std::unique_ptr<CheckpointCopy>> spares_;  ///< By capacity.
};

}  // namespace loomsplit::worker
