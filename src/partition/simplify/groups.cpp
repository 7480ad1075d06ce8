#include "partition/simplify/groups.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <span>

#include "graph/prune.h"
#include "graph/validate.h"
#include "partition/common/cost.h"
#include "partition/common/failures.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"

namespace loomsplit::partition {
namespace {

/// Plans keep room for copies of their largest state. So a group's may be this large, or a few times that of its loops.
constexpr int64_t kAffordableBytes = 16 << 20;
constexpr int64_t kAffordableStates = 4;

/// Calls `visit(NodeId&)` for each value that a node reads, or anything inside it.
void for_each_read(Graph& graph, NodeId id, auto&& visit) {
  for (NodeId& operand : graph[id].operands) visit(operand);
  if (!is_control(graph[id])) return;
  for (const RegionId region : regions_of(graph, id)) {
    for (const NodeId inner : graph.regions[region].nodes) for_each_read(graph, inner, visit);
    for (NodeId& result : graph.regions[region].results) visit(result);
  }
}

/// What a region, or the whole graph, gives back.
void for_each_result(Graph& graph, RegionId region, auto&& visit) {
  for (NodeId& result : graph.regions[region].results) visit(result);
  if (region != kRootRegion) return;
  for (NamedValue& output : graph.outputs) visit(output.node);
}

/// The outermost loops of a loop or branch.
void append_loops(const Graph& graph, NodeId id, std::vector<LoopId>& loops) {
  if (graph[id].op == Op::loop) loops.push_back(loop_id_of(graph[id]));
  if (graph[id].op != Op::branch) return;
  for (const RegionId arm : regions_of(graph, id)) {
    for (const NodeId inner : graph.regions[arm].nodes) append_loops(graph, inner, loops);
  }
}

double most_nanoseconds(const Graph& graph, NodeId id) {
  if (!is_control(graph[id])) return has_kernel(graph[id].op) ? estimate_nanoseconds(graph, id) : 0;
  double once = 1;
  for (const RegionId region : regions_of(graph, id)) {
    for (const NodeId inner : graph.regions[region].nodes) once += most_nanoseconds(graph, inner);
  }
  return graph[id].op == Op::loop ? once * most_trips(graph, loop_at(graph, id)) : once;
}

/// A region's loops, and its branches that have any.
struct Row {
  RegionId region = kRootRegion;
  size_t start = 0;  ///< In the region's nodes, as are the gaps.
  /// After each stretch but the last: the place of its last loop, and of the next.
  std::vector<std::pair<size_t, size_t>> gaps;
};

std::optional<Row> find_row(const Graph& graph, RegionId region, const Grouping& grouping) {
  std::vector<size_t> places;
  for (size_t place = 0; const NodeId id : graph.regions[region].nodes) {
    std::vector<LoopId> loops;
    append_loops(graph, id, loops);
    if (!loops.empty()) places.push_back(place);
    ++place;
  }
  if (static_cast<double>(places.size()) <= 2 * grouping.loops) return std::nullopt;
  Row row{region, places.front()};
  double all = 0, stretch = 0;
  for (size_t index = 0; index < places.size(); ++index) {
    if (stretch >= grouping.loops) {
      row.gaps.emplace_back(places[index - 1], places[index]);
      stretch = 0;
    }
    const NodeId id = graph.regions[region].nodes[places[index]];
    const double share = std::min(1.0, most_nanoseconds(graph, id) / grouping.loop_nanoseconds);
    all += share;
    stretch += share;
  }
  return all > 2 * grouping.loops ? std::optional(row) : std::nullopt;
}

/// A matrix that loops hand on unchanged would otherwise be a group's state, and unknown to the compiler after it.
void bypass_unchanging_state(Graph& graph) {
  std::vector<NodeId> same(graph.nodes.size());
  std::iota(same.begin(), same.end(), 0);
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op != Op::result || graph[graph[id].operands[0]].op != Op::loop) return;
    const NodeId param = sources_of(graph, id).front();
    const auto sources = sources_of(graph, param);
    if (same[sources.front()] == param) same[id] = same[sources.back()];
  });
  const auto rename = [&](NodeId& value) { value = same[value]; };
  for (const NodeId id : graph.regions[kRootRegion].nodes) for_each_read(graph, id, rename);
  for_each_result(graph, kRootRegion, rename);
}

class Grouper {
 public:
  explicit Grouper(Graph graph) : graph_(std::move(graph)) {
    bypass_unchanging_state(graph_);
    for (const Loop& loop : graph_.loops) names_.insert(loop.name);
    values_.resize(graph_.nodes.size());
    for_each_node(graph_, [&](NodeId id) {
      const auto is_late = [&](NodeId operand) { return values_[operand].is_late; };
      values_[id].is_late =
          is_control(graph_[id]) || graph_[id].op == Op::param || std::ranges::any_of(graph_[id].operands, is_late);
    });
  }

  void group(const Row& row) {
    region_ = row.region;
    const std::vector<NodeId> written = std::exchange(nodes(), {});
    cuts_ = choose_cuts(written, row);
    absl::flat_hash_map<NodeId, NodeId> renamed;
    const auto rename = [&](NodeId& value) {
      for (auto found = renamed.end(); (found = renamed.find(value)) != renamed.end();) value = found->second;
    };
    std::vector<size_t> starts;  // Of the stretches, in the region as it now is.
    for (size_t place = 0; place < written.size(); ++place) {
      if (const size_t ended = starts.size(); ended < cuts_.size() && place == cuts_[ended]) {
        if (ended > 0) wrap(starts[ended & (ended - 1)], place, renamed);
        starts.push_back(nodes().size());
      }
      for_each_read(graph_, written[place], rename);
      nodes().push_back(written[place]);
    }
    for_each_result(graph_, region_, rename);
  }

  /// Numbers nodes and regions in program order, as the passes expect.
  Graph finish() && {
    std::vector<NodeId>& root = graph_.regions[kRootRegion].nodes;
    for (const auto& [value, id] : scalars_) root.insert(root.begin(), id);
    absl::flat_hash_map<std::string, LoopId> numbers;
    for (const Loop& loop : graph_.loops) numbers.emplace(loop.name, numbers.size());
    Graph graph = compact(graph_);
    for (Loop& loop : std::exchange(graph.loops, std::vector<Loop>(numbers.size()))) {
      const LoopId number = numbers.at(loop.name);
      graph[loop.node].attrs[0] = number;
      for (const NodeId param : loop.params) graph[param].attrs[0] = number;
      graph.loops[number] = std::move(loop);
    }
    return graph;
  }

 private:
  struct Value {
    bool is_late = false;  ///< It depends on a loop or a branch.
    /// Where it is made and last read, in the row's region as that was written.
    size_t made = 0, last_read = 0;
  };

  std::vector<NodeId>& nodes() { return graph_.regions[region_].nodes; }

  /// Where each stretch starts: at the point of its gap that the fewest bytes cross.
  std::vector<size_t> choose_cuts(const std::vector<NodeId>& written, const Row& row) {
    for (size_t place = 0; place < written.size(); ++place) {
      values_[written[place]].made = values_[written[place]].last_read = place;
      for_each_read(graph_, written[place], [&](NodeId value) { values_[value].last_read = place; });
    }
    for_each_result(graph_, region_, [&](NodeId value) { values_[value].last_read = written.size(); });
    std::vector<int64_t> crossing(written.size() + 2);
    for (const NodeId id : written) {
      crossing[values_[id].made + 1] += graph_[id].type.bytes();
      crossing[values_[id].last_read + 1] -= graph_[id].type.bytes();
    }
    std::partial_sum(crossing.begin(), crossing.end(), crossing.begin());
    std::vector<size_t> cuts{row.start};
    for (const auto& [last, next] : row.gaps) {
      const auto price = [&](size_t place) {
        return std::pair(graph_[written[place]].op == Op::result, crossing[place]);
      };
      cuts.push_back(std::ranges::min(std::views::iota(last + 1, next + 1), {}, price));
    }
    return cuts;
  }

  /// Those of the nodes that are read from `cut` on, and need none of their loops. They go ahead of the group, so that
  /// they needn't be saved and indices stay known.
  absl::flat_hash_set<NodeId> find_early(std::span<const NodeId> members, size_t cut) const {
    absl::flat_hash_set<NodeId> bound, early;
    for (const NodeId id : members) {
      const Node& node = graph_[id];
      const bool is_pure = is_ambient(node) || (has_kernel(node.op) && !may_fail(graph_, node));
      if (!is_pure || std::ranges::any_of(node.operands, [&](NodeId x) { return bound.contains(x); })) bound.insert(id);
    }
    for (const NodeId id : members | std::views::reverse) {
      const bool is_wanted = is_ambient(graph_[id]) || values_[id].last_read >= cut || early.contains(id);
      if (!is_wanted || bound.contains(id)) continue;
      early.insert(id);
      early.insert(graph_[id].operands.begin(), graph_[id].operands.end());
    }
    return early;
  }

  /// Makes a group of the region's nodes from `start` on.
  void wrap(size_t start, size_t cut, absl::flat_hash_map<NodeId, NodeId>& renamed) {
    std::vector<NodeId> members(nodes().begin() + start, nodes().end()), ahead, kept;
    const absl::flat_hash_set<NodeId> early = find_early(members, cut);
    std::ranges::copy_if(members, std::back_inserter(ahead), [&](NodeId id) { return early.contains(id); });
    std::erase_if(members, [&](NodeId id) { return early.contains(id); });
    std::ranges::copy_if(members, std::back_inserter(kept), [&](NodeId id) { return values_[id].last_read >= cut; });
    std::vector<LoopId> loops;
    for (const NodeId id : members) append_loops(graph_, id, loops);
    if (!is_affordable(kept, loops)) return;

    nodes().resize(start);
    nodes().insert(nodes().end(), ahead.begin(), ahead.end());
    const std::vector<NodeId> read = late_values_read_by(members);
    const NodeId group = add_group(initial_values(read, kept, cut), loops);
    read_through_params(members, group);
    const RegionId body = loop_at(graph_, group).body;
    for (const NodeId id : members) graph_[id].region = body;
    graph_.regions[body].nodes = std::move(members);
    kept.insert(kept.begin(), add_scalar(DType::boolean, 0));
    for (int64_t position = 0; const NodeId value : kept) {
      const NodeId result =
          add(region_, {.op = Op::result, .type = graph_[value].type, .operands = {group}, .attrs = {position++}});
      values_[result] = values_[value];
      renamed[value] = result;
    }
    graph_.regions[body].results = std::move(kept);
  }

  bool is_affordable(std::span<const NodeId> kept, std::span<const LoopId> loops) const {
    int64_t all = 0, largest = 0;
    for (const NodeId value : kept) {
      all += graph_[value].type.bytes();
      largest = std::max(largest, graph_[value].type.bytes());
    }
    for (const LoopId loop : loops) {
      int64_t state = 0;
      for (const NodeId param : graph_.loops[loop].params) state += graph_[param].type.bytes();
      if (!graph_.loops[loop].is_group) largest = std::max(largest, state);
    }
    return all <= std::max(kAffordableBytes, kAffordableStates * largest);
  }

  std::vector<NodeId> late_values_read_by(std::span<const NodeId> members) {
    absl::flat_hash_set<NodeId> known(members.begin(), members.end());
    std::vector<NodeId> read;
    for (const NodeId member : members) {
      for_each_read(graph_, member, [&](NodeId id) {
        if (values_[id].is_late && graph_[id].type.elements() > 0 && known.insert(id).second && is_seen(id))
          read.push_back(id);
      });
    }
    return read;
  }

  /// Any would do. An array that only the group still reads saves making zeros, and can then be overwritten there.
  Operands initial_values(std::vector<NodeId> read, std::span<const NodeId> kept, size_t cut) {
    Operands initial{true_once_ready(read)};
    std::erase_if(read, [&](NodeId id) { return is_tiny(graph_[id]) || values_[id].last_read >= cut; });
    for (const NodeId value : kept) {
      const Type type = graph_[value].type;
      const auto alike = std::ranges::find(read, type, [&](NodeId id) { return graph_[id].type; });
      initial.push_back(
          alike != read.end() ? *alike : add_operation(value, Op::broadcast, {add_scalar(type.dtype, 0)}, type.shape));
      if (alike != read.end()) read.erase(alike);
    }
    return initial;
  }

  void read_through_params(std::span<const NodeId> members, NodeId group) {
    absl::flat_hash_map<NodeId, NodeId> params;
    for (size_t position = 1; position < graph_[group].operands.size(); ++position) {
      const NodeId param = params[graph_[group].operands[position]] = loop_at(graph_, group).params[position];
      values_[param].is_late = true;
    }
    for (const NodeId member : members) {
      for_each_read(graph_, member, [&](NodeId& id) { id = params.contains(id) ? params[id] : id; });
    }
  }

  /// The leader times a group from its own entry. So it waits for an element of the latest array that the group reads.
  NodeId true_once_ready(std::span<const NodeId> read) {
    const auto lateness = [&](NodeId id) {
      const auto stretch = std::ranges::upper_bound(cuts_, values_[id].made) - cuts_.begin();
      return std::pair(graph_[id].region == region_ ? stretch : 0, graph_[id].type.bytes());
    };
    const NodeId yes = add_scalar(DType::boolean, 1);
    if (read.empty()) return yes;
    const NodeId latest = std::ranges::max(read, {}, lateness);
    NodeId element = latest;
    if (const size_t rank = graph_[element].type.shape.size(); rank > 0) {
      element = add_operation(latest, Op::slice, {element}, slice_attrs(Box::whole(Shape(rank, 1))));
      element = add_operation(latest, Op::reshape, {element}, {});
    }
    if (is_complex(graph_[element].type.dtype)) element = add_operation(latest, Op::real, {element}, {});
    element = add_operation(latest, Op::cast, {element}, {static_cast<int64_t>(DType::boolean)});
    return add_operation(latest, Op::bit_or, {element, yes}, {});
  }

  /// Whether the row's region sees the value.
  bool is_seen(NodeId id) const {
    const RegionId home = graph_[id].region;
    for (RegionId region = region_; region != home;) {
      if (region == kRootRegion) return false;
      const NodeId owner = graph_.regions[region].owner;
      if (graph_[owner].op == Op::loop && loop_at(graph_, owner).condition == home) return true;
      region = graph_[owner].region;
    }
    return true;
  }

  /// With an empty body. Its first param is its predicate.
  NodeId add_group(Operands initial, std::span<const LoopId> loops) {
    const auto number = std::ssize(graph_.loops);
    const plan::FrameId frame = frame_of_region(graph_, region_);
    Loop loop{.name = name_for(loops),
              .window = frame == plan::kRootFrame ? 1 : graph_.loops[plan::loop_of(frame)].window,
              .is_group = true};
    loop.node = add(region_, {.op = Op::loop, .type = {DType::boolean, {0}}, .operands = initial, .attrs = {number}});
    for (RegionId* region : {&loop.condition, &loop.body}) {
      *region = graph_.regions.size();
      graph_.regions.push_back({.owner = loop.node});
    }
    for (const NodeId value : initial) {
      loop.params.push_back(add(
          loop.condition, {.op = Op::param, .type = graph_[value].type, .attrs = {number, std::ssize(loop.params)}}));
    }
    graph_.regions[loop.condition].results = {loop.params.front()};
    return graph_.loops.emplace_back(std::move(loop)).node;
  }

  std::string name_for(std::span<const LoopId> loops) {
    LoopId first = loops.front();
    if (graph_.loops[first].is_group) first = firsts_.at(first);
    firsts_[graph_.loops.size()] = first;
    std::string name = graph_.loops[first].name + " to " + graph_.loops[loops.back()].name;
    while (!names_.insert(name).second) name += '\'';
    return name;
  }

  NodeId add_operation(NodeId like, Op op, Operands operands, Attrs attrs) {
    Type type = infer_type(graph_, op, operands, attrs);
    return add(region_, {op, kUnplaced, graph_[like].pin, region_, graph_[like].source, std::move(type),
                         std::move(operands), std::move(attrs)});
  }

  NodeId add_scalar(DType dtype, char each_byte) {
    const auto [known, is_new] = scalars_.try_emplace({dtype, each_byte}, graph_.nodes.size());
    if (!is_new) return known->second;
    graph_.nodes.push_back({.op = Op::constant, .type = {dtype, {}}, .attrs = {std::ssize(graph_.constants)}});
    graph_.constants.emplace_back(Bytes(size_of(dtype), each_byte));
    values_.emplace_back();
    return known->second;
  }

  NodeId add(RegionId region, Node node) {
    node.region = region;
    graph_.regions[region].nodes.push_back(graph_.nodes.size());
    graph_.nodes.push_back(std::move(node));
    values_.emplace_back();
    return graph_.nodes.size() - 1;
  }

  Graph graph_;
  std::vector<Value> values_;
  std::map<std::pair<DType, char>, NodeId> scalars_;
  absl::flat_hash_set<std::string> names_;
  absl::flat_hash_map<LoopId, LoopId> firsts_;  ///< Of each group, its first loop that is none.
  RegionId region_ = kRootRegion;
  std::vector<size_t> cuts_;
};

}  // namespace

std::optional<Graph> group_loops(const Graph& graph, const Grouping& grouping) {
  if (std::ranges::any_of(graph.loops, &Loop::is_group)) return std::nullopt;
  std::optional<Grouper> grouper;
  for (RegionId region = 0; region < graph.regions.size(); ++region) {
    const std::optional<Row> row = find_row(graph, region, grouping);
    if (row) (grouper ? *grouper : grouper.emplace(graph)).group(*row);
  }
  if (!grouper) return std::nullopt;
  Graph grouped = std::move(*grouper).finish();
  if (grouped.loops.size() == graph.loops.size()) return std::nullopt;  // No group was affordable.
  return grouped;
}

}  // namespace loomsplit::partition
