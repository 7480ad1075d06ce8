#pragma once

#include "partition/common/participants.h"
#include "partition/lower/blocks.h"
#include "partition/reroll/batches.h"

namespace loomsplit::partition {

/// Puts together nodes of one block that do the same to values which were made in the same way. No member of a batch
/// depends on another, even through other batches. That stays true if batches are cut or given up.
Batches find_alike(const Graph& graph, const Participants& participants, const Blocks& blocks);

}  // namespace loomsplit::partition
