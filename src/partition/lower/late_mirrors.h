#pragma once

#include "partition/lower/blocks.h"

namespace loomsplit::partition {

/// Where a long halo serves only a mirror's next value, that is worked out in a last block of its own. So no pass over
/// the worker's own arrays waits for the halo. Nothing that moves can fail, or has a reader that stays.
void put_off_mirrors(const Graph& graph, const Participants& participants, const Target& target,
                     std::vector<BlockKey>& keys);

}  // namespace loomsplit::partition
