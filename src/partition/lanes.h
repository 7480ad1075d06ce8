#pragma once

#include <cstdint>
#include <vector>

#include "partition/blocks.h"

namespace loomsplit::partition {

/// For each loop, how many of its instances may iterate side by side. An innermost loop whose condition waits for its
/// body can't fill its window alone, so under a counted loop, the solves of several outer iterations share it.
std::vector<uint32_t> count_lanes(const Graph& graph, const Participants& participants, const Blocks& blocks);

}  // namespace loomsplit::partition
