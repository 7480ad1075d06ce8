#pragma once

#include <atomic>
#include <set>

#include "base/file.h"
#include "coordinator/records.h"

namespace loomsplit::coordinator {

/// Records which run the scheduler has in hand, in memory that the supervisor keeps when the coordinator dies.
class BlackBox {
 public:
  static Descriptor make_memory();
  /// How many processes of this machine the kernel has ever killed for memory.
  static uint64_t kills_for_memory();

  explicit BlackBox(const Descriptor& memory);
  BlackBox(const BlackBox&) = delete;
  ~BlackBox();

  void hold(RunId run) {
    record_->in_hand.store(run, std::memory_order_relaxed);
    record_->is_stuck.store(false, std::memory_order_relaxed);
  }
  /// From another thread: the scheduler has long been at one piece of work.
  void note_stuck() { record_->is_stuck = true; }
  /// From the supervisor: the coordinator didn't die of itself.
  void note_killed() { record_->was_killed = true; }
  /// As a scheduler begins: counts the last one's death, and gives a run that the recent ones have now shown to be
  /// fatal.
  std::set<RunId> take_fatal_runs(uint64_t kills_for_memory = BlackBox::kills_for_memory());

 private:
  struct Record {
    std::atomic<RunId> in_hand;
    std::atomic<bool> is_stuck;
    std::atomic<bool> was_killed;
    uint64_t kills_for_memory;  ///< When the last scheduler began.
    std::array<RunId, 16> marks;
  };

  Record* record_;
};

}  // namespace loomsplit::coordinator
