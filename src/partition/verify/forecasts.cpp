#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "partition/common/failures.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/structure.h"
#include "partition/verify/rules.h"

namespace loomsplit::partition::rules {
namespace {

using Kind = ForecastBranch::Kind;

/// Follows the values of one loop that mustn't be trusted: what was done on a guess, and the params that a restart
/// makes zeros. Each loses that doubt only in the true arm of the branch that vouches for it.
class ForecastChecker {
 public:
  ForecastChecker(const Graph& graph, const Loop& loop) : graph_(graph), loop_(loop) {}

  void run() && {
    for (const RegionId region : {loop_.condition, loop_.body})
      for_each_node(
          graph_, [&](NodeId id) { visit(id); }, region);
    expect(branches_ == std::vector{Kind::primed, Kind::trusting, Kind::right}, loop_.node, "lacks a branch");
    expect(!is_doubted(predicate_of(graph_, loop_)), loop_.node, "decides by a value that may be wrong");
    for (const NodeId param : loop_.params) {
      const auto doubt = vouched_by_.find(sources_of(graph_, param).front());
      const bool is_sound =
          doubt == vouched_by_.end() || (part_of(graph_[param]).rows == 0 && doubt->second == Kind::primed);
      expect(is_sound, param, "carries a value that may be wrong");
    }
  }

 private:
  void expect(bool ok, NodeId id, std::string_view what) const {
    ensure(ok, "the plan is wrong for the forecast of loop '{}': %{} {}", loop_.name, id, what);
  }
  bool is_doubted(NodeId value) const { return vouched_by_.contains(value); }

  void visit(NodeId id) {
    const Node& node = graph_[id];
    if (node.op == Op::param) {
      if (part_of(node).rows == 0 && is_for_forecast(id)) vouched_by_[id] = Kind::primed;
    } else if (node.op == Op::branch) {
      if (const auto form = ForecastBranch::of(node); form && form->kind <= Kind::right)
        branches_.push_back(form->kind);
    } else if (node.op == Op::result) {
      visit_result(id);
    } else {
      visit_operation(id);
    }
  }

  bool is_for_forecast(NodeId param) {
    for (const NodeId id : graph_.regions[loop_.body].nodes) {
      if (!primed_.empty()) break;
      const auto form = ForecastBranch::of(graph_[id]);
      if (form && form->kind == Kind::primed) primed_ = graph_.regions[branch_at(graph_, id).arms[1]].results;
    }
    return std::ranges::count(primed_, param) > 0;
  }

  /// A packed product fails only if the `spmv` of its pattern would.
  Node as_written(const Node& node) const {
    if (node.op != Op::interior_product && node.op != Op::boundary_product) return node;
    const Node& pattern = graph_[node.operands[node.op == Op::interior_product ? 0 : 1]];
    return {.op = Op::spmv, .type = node.type, .operands = pattern.operands};
  }

  void visit_operation(NodeId id) {
    const Node& node = graph_[id];
    const bool reports = !has_kernel(node.op) || may_fail(graph_, as_written(node));
    expect(!reports || is_directly_in(node, loop_), id, "may fail or log in an arm");
    for (const NodeId operand : node.operands) {
      if (!is_doubted(operand)) continue;
      expect(!reports, id, "reports on a value that may be wrong");
      const Kind voucher = vouched_by_.at(operand);
      vouched_by_[id] = voucher;
    }
  }

  void visit_result(NodeId id) {
    const auto form = ForecastBranch::of(graph_[graph_[id].operands[0]]);
    expect(form.has_value(), id, "is the result of another branch or loop");
    const auto sources = sources_of(graph_, id);
    const auto if_true = vouched_by_.find(sources.front());
    expect(!is_doubted(sources.back()) && (if_true == vouched_by_.end() || if_true->second == form->kind), id,
           "passes on a value that may be wrong");
    if (position_of(graph_[id]) >= form->sure_results) vouched_by_[id] = Kind::right;
  }

  const Graph& graph_;
  const Loop& loop_;
  std::vector<Kind> branches_;
  std::vector<NodeId> primed_;  ///< What the first branch takes from the last iteration.
  absl::flat_hash_map<NodeId, Kind> vouched_by_;
};

}  // namespace

void check_forecasts(const plan::Plan& plan) {
  const Graph& graph = plan.graph;
  for (const Branch& branch : graph.branches) {
    const auto form = ForecastBranch::of(graph[branch.node]);
    if (!form) continue;
    const LoopId loop = plan::loop_of(frame_of_region(graph, graph[branch.node].region));
    if (form->kind == Kind::trusting) ForecastChecker(graph, graph.loops[loop]).run();
    // Only then does the leader leave the odd iterations unmarked.
    ensure(form->kind != Kind::odd || (branch.period == 2 && plan.loops[loop].participants.size() == 1),
           "the plan could save loop '{}' while its arrays lag", graph.loops[loop].name);
  }
}

}  // namespace loomsplit::partition::rules
