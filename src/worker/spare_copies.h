#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "worker/copy.h"

namespace loomsplit::worker {

/// Gives the memory of a dropped copy to the next of its size. On a virtual machine, touching fresh pages and giving
/// them back slowed a run as much as sending them did (journal/checkpoint-costs.md). Thread-safe.
///
/// The scheduler doesn't know of spares. So they go before more memory is taken, whether for a copy or an attempt.
/// A restart with the same plan and team takes no more than its last attempt did, so it inherits them. It must outlive
/// its copies.
class SpareCopies {
 public:
  struct Heir {
    uint64_t run = 0;
    store::Digest plan_key{};
    uint32_t team = 1;  ///< Spares may lie in its lenders' memory.

    bool operator==(const Heir&) const = default;
  };

  explicit SpareCopies(InputCache& cache) : cache_(cache) {}

  std::shared_ptr<CheckpointCopy> allocate(uint64_t bytes);
  /// Frees them all. Copies that are dropped later are kept only if `keeping`.
  void clear(bool keeping);
  /// An attempt loads. Frees them all, unless the last to load was the same `heir`. One that shares the worker is none.
  void pass_to(const std::optional<Heir>& heir);
  std::optional<Heir> heir();
  /// Whether they are a team's, and so count against the machine and not this worker.
  bool are_a_teams();
  /// Whether there are some, and the machine lacks the memory for them.
  bool are_in_the_way();

 private:
  void take_back(CheckpointCopy* copy) noexcept;

  InputCache& cache_;
  std::mutex mutex_;
  bool keeping_ = false;
  std::optional<Heir> heir_;
  std::multimap<uint64_t, std::unique_ptr<CheckpointCopy>> spares_;  ///< By capacity.
};

}  // namespace loomsplit::worker
