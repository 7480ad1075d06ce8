// The inputs that a run's record shows, for people to tell runs apart.
#pragma once

#include <span>

#include "coordinator/records.h"

namespace loomsplit::api {

/// Sets `small_inputs` for the runs of one request, from the data that came with it. Those that vary go first. If some
/// don't fit, a last entry with no name has their number.
void show_inputs(std::span<coordinator::Submission> runs, const std::map<store::ChunkRef, Bytes>& enclosed);

}  // namespace loomsplit::api
