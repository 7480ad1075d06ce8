// How far a team can share a statement. tape/team_tape.h does the sharing, which takes too long to repeat here.
#pragma once

#include "tape/tape.h"

namespace loomsplit::partition {

struct Sharing {
  double ways = 1;         ///< The most pieces.
  double cost = 1;         ///< How many times as much work they are together.
  double nanoseconds = 0;  ///< That each takes besides.
};

Sharing sharing_of(const tape::KernelCall& call, uint32_t team);
Sharing sharing_of_strips(const tape::Tape& inner, const tape::Rows& strips, uint32_t team);

}  // namespace loomsplit::partition
