#pragma once

#include "graph/graph.h"
#include "reference/interpreter.h"
#include "sim/random.h"

namespace loomsplit::sim {

struct Program {
  Graph graph;  ///< Valid and pruned.
  reference::Arrays inputs;
  int devices = 1;
};

/// Every loop of the program ends. Some programs fail.
Program generate(Random& random);

}  // namespace loomsplit::sim
