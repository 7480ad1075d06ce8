// Every other test trusts the reference, so here it is compared with an evaluation that shares no buffers.
#include <gtest/gtest.h>

#include "graph/builder.h"
#include "graph/prune.h"
#include "graph/text.h"
#include "reference/interpreter.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::reference {
namespace {

using Values = GraphBuilder::Values;

const Type kVector{DType::int64, {4}};

/// Loops and branches over vectors of one type, so that any value may take any other's place.
class RandomProgram {
 public:
  explicit RandomProgram(testing::Random& random) : random_(random) {}

  Graph finish() && {
    Values visible = {builder_.input("x", kVector), builder_.constant(kVector, random_.array(kVector))};
    grow(visible, 0);
    for (const NodeId value : some(visible, 3)) builder_.output(std::to_string(outputs_++), value);
    return builder_.finish();
  }

 private:
  NodeId one(const Values& visible) {
    const int64_t reach = std::min<int64_t>(visible.size(), random_.pick({1, 3, 100}));
    return visible[visible.size() - random_.between(1, reach)];
  }

  Values some(const Values& visible, int64_t count) {
    Values values;
    while (std::ssize(values) < count) values.push_back(one(visible));
    return values;
  }

  NodeId operation(const Values& visible) {
    const NodeId x = one(visible), y = one(visible);
    const auto reversed = [&](NodeId value) { return builder_.op(Op::slice, {value}, {3, -1, 4}); };
    switch (random_.between(0, 5)) {
      case 0:
        return builder_.op(random_.pick({Op::sub, Op::threefry}), {x, y});
      case 1:
        return random_.one_in(2) ? reversed(x) : builder_.op(Op::cumsum, {x}, {0});
      case 2:
        return builder_.op(Op::dynamic_update_slice, {x, y, builder_.scalar(int64_t{0})});
      case 3:
        return builder_.op(Op::dynamic_update_slice,
                           {x, builder_.op(Op::slice, {y}, {0, 1, 2}), builder_.scalar(random_.between(0, 2))});
      default:
        return builder_.op(Op::scatter_add, {x, reversed(builder_.op(Op::iota, {}, {4})), y}, {1});
    }
  }

  NodeId parity(NodeId vector) {
    const NodeId sum = builder_.op(Op::sum, {vector}, {0});
    return builder_.op(Op::cast, {builder_.op(Op::bit_and, {sum, builder_.scalar(int64_t{1})})},
                       {static_cast<int64_t>(DType::boolean)});
  }

  Values region(Values visible, int depth, int64_t results) {
    grow(visible, depth + 1);
    return some(visible, results);
  }

  Values loop(Values visible, int depth, int64_t carried) {
    Values initial = some(visible, carried);
    initial.push_back(builder_.scalar(int64_t{0}));
    const Values params = builder_.begin_loop(initial);
    const NodeId count = params.back();
    visible.insert(visible.end(), params.begin(), params.end() - 1);
    NodeId goes_on = builder_.op(Op::less, {count, builder_.scalar(random_.between(0, 3))});
    if (random_.one_in(4)) {
      const NodeId first = builder_.op(Op::less, {count, builder_.scalar(int64_t{2})});
      goes_on = builder_.op(Op::where, {parity(region(visible, depth, 1)[0]), goes_on, first});
    }
    builder_.begin_body(goes_on);
    Values next = region(visible, depth, carried);
    next.push_back(builder_.op(Op::add, {count, builder_.scalar(int64_t{1})}));
    Values results = builder_.end_loop(next);
    results.pop_back();
    return results;
  }

  Values branch(const Values& visible, int depth, int64_t results) {
    builder_.begin_branch(parity(one(visible)));
    builder_.begin_else(region(visible, depth, results));
    return builder_.end_branch(region(visible, depth, results));
  }

  void grow(Values& visible, int depth) {
    for (int64_t count = random_.between(depth == 0 ? 3 : 0, 6); count > 0; --count) {
      const int64_t results = random_.between(1, 3);
      const Values added = depth == 3 || !random_.one_in(depth + 2) ? Values{operation(visible)}
                           : random_.one_in(3)                      ? branch(visible, depth, results)
                                                                    : loop(visible, depth, results);
      visible.insert(visible.end(), added.begin(), added.end());
    }
  }

  testing::Random& random_;
  GraphBuilder builder_;
  int outputs_ = 0;
};

/// Gives each node a value of its own, and copies whatever it passes on.
class PlainEvaluation {
 public:
  PlainEvaluation(const Graph& graph, const Arrays& inputs) : graph_(graph), values_(graph.nodes.size()) {
    for (const auto& [name, node] : graph.inputs) values_[node] = inputs.at(name).data;
  }

  Arrays outputs() && {
    run(kRootRegion);
    Arrays outputs;
    for (const auto& [name, node] : graph_.outputs) outputs[name] = {graph_[node].type, values_[node]};
    return outputs;
  }

 private:
  using State = std::vector<Bytes>;

  State values_of(std::span<const NodeId> nodes) const {
    State state;
    for (const NodeId id : nodes) state.push_back(values_[id]);
    return state;
  }

  State run_loop(const Loop& loop, State state) {
    for (;; state = run(loop.body)) {
      for (size_t i = 0; i < state.size(); ++i) values_[loop.params[i]] = state[i];
      if (run(loop.condition)[0][0] == 0) return state;
    }
  }

  State run(RegionId region) {
    State results;
    for (const NodeId id : graph_.regions[region].nodes) {
      const Node& node = graph_[id];
      const State operands = values_of(node.operands);
      if (node.op == Op::constant) values_[id] = graph_.constants[node.attrs[0]].bytes();
      if (node.op == Op::loop) results = run_loop(graph_.loops[node.attrs[0]], operands);
      if (node.op == Op::branch) results = run(graph_.branches[node.attrs[0]].arms[operands[0][0]]);
      if (node.op == Op::result) values_[id] = results[node.attrs[0]];
      if (has_kernel(node.op)) values_[id] = compute(id, operands);
    }
    return values_of(graph_.regions[region].results);
  }

  Bytes compute(NodeId id, const State& operands) const {
    const kernels::Signature signature = kernels::signature_of(graph_, id);
    ensure(kernels::workspace_bytes(signature) == 0, "the test gives no workspace");
    std::vector<const void*> pointers;
    for (const Bytes& operand : operands) pointers.push_back(operand.data());
    Bytes result = testing::garbage(signature.result.bytes());
    kernels::make_kernel(signature)->run(result.data(), pointers.data(), nullptr);
    return result;
  }

  const Graph& graph_;
  std::vector<Bytes> values_;
};

TEST(Buffers, SharingThemChangesNoResultOfARandomProgram) {
  for (int seed = 0; seed < 2000; ++seed) {
    testing::Random random(seed);
    const Graph graph = RandomProgram(random).finish();
    const Arrays inputs{{"x", {kVector, random.array(kVector)}}};
    const Arrays expected = PlainEvaluation(graph, inputs).outputs();
    ASSERT_TRUE(run_local(graph, inputs) == expected) << "seed " << seed << "\n" << to_string(graph);
    ASSERT_TRUE(run_local(prune(graph), inputs) == expected) << "pruned, seed " << seed << "\n" << to_string(graph);
    ASSERT_EQ(to_string(prune(prune(graph))), to_string(prune(graph))) << "seed " << seed;
  }
}

}  // namespace
}  // namespace loomsplit::reference
