#pragma once

#include <vector>

#include "partition/placement_report.h"

namespace loomsplit::partition {

/// The operations for which a worker receives more than a share of a large array, whichever pass made that so.
/// Halos and changes of layout bring it less. The largest few, those in loops first.
std::vector<GatherNote> find_gathers(const plan::Plan& plan, const Target& target);

}  // namespace loomsplit::partition
