#pragma once

#include <cstdint>
#include <vector>

namespace loomsplit::partition {

/// An undirected graph without self-loops. Each edge is listed once at both of its ends.
struct WeightedGraph {
  std::vector<int32_t> starts{0};  ///< Where each vertex's neighbours begin, and where the last one's end.
  std::vector<int32_t> neighbours;
  std::vector<double> work;  ///< For each vertex.
  std::vector<double> ties;  ///< For each entry of `neighbours`. Empty if all weigh the same.
};

/// Gives each vertex one of two or more parts, with about equal work in each and little weight between them.
/// Equal graphs give equal answers. METIS seeds the C library's `rand`, and takes over SIGTERM and SIGABRT while it
/// works, so this is for processes that only compile: not for a server, or for a user's Python.
std::vector<int32_t> balanced_cut(WeightedGraph graph, int32_t parts);

}  // namespace loomsplit::partition
