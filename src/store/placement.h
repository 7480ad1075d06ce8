#pragma once

#include <span>

#include "store/client.h"

namespace loomsplit::store {

constexpr size_t kLeastCopies = 3;

/// How many homes a chunk has: three, or five with five coordinators, so that the store outlasts what they do.
size_t copies_among(std::span<const NodeRef> nodes);
/// How many nodes may be away while every chunk can be written.
inline size_t spares_among(std::span<const NodeRef> nodes) { return (copies_among(nodes) - 1) / 2; }

/// The indices of all nodes, in the order of their claim to a chunk. The first ones are its homes. The order of
/// two nodes depends only on their names and the digest, so adding or removing a node moves only that node's share.
std::vector<size_t> rank_nodes(std::span<const NodeRef> nodes, const Digest& digest);

}  // namespace loomsplit::store
