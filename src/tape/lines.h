// Which of the user's lines a tape's statements stand for.
#pragma once

#include <span>

#include "tape/tape.h"

namespace loomsplit::tape {

/// Turns operations' costs into `Tape::lines`. Those of a fused loop can't be timed apart, so they share its time.
void share_among_lines(std::vector<LineShare>& costs);

std::span<const LineShare> lines_of(const Tape& tape, NodeId origin);

}  // namespace loomsplit::tape
