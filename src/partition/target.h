#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace loomsplit::partition {

constexpr uint32_t kMaxWorkers = 256;

struct LinkCost {
  double latency_us = 0;  ///< One way.
  double message_us = 0;  ///< The processor time that one more message takes from a worker.
  double byte_ns = 1;     ///< The time that one more byte takes.

  bool operator==(const LinkCost&) const = default;
};

constexpr LinkCost kLoopbackTcp{.latency_us = 10, .message_us = 6, .byte_ns = 0.5};
constexpr LinkCost kSharedMemory{.latency_us = 1, .message_us = 0.3, .byte_ns = 0.2};

/// The workers that a plan is for. Nothing here affects a run's bits.
struct Target {
  /// For each rank, a number for its machine. Ranks of one machine should be neighbours.
  std::vector<uint32_t> machines{0};
  LinkCost within_machine = kSharedMemory;
  LinkCost between_machines{.latency_us = 100, .message_us = 10};
  /// For each worker. Windows shrink until the plan fits; `Memory::total` tells if even a window of 1 doesn't.
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();
  /// What a worker may spend in each loop on running tasks in any order, and on a window that isn't known to gain.
  uint64_t spare_bytes = uint64_t{4} << 20;
  /// Up to this size, gathering an output on one worker is quicker than each worker syncing a part to disk.
  uint64_t most_gathered_bytes = uint64_t{16} << 20;
  /// Divide the heaviest work among all the workers even where that seems slower, as the user asked for them.
  bool use_every_worker = true;

  bool operator==(const Target&) const = default;
};

}  // namespace loomsplit::partition
