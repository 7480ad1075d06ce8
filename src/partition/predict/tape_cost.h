#pragma once

#include <vector>

#include "tape/tape.h"

namespace loomsplit::partition {

/// What one run of a tape asks of a core and of memory.
struct TapeCost {
  double nanoseconds = 0;          ///< If all its data were in the nearest cache.
  double bytes = 0;                ///< That its statements read and write, each statement counting an array once.
  std::vector<double> read_bytes;  ///< Of each input: the most that one statement reads.
  double written_bytes = 0;        ///< Of the outputs that don't take the place of an input.
};

TapeCost cost_of(const tape::Tape& tape, size_t inputs);

}  // namespace loomsplit::partition
