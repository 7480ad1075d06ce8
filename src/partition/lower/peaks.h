#pragma once

#include <cstdint>
#include <map>

#include "plan/plan.h"

namespace loomsplit::partition {

/// How many buffers there are of each size. The runtime reuses a buffer only for a value of its own size.
using BufferCounts = std::map<uint64_t, int64_t>;

/// The most buffers that a worker's ordered slots can hold at once, found by walking through its strands. With
/// `shares_pages`, the large ones of work that is done once count as pieces of one size: see plan/hollow_buffers.h.
BufferCounts peak_of_strands(const plan::WorkerPlan& worker, bool shares_pages = false);

}  // namespace loomsplit::partition
