#pragma once

#include "graph/graph.h"
#include "partition/known_inputs.h"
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

/// All of them, however small, so that small programs reach what the compiler does with known indices.
inline partition::KnownInputs known_inputs(const Program& program) {
  partition::KnownInputs known;
  for (const NamedValue& input : program.graph.inputs) known.emplace(known.size(), program.inputs.at(input.name).data);
  return known;
}

/// Floats are from -1 to 1, and integers from 0 to 9999.
Bytes random_data(Random& random, const Type& type);

}  // namespace loomsplit::sim
