#include "partition/traffic/mirrors.h"

#include <algorithm>
#include <map>

#include "partition/common/cost.h"
#include "partition/common/editor.h"
#include "partition/common/stages.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr size_t kMostCopiedOperations = 8;

/// A param, or one box of it, that another worker reads.
struct Halo {
  NodeId value = 0;
  NodeId param = 0;
  Rank reader = 0;

  auto operator<=>(const Halo&) const = default;
};

/// How the param's next value comes about.
struct LastStep {
  std::vector<NodeId> operations;  ///< Each after its operands.
  std::vector<NodeId> arrays;      ///< What it reads, besides the param and scalars.
  bool waits_for_scalar = false;
  size_t visits = 0;
};

class Mirrorer {
 public:
  explicit Mirrorer(Graph& graph)
      : graph_(graph),
        editor_(graph),
        participants_(find_participants(graph)),
        stages_(find_stages(graph, participants_)) {}

  void run() {
    for (LoopId loop = 0; loop < graph_.loops.size(); ++loop) {
      for (const auto& [halo, readers] : find_halos(graph_.loops[loop])) {
        LastStep step;
        if (trace(halo, next_of(halo), step) && pays(halo, step)) mirror(loop, halo, step, readers);
      }
    }
    editor_.finish();
  }

 private:
  NodeId next_of(const Halo& halo) const { return sources_of(graph_, halo.param).front(); }
  const Loop& loop_of(const Halo& halo) const { return graph_.loops[loop_id_of(graph_[halo.param])]; }

  std::map<Halo, std::vector<NodeId>> find_halos(const Loop& loop) const {
    std::map<Halo, std::vector<NodeId>> halos;
    for (const NodeId id : graph_.regions[loop.body].nodes) {
      if (!has_kernel(graph_[id].op)) continue;
      for (const NodeId value : graph_[id].operands) {
        const Node& part = graph_[value];
        if (part.rank == graph_[id].rank || !is_directly_in(part, loop)) continue;
        const NodeId param = part.op == Op::slice ? part.operands[0] : value;
        const Node& whole = graph_[param];
        if (whole.op != Op::param || whole.region != loop.condition || whole.rank != part.rank) continue;
        if (part.op != Op::slice || box_of_slice(part)) halos[{value, param, graph_[id].rank}].push_back(id);
      }
    }
    return halos;
  }

  /// Returns whether the reader could compute its part of `id`.
  bool trace(const Halo& halo, NodeId id, LastStep& step) const {
    if (id == halo.param || std::ranges::count(step.operations, id) + std::ranges::count(step.arrays, id) > 0) {
      return true;
    }
    if (id >= stages_.size()) return false;
    const Node& node = graph_[id];
    const Stage last = stages_[next_of(halo)];
    const bool inside = is_directly_in(node, loop_of(halo));
    if (node.type.elements() == 1 && id != next_of(halo)) {
      step.waits_for_scalar |= node.region == loop_of(halo).body && stages_[id].hops + 1 >= last.hops;
      return !inside || node.rank == halo.reader || participants_.reads_remotely(halo.reader, id);
    }
    if (node.type.shape != graph_[halo.param].type.shape) return false;
    if (inside && node.rank != graph_[halo.param].rank) return false;
    if (node.region != loop_of(halo).body || stages_[id] < last) {
      step.arrays.push_back(id);
      return true;
    }
    if (!is_elementwise(node.op) || !is_light(node.op) || ++step.visits > kMostCopiedOperations) return false;
    if (!std::ranges::all_of(node.operands, [&](NodeId operand) { return trace(halo, operand, step); })) return false;
    step.operations.push_back(id);
    return true;
  }

  /// No more may cross than before.
  bool pays(const Halo& halo, const LastStep& step) const {
    const auto is_sent = [&](NodeId array) { return is_directly_in(graph_[array], loop_of(halo)); };
    return step.waits_for_scalar && !step.operations.empty() && std::ranges::count_if(step.arrays, is_sent) <= 1;
  }

  /// The halo's box of an array that has the param's shape.
  NodeId cut(const Halo& halo, NodeId array) {
    if (halo.value == halo.param) return array;
    Node slice = graph_[halo.value];
    slice.operands = {array};
    slice.type.dtype = graph_[array].type.dtype;
    slice.rank = is_ambient(graph_[array]) ? halo.reader : graph_[array].rank;
    const Loop& loop = loop_of(halo);
    return is_directly_in(graph_[array], loop) ? editor_.append(loop.body, slice)
                                               : editor_.insert_before(loop.node, slice);
  }

  void mirror(LoopId id, const Halo& halo, const LastStep& step, const std::vector<NodeId>& readers) {
    Loop& loop = graph_.loops[id];
    const Shape shape = graph_[halo.value].type.shape;
    Node param = graph_[halo.param];
    param.rank = halo.reader;
    StatePart part = part_of(param);
    part.mirror = true;
    if (halo.value != halo.param) part.box = box_of_slice(graph_[halo.value])->outside(part.box);
    set_part(param, id, loop.params.size(), part);
    const NodeId mirror = editor_.prepend(loop.condition, param);

    std::map<NodeId, NodeId> copy_of{{halo.param, mirror}};
    for (const NodeId array : step.arrays) copy_of[array] = cut(halo, array);
    for (const NodeId operation : step.operations) {
      Node copy = graph_[operation];
      copy.rank = halo.reader;
      copy.type.shape = shape;
      for (NodeId& operand : copy.operands) operand = copy_of.try_emplace(operand, operand).first->second;
      copy_of[operation] = editor_.append(loop.body, copy);
    }
    const NodeId initial = cut(halo, sources_of(graph_, halo.param).back());
    const NodeId next = copy_of.at(next_of(halo));
    loop.params.push_back(mirror);
    graph_[loop.node].operands.push_back(initial);
    graph_.regions[loop.body].results.push_back(next);
    for (const NodeId reader : readers) std::ranges::replace(graph_[reader].operands, halo.value, mirror);
  }

  Graph& graph_;
  Editor editor_;
  Participants participants_;
  std::vector<Stage> stages_;
};

}  // namespace

void mirror_halos(Graph& graph) { Mirrorer(graph).run(); }

}  // namespace loomsplit::partition
