#include "coordinator/scheduler/records/meaning.h"

#include <gtest/gtest.h>

#include "coordinator/scheduler/records/compiled.h"
#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/simplify/groups.h"

namespace loomsplit::coordinator {
namespace {

/// Each change of the graph stands for a compiler that makes something else of it.
struct Row {
  int loops = 1;
  bool changes_both = true;
  int logs = 1;
  bool swaps = false;

  Graph graph() const {
    GraphBuilder builder;
    const NodeId limit = builder.input("limit", {DType::int64, {}}), start = builder.input("x", {DType::float64, {64}});
    std::vector<NodeId> state{builder.scalar(int64_t{1}), start, start};
    for (int loop = 0; loop < loops; ++loop) {
      state = builder.begin_loop(state);
      builder.begin_body(builder.op(Op::less, {state[0], limit}));
      for (int log = 0; log < logs; ++log) builder.emit("count", state[0]);
      state[0] = builder.op(Op::add, {state[0], state[0]});
      state[1] = builder.op(Op::add, {builder.op(Op::shard, {state[1]}, {0}), state[2]});
      if (changes_both) state[2] = builder.op(Op::sin, {state[2]});
      builder.save("x", state[1]);
      state = builder.end_loop(state);
      if (swaps) std::swap(state[1], state[2]);
    }
    builder.output("y", builder.op(Op::add, {state[1], state[2]}));
    return prune(builder.finish());
  }
};

store::Digest meaning_of(const Graph& graph, size_t workers = 1) {
  partition::Target target{.use_every_worker = true};
  for (uint32_t machine = 0; machine < workers; ++machine) target.machines.push_back(machine);
  return compile_graph(graph, {}, {}, target, [](ByteView /*annex*/) { return store::Blob(); }).meaning;
}

TEST(Meaning, IsTheSameAtEveryWidth) {
  for (const Row& row : {Row{}, Row{.loops = 12}}) EXPECT_EQ(meaning_of(row.graph()), meaning_of(row.graph(), 3));
}

TEST(Meaning, DependsOnWhatIsCarriedAndLogged) {
  for (const Row& row : {Row{.changes_both = false}, Row{.logs = 2}})
    EXPECT_NE(meaning_of(row.graph()), meaning_of(Row{}.graph()));
}

TEST(Meaning, DependsOnTheGroupsEvenIfTheirNamesAndTypesStay) {
  const Graph graph = Row{.loops = 12}.graph();
  EXPECT_NE(meaning_of(graph), meaning_of(partition::group_loops(graph, {.loops = 3}).value()));
  EXPECT_NE(meaning_of(graph), meaning_of(Row{.loops = 12, .swaps = true}.graph()));
}

}  // namespace
}  // namespace loomsplit::coordinator
