#include "plan/order.h"

#include "base/error.h"

namespace loomsplit::plan {

ProgramOrder::ProgramOrder(const Graph& graph) : nodes_(graph.nodes.size()), loops_(graph.loops.size()) {
  number(graph, kRootRegion);
}

void ProgramOrder::number(const Graph& graph, RegionId region) {
  for (const NodeId id : graph.regions[region].nodes) {
    nodes_[id] = ++count_;
    const Node& node = graph[id];
    if (node.op == Op::loop) {
      const auto loop = static_cast<LoopId>(node.attrs[0]);
      loops_[loop] = count_;
      number(graph, graph.loops[loop].condition);
      number(graph, graph.loops[loop].body);
    } else if (node.op == Op::branch) {
      for (const RegionId arm : graph.branches[node.attrs[0]].arms) number(graph, arm);
    }
  }
}

Moment ProgramOrder::start_of(const Path& path) const {
  Moment moment;
  for (const auto& [loop, iteration] : path) {
    require(loop < loops_.size(), "a path names loop {}, which the graph doesn't have", loop);
    moment.insert(moment.end(), {loops_[loop], iteration});
  }
  return moment;
}

Moment ProgramOrder::moment_of(NodeId node, const Path& path) const {
  Moment moment = start_of(path);
  moment.push_back(position_of(node));
  return moment;
}

}  // namespace loomsplit::plan
