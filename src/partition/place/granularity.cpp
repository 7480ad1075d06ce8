#include "partition/place/granularity.h"

#include <algorithm>
#include <limits>

#include "partition/common/cost.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// The lowest and the highest of some pinned devices. Those are the furthest apart once folded onto machines.
struct Span {
  Device lowest{std::numeric_limits<int32_t>::max()};
  Device highest = kUnpinned;

  bool operator==(const Span&) const = default;
  void include(const Span& other) {
    lowest = std::min(lowest, other.lowest);
    highest = std::max(highest, other.highest);
  }
};

/// Of one pass over some regions.
struct Pass {
  double work = 0;  ///< Without nested loops.
  Span devices;
  bool waits = false;  ///< For a round trip among the devices.
};

class Gauge {
 public:
  explicit Gauge(const Graph& graph) : graph_(graph), depends_on_(graph.nodes.size()) {}

  double measure() {
    Pass root;
    walk(kRootRegion, root);
    return std::max(most_, root.work);
  }

 private:
  void walk(RegionId region, Pass& pass) {
    for (const NodeId id : graph_.regions[region].nodes) {
      const Node& node = graph_[id];
      Span& span = depends_on_[id];
      if (is_control(node)) {
        const Pass inner = node.op == Op::loop ? walk_loop(loop_at(graph_, id)) : walk_branch(id);
        span = inner.devices;
        pass.work += inner.work;
        pass.waits |= inner.waits;
      } else if (is_work(node)) {
        if (node.pin != kUnpinned) span = {node.pin, node.pin};
        pass.work += estimate_nanoseconds(graph_, id);
      }
      for (const NodeId operand : node.operands) {
        if (graph_[operand].region == region) span.include(depends_on_[operand]);
      }
      pass.devices.include(span);
    }
  }

  Pass walk_branch(NodeId id) {
    Pass pass;
    for (const RegionId arm : regions_of(graph_, id)) walk(arm, pass);
    return pass;
  }

  Pass walk_loop(const Loop& loop) {
    Pass pass;
    walk(loop.body, pass);
    for (const NodeId param : loop.params) {
      const NodeId next = sources_of(graph_, param).front();
      if (graph_[next].region == loop.body) depends_on_[param] = depends_on_[next];
    }
    walk(loop.condition, pass);

    // A condition that needs every device's last iteration costs a round trip each time. Any other costs one a window.
    const Span& devices = pass.devices;
    pass.waits |= devices.lowest < devices.highest && depends_on_[predicate_of(graph_, loop)] == devices;
    const double between_waits = devices.lowest == devices.highest ? std::numeric_limits<double>::infinity()
                                                                   : pass.work * (pass.waits ? 1 : loop.window);
    most_ = std::max(most_, between_waits);
    pass.work = 0;
    return pass;
  }

  const Graph& graph_;
  std::vector<Span> depends_on_;  ///< By node, within one pass over its region.
  double most_ = 0;
};

}  // namespace

double work_between_round_trips(const Graph& graph) { return Gauge(graph).measure(); }

}  // namespace loomsplit::partition
