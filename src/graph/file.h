// The graph file, which docs/graph-format.md describes.
#pragma once

#include "base/bytes.h"
#include "graph/graph.h"

namespace loomsplit {

/// Equal graphs give equal bytes.
Bytes save_graph(const Graph& graph);

/// Safe on any bytes: gives a graph that has passed `validate`, or throws `ErrorKind::invalid`.
Graph load_graph(ByteView file);

}  // namespace loomsplit
