#include "partition/traffic/sums.h"

#include <algorithm>
#include <bit>
#include <span>

#include "partition/common/editor.h"
#include "partition/common/structure.h"
#include "partition/common/tree.h"

namespace loomsplit::partition {
namespace {

using plan::Rank;

class SumSplitter {
 public:
  SumSplitter(Graph& graph, Editor& editor, NodeId sum) : graph_(graph), editor_(editor), id_(sum), sum_(graph[sum]) {}

  void split(const Target& target) {
    RankSet holders;
    for (const NodeId term : sum_.operands) holders.set(holder(term));
    if (holders.reset(sum_.rank).none() || sum_.operands.size() < 2) return;
    parent_.resize(target.machines.size());
    depth_.resize(target.machines.size());
    for (const Hop hop : span(target, sum_.rank, holders, sum_.type.bytes())) {
      parent_[hop.to] = hop.from;
      depth_[hop.to] = depth_[hop.from] + 1;
    }
    const NodeId total = add(sum_.operands);
    // The last addition stays where the user put the sum, unless that would send two values in place of one.
    if (holders.count() > 1) graph_[total].rank = sum_.rank;
    if (graph_[total].rank == sum_.rank) {
      editor_.replace(id_, total);
    } else {
      graph_[id_].operands = {total};
    }
  }

 private:
  /// A term from further out comes once for many executions, so its home has no part in the sum.
  Rank holder(NodeId term) const {
    const Node& node = graph_[term];
    const bool is_own_param = node.op == Op::param && graph_.loops[loop_id_of(node)].body == sum_.region;
    return !is_ambient(node) && (node.region == sum_.region || is_own_param) ? node.rank : sum_.rank;
  }

  Rank meeting_point(Rank a, Rank b) const {
    while (a != b) {
      Rank& deeper = depth_[a] > depth_[b] ? a : b;
      deeper = parent_[deeper];
    }
    return a;
  }

  NodeId add(std::span<const NodeId> terms) {
    if (terms.size() == 1) return terms[0];
    const Rank first = holder(terms[0]);
    if (std::ranges::all_of(terms, [&](NodeId term) { return holder(term) == first; })) {
      return insert(Op::add_n, terms, first);
    }
    // Adding neighbours level by level is the same as splitting at the largest power of two.
    const size_t half = std::bit_floor(terms.size() - 1);
    const std::array halves{add(terms.first(half)), add(terms.subspan(half))};
    return insert(Op::add, halves, meeting_point(holder(halves[0]), holder(halves[1])));
  }

  NodeId insert(Op op, std::span<const NodeId> operands, Rank rank) {
    return editor_.insert_before(id_, {.op = op,
                                       .rank = rank,
                                       .source = sum_.source,
                                       .type = sum_.type,
                                       .operands{operands.begin(), operands.end()}});
  }

  Graph& graph_;
  Editor& editor_;
  NodeId id_;
  Node sum_;
  std::vector<Rank> parent_;
  std::vector<uint32_t> depth_;
};

}  // namespace

void split_sums(Graph& graph, const Target& target) {
  Editor editor(graph);
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op == Op::add_n) SumSplitter(graph, editor, id).split(target);
  });
  editor.finish();
}

}  // namespace loomsplit::partition
