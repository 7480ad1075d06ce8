// When a team's shares are cut into tiles. journal/tiles.md has the measurements.
#pragma once

#include "tape/tape.h"

namespace loomsplit::tape {

/// Of each array. Such a tile takes some hundreds of microseconds, beside one or two for handing it out.
constexpr int64_t kTileBytes = 512 << 10;

/// Rows that leave a core's cache anyway lose little by changing cores. So each member's share of a large loop is cut
/// into tiles, which any member may take.
struct Tiling {
  static constexpr uint32_t kMostEach = 32;

  uint32_t each = 1;        ///< For a member, in the largest loop. A power of two.
  int64_t least_bytes = 1;  ///< Of a smaller loop's tile.

  static Tiling of(const Tape& tape, uint32_t members, int64_t tile_bytes = kTileBytes);

  /// In a loop whose `bytes_to_tile` come to so many.
  uint32_t each_of(int64_t bytes, int64_t members) const;
};

/// About those of the largest array that it goes through, or 0 if more pieces would cost more work or memory.
/// Loops over the same elements give the same, whatever their dtypes, so their tiles line up.
int64_t bytes_to_tile(const Formula& formula, const PerRowAxis& rows);
int64_t bytes_to_tile(const Tape& inner, const Rows& strips);
int64_t bytes_to_tile(const kernels::Signature& call);
/// Its tiles cost no more apart than together, so it counts by its work.
inline int64_t bytes_to_tile(const Pipeline& pipeline) { return pipeline.effort; }
int64_t bytes_to_tile(const Tape& tape, const Statement& statement);

}  // namespace loomsplit::tape
