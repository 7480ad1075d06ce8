#pragma once

#include <span>
#include <vector>

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// Memory in which copies of checkpoints must fit beside plans. A single worker's copy counts against its holder. A
/// team's is too large for that, so it counts against the holder's machine, along with all else there.
class Room {
 public:
  /// Where that worker would hold the copy of a team of that size.
  explicit Room(Worker& holder, uint32_t team = 1) : machine_(holder.machine), only_(team > 1 ? nullptr : &holder) {}
  /// Each worker's own, and then those of their machines that hold a team's copy.
  static std::vector<Room> around(std::span<Worker* const> workers);

  std::span<Worker* const> workers() const { return only_ != nullptr ? std::span(&only_, 1) : machine_->workers; }
  /// Whether it counts here, beyond what plans allow for.
  bool is_spare(const HeldCopy& copy) const { return !copy.planned && (only_ == nullptr || copy.team == 1); }
  uint64_t memory_bytes() const;
  uint64_t used_bytes() const;
  bool is_overfull() const { return used_bytes() > memory_bytes(); }
  /// Whether an attempt that has ended still holds some of it.
  bool is_being_freed() const;
  /// When it last had room for all its copies.
  Instant& had_room() const { return only_ != nullptr ? only_->had_room : machine_->had_room; }

  auto operator<=>(const Room&) const = default;

 private:
  Machine* machine_;
  Worker* only_;
};

/// For each of its workers: a share of the teams' copies there, in proportion to the memory that plans leave it.
std::vector<uint64_t> shares_of_teams_copies(const Machine& machine);

}  // namespace loomsplit::coordinator
