#include "partition/expand/expand.h"

#include <algorithm>
#include <span>

#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/expand/movement.h"
#include "partition/expand/operations.h"
#include "partition/expand/outputs.h"
#include "partition/expand/points.h"
#include "partition/expand/saves.h"
#include "partition/layout/views.h"

namespace loomsplit::partition {
namespace {

/// One value of a loop's state or a branch's results, or one cell of it.
struct Port {
  size_t position = 0;
  Cell cell;
};

class Expander {
 public:
  Expander(Graph& graph, const Layouts& layouts, Patterns& patterns, const Target& target)
      : graph_(graph),
        layouts_(layouts),
        target_(target),
        emitter_(graph),
        pieces_(graph, emitter_, target),
        indexing_{layouts, patterns, RowLists(pieces_), {indexing_.lists, OwnersTerms(pieces_, layouts, patterns)}} {}

  void run() && {
    emitter_.open(kRootRegion);
    expand_nodes(std::vector(graph_.regions[kRootRegion].nodes));
    for (NamedValue& output : graph_.outputs) output.node = divide_output(pieces_, layouts_, output.node, target_);
    pieces_.finish();
    emitter_.close();
    unlist_unread(graph_);
  }

 private:
  using Nodes = std::span<const NodeId>;

  void expand_nodes(Nodes nodes) {
    for (size_t i = 0; i < nodes.size(); ++i) {
      const Op op = graph_[nodes[i]].op;
      emitter_.set_source(graph_[nodes[i]].source);
      if (op == Op::loop) expand_loop(nodes[i], nodes.subspan(i + 1));
      if (op == Op::branch) expand_branch(nodes[i], nodes.subspan(i + 1));
      if (is_ambient(graph_[nodes[i]])) emitter_.keep(nodes[i]);
      if (is_work(graph_[nodes[i]])) expand_operation(nodes[i]);
    }
  }

  void expand_operation(NodeId id) {
    const Node& node = graph_[id];
    if (is_save(node) && divide_save(pieces_, layouts_, id, target_)) return;
    if (const std::optional<NodeId> points = read_points(pieces_, layouts_, id))
      return pieces_.store(id, {{Box::whole(graph_[id].type.shape), *points}});
    const Layout* layout = layouts_.of(id);
    const bool may_dissolve = node.rank == kUnplaced || layout != nullptr || node.op == Op::shard;
    if (may_dissolve && (is_view(graph_, node) || is_weight_[id]) && pieces_.see_through(id)) {
      if (!pieces_.is_replaced(id)) emitter_.keep(id);
      return;
    }
    if (layout != nullptr) return pieces_.store(id, divide_operation(pieces_, indexing_, id, *layout));
    const Rank rank = node.rank;
    if (shifts_boxes(node.op) && node.type.elements() > 0 && reads_replaced(node)) {
      // Only what it keeps of its operands needs to come.
      const Box box = Box::whole(node.type.shape);
      return pieces_.store(id, {{box, move_box(pieces_, id, box, rank)}});
    }
    Operands operands = node.operands;
    for (NodeId& operand : operands) operand = pieces_.fetch_whole(operand, rank);
    if (operands != graph_[id].operands) pieces_.remember(id);
    graph_[id].operands = std::move(operands);
    emitter_.keep(id);
  }

  bool reads_replaced(const Node& node) const {
    return std::ranges::any_of(node.operands, [&](NodeId operand) { return pieces_.is_replaced(operand); });
  }

  std::vector<Port> ports_of(Nodes values) const {
    std::vector<Port> ports;
    for (size_t position = 0; position < values.size(); ++position) {
      const Shape& shape = graph_[values[position]].type.shape;
      if (const Layout* layout = layouts_.of(values[position])) {
        for (const Cell& cell : cells_of(*layout, shape)) ports.push_back({position, cell});
      } else {
        ports.push_back({position, {Box::whole(shape), kUnplaced}});
      }
    }
    return ports;
  }

  std::vector<NodeId> fetch_for(const std::vector<Port>& ports, const auto values) {
    std::vector<NodeId> fetched;
    fetched.reserve(ports.size());
    for (const auto& [position, cell] : ports)
      fetched.push_back(pieces_.fetch_dense(values[position], cell.box, cell.rank));
    return fetched;
  }

  /// Lists a node for each port, like the param or result of its position.
  std::vector<NodeId> add_nodes_for(const std::vector<Port>& ports, Nodes values) {
    std::vector<NodeId> added;
    std::vector<Tiles> tiles(values.size());
    for (const auto& [position, cell] : ports) {
      if (cell.rank == kUnplaced) {
        emitter_.keep(added.emplace_back(values[position]));
        continue;
      }
      Node piece = graph_[values[position]];
      piece.rank = cell.rank;
      piece.type.shape = cell.box.size;
      tiles[position].push_back({cell.box, added.emplace_back(emitter_.add(std::move(piece)))});
    }
    for (size_t position = 0; position < values.size(); ++position) {
      if (!tiles[position].empty()) pieces_.store(values[position], std::move(tiles[position]));
    }
    return added;
  }

  void add_results(NodeId owner, const std::vector<Port>& ports, Nodes results) {
    emitter_.keep(owner);
    for (int64_t position = 0; const NodeId result : add_nodes_for(ports, results)) graph_[result].attrs = {position++};
  }

  void expand_region(RegionId region, const std::vector<Port>& ports) {
    emitter_.open(region);
    expand_nodes(std::vector(graph_.regions[region].nodes));
    graph_.regions[region].results = fetch_for(ports, graph_.regions[region].results);
    emitter_.close();
  }

  void expand_loop(NodeId id, Nodes following) {
    const LoopId number = loop_id_of(graph_[id]);
    const Loop loop = graph_.loops[number];  // Exchanges add loops.
    const std::vector<NodeId>& params = loop.params;
    const std::vector<Port> ports = ports_of(params);
    const std::vector<NodeId> initial = fetch_for(ports, graph_[id].operands);
    graph_[id].operands.assign(initial.begin(), initial.end());

    std::vector<uint32_t> saved_as;
    for (const NodeId param : params) saved_as.push_back(part_of(graph_[param]).position);
    emitter_.open(loop.condition);
    const std::vector<NodeId> pieces = graph_.loops[number].params = add_nodes_for(ports, params);
    for (size_t port = 0; port < ports.size(); ++port) {
      set_part(graph_[pieces[port]], number, port, {saved_as[ports[port].position], ports[port].cell.box});
    }
    expand_nodes(std::vector(graph_.regions[loop.condition].nodes));
    graph_.regions[loop.condition].results = {pieces_.fetch_whole(predicate_of(graph_, loop), kUnplaced)};
    emitter_.close();

    expand_region(loop.body, ports);
    add_results(id, ports, following.first(params.size()));
  }

  void expand_branch(NodeId id, Nodes following) {
    const auto arms = branch_at(graph_, id).arms;
    const Nodes results = following.first(graph_.regions[arms[0]].results.size());
    const std::vector<Port> ports = ports_of(results);
    const NodeId predicate = pieces_.fetch_whole(graph_[id].operands[0], kUnplaced);
    graph_[id].operands = {predicate};
    for (const RegionId arm : arms) expand_region(arm, ports);
    add_results(id, ports, results);
  }

  Graph& graph_;
  const Layouts& layouts_;
  const Target& target_;
  const std::vector<bool> is_weight_ = find_weights(graph_);
  Emitter emitter_;
  Pieces pieces_;
  Indexing indexing_;
};

}  // namespace

void expand(Graph& graph, const Layouts& layouts, Patterns& patterns, const Target& target) {
  if (layouts.divided.empty() && std::ranges::count(graph.nodes, Op::shard, &Node::op) == 0) return;
  Expander(graph, layouts, patterns, target).run();
}

}  // namespace loomsplit::partition
