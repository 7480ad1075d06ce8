// An indexed update that copies its array makes filling that array quadratic.
#include <gtest/gtest.h>

#include <functional>

#include "graph/builder.h"
#include "graph/prune.h"
#include "reference/interpreter.h"

namespace loomsplit::reference {
namespace {

constexpr int64_t kLength = 8;

class History : public GraphBuilder {
 public:
  using Body = std::function<NodeId(NodeId i, NodeId array)>;

  NodeId loop(NodeId initial, const Body& body) {
    const Values state = begin_loop({scalar(int64_t{0}), initial});
    begin_body(op(Op::less, {state[0], scalar(kLength)}));
    const NodeId next = body(state[0], state[1]);
    return end_loop({op(Op::add, {state[0], scalar(int64_t{1})}), next})[1];
  }

  NodeId get(NodeId array, NodeId i) { return op(Op::take, {array, i}, {0}); }
  NodeId set(NodeId array, NodeId i, NodeId value) {
    return op(Op::dynamic_update_slice, {array, op(Op::reshape, {value}, {1}), i});
  }
  NodeId is_early(NodeId i) { return op(Op::less, {i, scalar(kLength / 2)}); }

  /// How often an array of the history's size is made, besides the first.
  int copies(const Body& body) {
    output("y", loop(op(Op::iota, {}, {kLength}), body));
    struct Counter : Observer {
      void on_new_buffer(NodeId node) override { count += graph[node].type.elements() == kLength ? 1 : 0; }
      Graph graph;
      int count = -1;
    } counter;
    counter.graph = prune(finish());
    run_local(counter.graph, {}, {.observer = &counter});
    return counter.count;
  }
};

TEST(Updates, AreInPlaceInEitherArmOfABranch) {
  for (const bool in_first : {false, true}) {
    History b;
    const auto body = [&](NodeId i, NodeId array) {
      b.begin_branch(b.is_early(i));
      b.begin_else({in_first ? b.set(array, i, i) : array});
      return b.end_branch({in_first ? array : b.set(array, i, i)})[0];
    };
    EXPECT_EQ(b.copies(body), 0);
  }
}

TEST(Updates, AreInPlaceInAnInnerLoop) {
  History b;
  const auto body = [&](NodeId i, NodeId outer) {
    return b.loop(outer, [&](NodeId j, NodeId array) { return b.set(array, j, i); });
  };
  EXPECT_EQ(b.copies(body), 0);
}

TEST(Updates, AreInPlaceThoughTheOldArrayIsReadAfterwards) {
  History b;
  const auto body = [&](NodeId i, NodeId array) {
    const NodeId updated = b.set(array, i, i);
    return b.set(updated, i, b.get(array, i));
  };
  EXPECT_EQ(b.copies(body), 0);
}

TEST(Updates, CopyWhenTheReadOfTheOldArrayNeedsTheNew) {
  History b;
  const auto body = [&](NodeId i, NodeId array) {
    const NodeId updated = b.set(array, i, i);
    return b.set(updated, i, b.get(array, b.get(updated, i)));
  };
  EXPECT_EQ(b.copies(body), kLength);
}

TEST(Updates, AChainOfElementwiseOperationsNeedsOneBuffer) {
  History b;
  EXPECT_EQ(b.copies([&](NodeId i, NodeId array) { return b.op(Op::neg, {b.op(Op::add, {array, i})}); }), 0);
}

}  // namespace
}  // namespace loomsplit::reference
