// The memory in which a machine's workers unpack users' files. No plan counts it, and errands have none.
#pragma once

#include "cores/scoreboard.h"
#include "files/machine.h"

namespace loomsplit::worker {

/// Reads take turns, in the order of asking, for a fixed allowance and whatever the workers don't use. Small ones have
/// a reserve besides, so that they don't wait for large ones. Thread-safe, and nobody ever holds a lock.
class ReadingBudget {
 public:
  static constexpr uint64_t kBytesAMachine = 256 << 20, kBytesAWorker = 80 << 20, kReserveAWorker = 48 << 20;

  struct Times {
    /// For a booking that isn't renewed. Its worker may be dead or paused, or its storage may hang.
    Duration lapse = std::chrono::seconds(5);
    /// For runs to give back memory that a read lacks.
    Duration patience = std::chrono::seconds(10);
  };

  ReadingBudget(const cores::Scoreboard& machine, uint32_t workers, uint64_t memory_bytes, Times times);

  /// See `files::Machine::take_memory`. The grant must not outlive the scoreboard.
  std::unique_ptr<files::MemoryGrant> take(uint64_t bytes, const files::Check& meanwhile) const;
  /// Whether a read waits for memory that the workers use, if only for their caches.
  bool is_short() const { return Clock::now() < ledger_.short_until.load(); }

 private:
  class Grant;

  uint64_t in_use() const;

  cores::Ledger& ledger_;
  const std::span<std::atomic<uint64_t>> in_use_;
  const uint64_t reserve_, most_;
  const Times times_;
};

}  // namespace loomsplit::worker
