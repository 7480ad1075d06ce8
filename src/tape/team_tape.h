// Cuts a tape's statements into pieces for the members of a team.
//
// Why the bits stay: a loop is cut between its rows or leaves, and a call as strips would cut it. Each member has its
// own accumulators, which are then merged. For scatters, see kernels/share.h.
//
// If shares are cut into tiles, each tile stands for a member here and in the order, whichever member takes it.
#pragma once

#include "tape/tiling.h"

namespace loomsplit::tape {

struct TeamTape {
  /// Every member does the statement, and it writes only to their own memory.
  static constexpr uint32_t kEveryone = UINT32_MAX;
  /// Only until `PieceWriter::finish` has chosen.
  static constexpr uint32_t kAnyone = kEveryone - 1;
  /// Each member may have its own copy of such a value.
  static constexpr int64_t kTinyBytes = 64;
  /// A member's board opens with its progress, so that what it posts arrives in the same cache line.
  static constexpr uint64_t kBoardBytes = 384;

  /// Its statements are the pieces, and give the block's values if they run in order. Those of one piece of work
  /// continue one loop, with the earlier rows for the earlier members. Its `scratch_bytes` are those of each member's
  /// pointers and workspace; values stay in the whole tape's scratch.
  Tape tape;
  std::vector<uint32_t> members;  ///< For each statement.
  uint64_t memory_bytes = 0, own_bytes = 0;
  Tiling tiling;

  bool has_tiles() const { return tiling.each > 1; }
  bool is_shared() const;

  /// Neighbouring lines are fetched in pairs.
  static constexpr size_t kApart = 128;
  /// After the memory that a team shares, each member has its own memory, its list of buffers, and the workspace of
  /// its pieces. Gives where each one's starts, and then how much the team claims in all.
  /// With tiles, those have the first rooms, and most use the workspace of the member that takes them.
  std::vector<uint64_t> rooms(uint32_t team) const;
  uint64_t workspace_in_a_room() const;

  // The tape has three more outputs: memory that the team shares, all its boards, and the running member's own memory.
  uint32_t memory() const { return own() - 2; }
  uint32_t boards() const { return own() - 1; }
  uint32_t own() const { return tape.first_output + tape.overwrites.size() - 1; }

  // The rest is for a tape that is a round of a resident loop.

  /// A tiny buffer, for which each member has a copy meanwhile.
  struct Copy {
    uint32_t buffer = 0;
    uint64_t offset = 0, bytes = 0;
  };
  std::vector<Copy> copies;
  std::optional<uint64_t> predicate;                 ///< In a member's own memory.
  std::vector<std::pair<uint32_t, uint32_t>> swaps;  ///< Of buffers, after each round.
  /// So many statements at the start finish the round before. The first round skips them, and they follow the last.
  uint32_t late = 0;

  void swap_buffers(auto* buffers) const {
    for (const auto& [one, other] : swaps) std::swap(buffers[one], buffers[other]);
  }
};

/// `least_work` is that of a statement that is shared, roughly in operations on elements.
TeamTape cut_for_team(const Tape& tape, uint32_t members, int64_t least_work, const Tiling& tiling = {});

/// Leaves the loops that end a round to the next, if nothing in between needs them. They are then swept together with
/// those that start it, which saves a pass over memory.
void put_off_last_loops(TeamTape& cut);

}  // namespace loomsplit::tape
