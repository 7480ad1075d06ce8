#include "reference/buffers.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/system.h"
#include "graph/attributes.h"
#include "graph/uses.h"

namespace loomsplit::reference {
namespace {

constexpr size_t kAlignment = 64;

using Values = LastUses::Values;
using ValueSet = absl::flat_hash_set<NodeId>;

[[noreturn]] void lack(size_t bytes) {
  fail(ErrorKind::run_failed, "the run needs {} MiB of memory, which isn't available", bytes >> 20);
}

/// Walks each region backwards, so the first use that it meets is the last.
class Finder {
 public:
  explicit Finder(const Graph& graph) : graph_(graph), uses_(graph) {
    last_.after_node.resize(graph.nodes.size());
    last_.before_region.resize(graph.regions.size());
    last_.after_results.resize(graph.regions.size());
  }

  LastUses find() && {
    ValueSet open = values_of(kRootRegion);
    for (const NamedValue& output : graph_.outputs) open.erase(output.node);
    walk(kRootRegion, open);
    return std::move(last_);
  }

 private:
  ValueSet values_of(RegionId region) const {
    ValueSet values;
    for (const NodeId id : graph_.regions[region].nodes) {
      if (const Op op = graph_[id].op; has_value(op) && op != Op::input && op != Op::constant) values.insert(id);
    }
    return values;
  }

  static void use(NodeId value, ValueSet& open, Values& last) {
    if (open.erase(value) > 0) last.push_back(value);
  }

  /// `open` has the values that must end in the region and whose last use is yet to be found.
  void walk(RegionId region, ValueSet& open) {
    for (const NodeId id : graph_.regions[region].nodes | std::views::reverse) {
      const Node& node = graph_[id];
      Values& last = last_.after_node[id];
      use(id, open, last);
      if (node.op == Op::loop) {
        for (const NodeId value : uses_.captures(id)) use(value, open, last);
        walk_loop(graph_.loops[loop_id_of(node)], open);
      } else if (node.op == Op::branch) {
        Values ending;
        uses_.for_each_read(id, [&](NodeId value) { use(value, open, ending); });
        for (const RegionId arm : graph_.branches[branch_id_of(node)].arms) walk_with(arm, ending);
      } else {
        for (const NodeId operand : node.operands) use(operand, open, last);
      }
    }
  }

  /// For an arm or a body, in which some values from before end too.
  void walk_with(RegionId region, const Values& ending) {
    ValueSet open = values_of(region);
    open.insert(ending.begin(), ending.end());
    for (const NodeId result : graph_.regions[region].results) use(result, open, last_.after_results[region]);
    walk(region, open);
    for (const NodeId value : ending) use(value, open, last_.before_region[region]);
  }

  void walk_loop(const Loop& loop, ValueSet& outer) {
    for (const NodeId initial : graph_[loop.node].operands) use(initial, outer, last_.before_region[loop.condition]);
    ValueSet open = values_of(loop.condition);
    Values& kept = last_.after_results[loop.condition];
    for (const NodeId param : loop.params) use(param, open, kept);
    use(graph_.regions[loop.condition].results[0], open, kept);
    walk(loop.condition, open);
    walk_with(loop.body, kept);
  }

  const Graph& graph_;
  Uses uses_;
  LastUses last_;
};

}  // namespace

Memory allocate(size_t bytes) {
  Memory memory(static_cast<char*>(std::aligned_alloc(kAlignment, (bytes / kAlignment + 1) * kAlignment)), &std::free);
  if (!memory) lack(bytes);
  return memory;
}

Buffer* Buffers::grow(Shelf& shelf, size_t bytes) {
  // The system would grant each buffer alone, and end the process once they were filled.
  static const uint64_t limit = memory_limit();
  if ((bytes_ += bytes) > limit) lack(bytes_);
  return &buffers_.emplace_back(Buffer{allocate(bytes), shelf});
}

LastUses find_last_uses(const Graph& graph) { return Finder(graph).find(); }

}  // namespace loomsplit::reference
