// These bound what a worker holds of checkpoints at once, however many loops a program has. Its plan has room for that.
#pragma once

#include <cstdint>

namespace loomsplit::plan {

/// A worker leads at most so many loops whose checkpoints are marked and not yet settled.
constexpr uint32_t kMostOpenCheckpoints = 8;
/// A restart loads so many checkpoints before it starts, and each later one when its instance is reached.
constexpr uint32_t kResumesLoadedFirst = 4;

}  // namespace loomsplit::plan
