// Who waits for whom in a team. There are no barriers: a member waits only for turns that touch the bytes of its own.
#pragma once

#include "tape/sweeps.h"
#include "tape/team_tape.h"
#include "tape/tile_pool.h"

namespace loomsplit::tape {

/// For a member to have done its part of so many of the team's turns. At most 0 if they are of an earlier period.
struct Wait {
  uint32_t member = 0;
  int32_t turns = 0;
};

/// Bytes that are in another member's cache, and that one of this member's next turns needs. It changes only speed.
struct Fetch {
  uint32_t buffer = 0;  ///< As a `Location::base`.
  int64_t begin = 0, end = 0;
  bool writes = false;
};

/// Turns that a member does without a pause.
struct Leg {
  std::vector<Wait> waits;
  uint32_t end = 0;       ///< In `Route::turns`.
  uint32_t progress = 0;  ///< What it then tells the others, if any waits for that.
  bool ends_round = false;
  std::vector<Fetch> fetches;  ///< After its waits.
  /// Of one that starts with a piece of a map: so many such legs must have begun. Members may lack threads of their
  /// own, and later rows that never end would take them all.
  std::optional<uint32_t> earlier_maps;
};

struct Route {
  std::vector<Turn> turns;
  std::vector<Leg> legs;
};

/// The turns of a block, or of as many rounds as a loop then repeats.
struct Period {
  std::vector<Turn> turns;
  std::vector<int32_t> round_ends;
};

/// Deals out the turns, which are in an order that one thread could follow. Two turns of different loops or rounds keep
/// that order if one writes bytes that the other touches. Every wait is for an earlier turn, so some member can always
/// go on.
std::vector<Route> plan_routes(const TeamTape& cut, const Period& period, uint32_t members);

/// The same waits, for the routes of a block's tiles.
TileOrder order_tiles(const TeamTape& cut, std::span<const Route> routes);

}  // namespace loomsplit::tape
