#pragma once

#include <span>

#include "store/client.h"

namespace loomsplit::store {

constexpr size_t kCopies = 3;

/// The indices of all nodes, in the order of their claim to a chunk. The first `kCopies` are its homes. The order of
/// two nodes depends only on their names and the digest, so adding or removing a node moves only that node's share.
std::vector<size_t> rank_nodes(std::span<const NodeRef> nodes, const Digest& digest);

}  // namespace loomsplit::store
