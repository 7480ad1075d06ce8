#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/time.h"

namespace loomsplit::cores {

/// When a worker was last in touch with the scheduler of some epoch. See `worker::SchedulerLink`.
struct Contact {
  std::atomic<uint64_t> epoch;
  std::atomic<Instant> at;
};

/// Who has memory, or waits for it. See `worker::ReadingBudget`.
struct Ledger {
  struct Booking {
    std::atomic<Instant> until;
    std::atomic<uint64_t> ticket, bytes;
  };

  std::atomic<uint64_t> tickets;
  std::atomic<Instant> short_until;
  Booking bookings[4096];
};

/// Memory that all workers of a machine share, in which each says what core it is on and whether it has work. Two
/// pollers on one core then switch when the other has something to do, instead of all the time.
/// What it says of cores is a hint: a wrong or stale entry costs microseconds.
class Scoreboard {
 public:
  static constexpr int kAnyCore = -1;

  static Descriptor make_memory();

  /// `place` is this worker's index on the machine.
  Scoreboard(const Descriptor& memory, uint32_t place);

  /// Any thread. Call it after the bytes are in the ring, and a fence.
  void note_work_for(uint32_t place) const;

  /// These two are by place. See `worker::InputCache` for the second.
  std::span<Contact> contacts() const;
  std::span<std::atomic<uint64_t>> bytes_in_use() const;
  Ledger& ledger_of_reads() const;

  // The compute thread.

  /// Look for input after this, not before.
  void note_idle() const;
  void note_busy() const { note_work_for(place_); }
  void note_core(int core);
  bool shares_core() const { return !mates_.empty(); }
  /// Whether another worker on this core has work.
  bool core_is_wanted();

  /// A worker that has to leave its core asks the others to leave theirs, since a bound one makes way only for its
  /// mates.
  void unbind_until(Instant until) const;
  Instant unbound_until() const;

  /// This worker's team would keep so many threads busy.
  void note_team(uint32_t threads, Instant until) const;
  uint32_t threads_in_teams(Instant now) const;
  /// Makes a core its team's own, unless another has it. The core of a team whose wish had lapsed by `lapsed_by`
  /// counts as free. Cores are numbered among those of the machine.
  bool lease(uint32_t core, Instant lapsed_by) const;
  bool has_lease(uint32_t core) const;
  void end_lease(uint32_t core) const;

 private:
  struct Memory;
  struct Unmap {
    void operator()(Memory* memory) const;
  };

  std::unique_ptr<Memory, Unmap> memory_;
  uint32_t place_;
  int core_ = kAnyCore;
  uint64_t moves_seen_ = 0;
  std::vector<const std::atomic<bool>*> mates_;
};

}  // namespace loomsplit::cores
