#pragma once

#include <vector>

#include "tape/tape.h"

namespace loomsplit::partition {

struct Effort {
  double nanoseconds = 0;  ///< If all the data were in the nearest cache.
  double bytes = 0;        ///< That statements read and write, each statement counting an array once.
};

/// What one run of a tape asks of a core and of memory.
struct TapeCost : Effort {
  std::vector<double> read_bytes;  ///< Of each input: the most that one statement reads.
  double written_bytes = 0;        ///< Of the outputs that don't take the place of an input.
  Effort longest;                  ///< Of the longest piece of each statement, if a team shares them.
  Effort in_tiles;                 ///< How much of that goes to whichever member is free.
  uint32_t hands = 1;              ///< The most members that share a statement.
  uint32_t shared = 0;             ///< How many statements are shared.
  uint32_t meetings = 0;           ///< How often one that isn't follows one that is.
};

TapeCost cost_of(const tape::Tape& tape, size_t inputs, uint32_t team = 1);

}  // namespace loomsplit::partition
