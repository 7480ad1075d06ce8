// Coverage is read off what was really made, not off what the generator meant to make.
#pragma once

#include "partition/partition.h"
#include "sim/findings.h"
#include "sim/truth.h"

namespace loomsplit::sim {

void note_graph(const Graph& graph, Coverage& coverage);
void note_plan(const plan::Plan& plan, const partition::Target& target, Coverage& coverage);
/// For an attempt that ran to its end.
void note_instances(const plan::Plan& plan, const Truth& truth, Coverage& coverage);

}  // namespace loomsplit::sim
