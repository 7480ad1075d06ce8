// Gives a counted loop over large arrays its leaps, where they pay: see tape/leaps.h.
#pragma once

#include <span>

#include "plan/plan.h"

namespace loomsplit::partition {

/// For a frame that has its tapes, and that no other worker takes part in. `captures` are the values that it captures.
void add_leaps(const Graph& graph, std::span<const NodeId> captures, const tape::Thresholds& thresholds,
               plan::Frame& frame, std::vector<tape::Tape>& tapes);

/// The buffers that a leap needs beyond those of an iteration, by their bytes.
std::vector<uint64_t> buffers_for_leaps(const plan::Frame& frame, const std::vector<tape::Tape>& tapes);

}  // namespace loomsplit::partition
