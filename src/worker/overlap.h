#pragma once

#include <cstddef>
#include <functional>

namespace loomsplit::worker {

/// Calls `job` with each index below `count`, a few at a time: for calls that mostly wait. Throws what a job threw.
void overlap(size_t count, const std::function<void(size_t)>& job);

}  // namespace loomsplit::worker
