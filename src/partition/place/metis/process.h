// METIS draws from the C library's `rand`, and takes over SIGTERM and SIGABRT while it works. So each call gets a
// process of its own, from a small program that this library carries within it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace loomsplit::partition::metis {

/// The arrays are those of `WeightedGraph`. Safe to call from several threads.
std::vector<int32_t> cut(std::span<const int32_t> starts, std::span<const int32_t> neighbours,
                         std::span<const int32_t> work, std::span<const int32_t> ties, int32_t parts);

}  // namespace loomsplit::partition::metis
