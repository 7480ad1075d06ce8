#include "partition/layout/renumbering.h"

#include <algorithm>

#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/simplify/invariants.h"

namespace loomsplit::partition {
namespace {

/// How many times fewer rows must be sent, to repay picking them one by one.
constexpr double kFewerRows = 1.4;
/// This is the one pass whose time and output grow with the data: about a second, and 12 bytes for each of these.
constexpr int64_t kMostEntries = 32 << 20;

using Numbers = std::vector<int32_t>;

/// The order in which a breadth-first search meets the rows. In a mesh, a stretch of it is a band with short borders.
Numbers breadth_first(const Pattern& pattern) {
  Numbers order;
  order.reserve(pattern.rows());
  std::vector<bool> met(pattern.rows());
  const auto meet = [&](int64_t, int64_t row) {
    if (!met[row]) met[row] = true, order.push_back(static_cast<int32_t>(row));
  };
  size_t next = 0;
  for (int64_t seed = 0; seed < pattern.rows(); ++seed) {
    for (meet(0, seed); next < order.size(); ++next) {
      pattern.indices->for_each(pattern.entries_of({order[next], order[next] + 1}), meet);
    }
  }
  return order;
}

ByteView bytes_of(const Numbers& numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(int32_t)};
}

class Renumberer {
 public:
  Renumberer(Graph& graph, Patterns& patterns, const Target& target)
      : graph_(graph),
        editor_(graph),
        patterns_(patterns),
        repeats_(graph),
        target_(target),
        workers_(target.machines.size()) {}

  void run() {
    for_each_node(graph_, [&](NodeId id) {
      if (!may_gain(graph_[id]) || patterns_.of(id) == nullptr) return;
      const auto [found, added] = matrices_.try_emplace({graph_[id].operands[0], graph_[id].operands[1]});
      if (added) found->second = renumbered(*patterns_.of(id));
      if (found->second) rewrite(id, *found->second);
    });
    editor_.finish();
    if (!matrices_.empty()) hoist_invariants(graph_, target_);
  }

 private:
  /// Constants. `rows` and `entries` have the old number for each new one, and `places` the new for each old row.
  struct Matrix {
    NodeId indptr, indices, rows, entries, places;
  };

  bool may_gain(const Node& node) const {
    if (node.op != Op::spmv || node.pin != kUnpinned) return false;
    const Node& data = graph_[node.operands[2]];
    return graph_[node.operands[3]].type.shape[0] == node.type.shape[0] && data.type.elements() <= kMostEntries &&
           (target_.use_every_worker || data.type.elements() >= kLeastSaving * kFewElements * workers_) &&
           repeats_.of(node.region) >= kLeastSaving * repeats_.of(data.region);
  }

  NodeId constant(const Numbers& numbers) {
    return editor_.add_constant({DType::int32, {std::ssize(numbers)}}, Bytes(bytes_of(numbers)));
  }

  std::optional<Matrix> renumbered(const Pattern& pattern) {
    const auto share = static_cast<double>(pattern.rows()) / workers_;
    // A part that is half read is sent whole. The vector and the product then travel once each.
    const double most_halo = std::min(2 * pattern.halo(workers_).rows, share * (workers_ - 1)) / kFewerRows - 2 * share;
    if (most_halo <= 0) return std::nullopt;
    const Numbers rows = breadth_first(pattern);
    Numbers places(rows.size()), indptr{0}, indices, entries;
    for (int32_t place = 0; const int32_t row : rows) places[row] = place++;
    for (const int32_t row : rows) {
      pattern.indices->for_each(pattern.entries_of({row, row + 1}), [&](int64_t entry, int64_t column) {
        entries.push_back(static_cast<int32_t>(entry));
        indices.push_back(places[column]);
      });
      indptr.push_back(static_cast<int32_t>(entries.size()));
    }
    const auto starts = Indices::inspect(DType::int32, bytes_of(indptr), std::ssize(indices) + 1);
    const auto columns = Indices::inspect(DType::int32, bytes_of(indices), pattern.rows());
    const Pattern after{.indices = columns.get(),
                        .starts = starts.get(),
                        .row_count = pattern.rows(),
                        .entry_count = pattern.entries()};
    if (after.halo(workers_).rows > most_halo) return std::nullopt;
    return Matrix{constant(indptr), constant(indices), constant(rows), constant(entries), constant(places)};
  }

  void rewrite(NodeId id, const Matrix& matrix) {
    const Node product = graph_[id];
    const auto add = [&](Op op, Operands operands, Attrs attrs) {
      return editor_.insert_before(id, op, std::move(operands), std::move(attrs));
    };
    const NodeId data = add(Op::take, {product.operands[2], matrix.entries}, {0});
    const NodeId x = add(Op::take, {product.operands[3], matrix.rows}, {0});
    editor_.replace(id,
                    add(Op::take, {add(Op::spmv, {matrix.indptr, matrix.indices, data, x}, {}), matrix.places}, {0}));
  }

  Graph& graph_;
  Editor editor_;
  Patterns& patterns_;
  Repeats repeats_;
  const Target& target_;
  uint32_t workers_;
  std::map<std::pair<NodeId, NodeId>, std::optional<Matrix>> matrices_;
};

}  // namespace

void renumber_matrices(Graph& graph, Patterns& patterns, const Target& target) {
  if (target.machines.size() > 1 && std::ranges::count(graph.nodes, Op::spmv, &Node::op) > 0)
    Renumberer(graph, patterns, target).run();
}

}  // namespace loomsplit::partition
