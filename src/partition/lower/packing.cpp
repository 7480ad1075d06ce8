#include "partition/lower/packing.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <utility>

#include "graph/packed_matrix.h"
#include "graph/validate.h"
#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/lower/lean_products.h"

namespace loomsplit::partition {
namespace {

using Nodes = std::span<const NodeId>;
using Key = std::tuple<RegionId, Rank, Operands, Attrs>;

/// The first machine stands for all.
bool fills_bus(const Target& target) {
  const uint32_t machine = target.machines.front();
  uint32_t cores = 0;
  for (size_t rank = 0; rank < target.machines.size(); ++rank)
    cores += target.machines[rank] == machine ? target.team_of(rank) : 0;
  const MachineSpeed speed = target.speed_of(machine);
  // Even a few cores get a little less together than each does alone.
  constexpr double kLeastExcess = 1.5;
  return cores * speed.core_bytes_a_ns > kLeastExcess * speed.machine_bytes_a_ns;
}

class Packer {
 public:
  Packer(Graph& graph, bool is_bus_full) : graph_(graph), editor_(graph), is_bus_full_(is_bus_full) {}

  void run() {
    const LeanProducts lean(graph_);
    if (std::ranges::any_of(graph_.nodes, reads_rows_by_slot, &Node::op)) pick_in_products();
    for_each_node(graph_, [&](NodeId id) {
      if (can_pack(graph_[id]) && is_repeated(graph_[id])) repeated_.insert(matrix_of(graph_[id]));
    });
    for_each_node(graph_, [&](NodeId id) {
      // A product outside the loop gains too, once the matrix is packed anyway.
      const bool packs = can_pack(graph_[id]) && repeated_.contains(matrix_of(graph_[id]));
      packs ? pack(id) : lean.choose(graph_, editor_, id);
    });
    editor_.finish();
  }

 private:
  /// The parts of a vector, of which the worker itself has the one at `own`.
  struct Vector {
    Operands parts;
    size_t own = 0;
  };

  int64_t elements_of(Nodes values) const {
    int64_t elements = 0;
    for (const NodeId value : values) elements += graph_[value].type.elements();
    return elements;
  }

  bool can_pack(const Node& node) const {
    const auto fits = [&](NodeId operand) { return graph_[operand].type.elements() < kMostPackedCount / 2; };
    return node.op == Op::spmv && is_float(node.type.dtype) && node.type.shape.size() == 1 &&
           node.type.elements() > 0 && std::ranges::all_of(node.operands, fits);
  }

  bool is_repeated(const Node& product) const {
    return outermost_loop(product, Nodes(product.operands).first(3)).has_value();
  }

  PackedColumns columns_of(const Vector& vector) const {
    const Nodes parts(vector.parts);
    return {elements_of(parts.first(vector.own)), elements_of(parts.first(vector.own + 1)), elements_of(parts)};
  }

  Key matrix_of(const Node& product) const {
    const Operands arrays(product.operands.begin(), product.operands.begin() + 3);
    const std::optional<NodeId> loop = outermost_loop(product, arrays);
    return {loop ? graph_[*loop].region : product.region, product.rank, arrays, columns_of(parts_of(product)).attrs()};
  }

  /// Of those around a node that make none of the values.
  std::optional<NodeId> outermost_loop(const Node& node, Nodes values) const {
    std::optional<NodeId> loop;
    for (RegionId region = node.region; region != kRootRegion;) {
      const NodeId owner = graph_.regions[region].owner;
      const auto is_inside = [&](NodeId value) {
        return graph_[value].region != kRootRegion && graph_.regions[graph_[value].region].owner == owner;
      };
      if (std::ranges::any_of(values, is_inside)) break;
      if (graph_[owner].op == Op::loop) loop = owner;
      region = graph_[owner].region;
    }
    return loop;
  }

  Vector parts_of(const Node& product) const {
    const Node& x = graph_[product.operands[3]];
    if (x.op != Op::concatenate || x.rank != product.rank || x.region != product.region) return {{product.operands[3]}};
    const auto own_elements = [&](NodeId part) {
      return graph_[part].rank == product.rank ? graph_[part].type.elements() : -1;
    };
    // With a small share among many parts, no row is interior, and the others' parts would be joined anyway.
    const auto own = std::ranges::max_element(x.operands, {}, own_elements);
    if (x.operands.size() > 3 && 2 * own_elements(*own) < x.type.elements()) return {{product.operands[3]}};
    return {x.operands, static_cast<size_t>(own - x.operands.begin())};
  }

  NodeId add(NodeId before, const Node& like, Op op, Operands operands, Attrs attrs) {
    Type type = infer_type(graph_, op, operands, attrs);
    return editor_.insert_before(before, {op, like.rank, kUnpinned, kRootRegion, like.source, std::move(type),
                                          std::move(operands), std::move(attrs)});
  }

  /// Products of one matrix share it.
  NodeId add_outside(NodeId id, Op op, const Operands& operands, const Attrs& attrs) {
    const Node product = graph_[id];
    const NodeId before = outermost_loop(product, operands).value_or(id);
    const auto [made, added] = packed_.try_emplace({graph_[before].region, product.rank, operands, attrs});
    if (added) made->second = add(before, product, op, operands, attrs);
    return made->second;
  }

  NodeId joined(NodeId before, const Node& product, Nodes parts, NodeId own) {
    if (parts.empty()) return add(before, product, Op::slice, {own}, slice_attrs(Box{{0}, {0}}));
    return parts.size() == 1 ? parts[0] : add(before, product, Op::concatenate, {parts.begin(), parts.end()}, {0});
  }

  void pack(NodeId id) {
    const Node product = graph_[id];
    const NodeId indptr = product.operands[0], indices = product.operands[1], data = product.operands[2];
    const auto [parts, position] = parts_of(product);
    const Nodes before = Nodes(parts).first(position), after = Nodes(parts).subspan(position + 1);
    const NodeId own = parts[position];
    const PackedColumns columns = columns_of({parts, position});

    const NodeId pattern = add_outside(id, Op::pack_pattern, {indptr, indices}, columns.attrs());
    const NodeId entries = add_outside(id, Op::pack_entries, {pattern, indptr, data}, {is_bus_full_ ? 1 : 0});
    NodeId rows =
        add(id, product, Op::interior_product, {pattern, entries, own}, {product.type.elements(), columns.own_begin});
    if (parts.size() > 1) {
      const NodeId low = joined(id, product, before, own), high = joined(id, product, after, own);
      rows = add(id, product, Op::boundary_product, {rows, pattern, entries, low, own, high}, {});
    }
    editor_.replace(id, rows);
  }

  /// An operation on slots reads the rows that it needs where they lie, if nothing else reads their copies.
  void pick_in_products() {
    std::vector<uint32_t> reads(graph_.nodes.size());
    std::vector<NodeId> products;
    for_each_node(graph_, [&](NodeId id) {
      for (const NodeId operand : graph_[id].operands) ++reads[operand];
      if (reads_rows_by_slot(graph_[id].op)) products.push_back(id);
    });
    for (const Region& region : graph_.regions) {
      for (const NodeId result : region.results) ++reads[result];
    }
    for (const NamedValue& output : graph_.outputs) ++reads[output.node];
    for (const NodeId id : products) {
      NodeId rows = graph_[id].operands.back();
      if (reads[rows] == 1 && graph_[rows].op == Op::reshape) rows = graph_[rows].operands[0];
      if (reads[rows] == 1) pick_in(id, rows);
    }
  }

  void pick_in(NodeId id, NodeId rows) {
    const Node lookup = graph_[rows];
    if ((lookup.op != Op::take && lookup.op != Op::pick) || lookup.attrs != Attrs{0} ||
        lookup.rank != graph_[id].rank || lookup.region != graph_[id].region)
      return;
    const NodeId indices = lookup.operands[1];
    const int64_t size = graph_[lookup.operands[0]].type.shape[0];
    const Shape wanted = graph_[graph_[id].operands.back()].type.shape;
    if (graph_[indices].type != Type{DType::int32, {wanted[0], wanted[1]}} || size == 0) return;
    const auto as_wanted = [&](NodeId table) {
      Shape shape(wanted.begin() + 1, wanted.end());
      shape[0] = graph_[table].type.shape[0];
      return shape == graph_[table].type.shape ? table : add(id, lookup, Op::reshape, {table}, shape);
    };
    const NodeId own = as_wanted(lookup.operands[0]),
                 more = lookup.operands.size() > 2 ? as_wanted(lookup.operands[2]) : own;
    graph_[id].attrs.push_back(static_cast<int64_t>(std::exchange(graph_[id].op, Op::picked_slots)));
    graph_[id].operands.back() = indices;
    graph_[id].operands.insert(graph_[id].operands.end(), {own, more});
    if (lookup.op == Op::pick) return;
    // What is left of it fails as it would have.
    const NodeId stray = outermost_loop(lookup, {&indices, 1})
                             ? add_outside(rows, Op::first_stray, {indices}, {-size, size})
                             : add(rows, lookup, Op::first_stray, {indices}, {-size, size});
    Node& check = graph_[rows];
    check.op = Op::ravel_index, check.type = graph_[stray].type;
    check.operands = {stray}, check.attrs = index_check_attrs(size, Op::take);
  }

  Graph& graph_;
  Editor editor_;
  bool is_bus_full_;
  std::set<Key> repeated_;  ///< The matrices that a loop multiplies by.
  std::map<Key, NodeId> packed_;
};

}  // namespace

void choose_kernels(Graph& graph, const Target& target) { Packer(graph, fills_bus(target)).run(); }

}  // namespace loomsplit::partition
