// What work on arrays far beyond the caches costs, counted as the bytes that memory moves in that time.
#pragma once

#include "tape/tape.h"

namespace loomsplit::tape {

/// Of the arithmetic for so many columns of so many rows, with their operands in the cache.
double nanoseconds_of(const Formula& formula, double rows, double columns);
/// Apart from its kernels' arithmetic.
double effort_of(const Tape& tape, const Thresholds& thresholds);

}  // namespace loomsplit::tape
