#include <functional>
#include <limits>

#include "graph/file.h"
#include "graph/prune.h"
#include "graph/text.h"
#include "graph/validate.h"
#include "unit/graph/example.h"

namespace loomsplit {
namespace {

NodeId first(const Graph& graph, Op op) { return std::ranges::find(graph.nodes, op, &Node::op) - graph.nodes.begin(); }

TEST(Op, NamesRoundTrip) {
  for (size_t i = 0; i < kOpCount; ++i) EXPECT_EQ(parse_op(name_of(static_cast<Op>(i))), static_cast<Op>(i));
  EXPECT_THAT([] { parse_op("bessel"); }, is_rejected("no operation 'bessel'"));
}

TEST(Op, OnlyIntegerPowersCanFail) {
  EXPECT_TRUE(can_fail(Op::pow, DType::int32));
  EXPECT_FALSE(can_fail(Op::pow, DType::float64));
}

TEST(Op, RulesRefuseWhatWouldReachOutsideAnArray) {
  constexpr int64_t kHuge = std::numeric_limits<int64_t>::max();
  const Type vector{DType::float64, {4}}, scalar{DType::float64, {}};
  const auto refused = [](Op op, std::vector<const Type*> operands, const Attrs& attrs) {
    EXPECT_THAT([&] { infer_type(op, operands, attrs); }, is_rejected(std::string(name_of(op))));
  };
  for (const Attrs& attrs : std::vector<Attrs>{{0, 1, 5}, {4, 1, 1}, {1, -1, 3}, {0, 0, 1}, {0, 2, kHuge}, {0, 1}}) {
    refused(Op::slice, {&vector}, attrs);
  }
  refused(Op::reshape, {&vector}, {(int64_t{1} << 62) + 1, 4});
  refused(Op::reshape, {&vector}, {-2, -2});
  refused(Op::pad, {&vector, &scalar}, {kHuge, kHuge});
  refused(Op::pad, {&vector, &scalar}, {-1, 1});
  refused(Op::broadcast, {&vector}, {0, kHuge, 4});
  refused(Op::sum, {&vector}, {0, 0});
  refused(Op::transpose, {&vector}, {1});
  refused(Op::top_k, {&vector}, {5});
  refused(Op::add, {&vector}, {});
  refused(Op::cast, {&vector}, {256});
}

TEST(Builder, SharesConstantsOnlyIfTheirBitsAndTypesAreEqual) {
  GraphBuilder b;
  const NodeId zero = b.scalar(0.0);
  b.begin_branch(b.scalar(true));
  EXPECT_EQ(b.scalar(0.0), zero);
  EXPECT_NE(b.scalar(-0.0), zero);
  EXPECT_NE(b.scalar(int64_t{0}), zero);
}

TEST(Builder, ABodySeesTheParamsButNotTheCondition) {
  GraphBuilder b;
  const auto state = b.begin_loop({b.scalar(true)});
  const NodeId flipped = b.op(Op::bit_not, {state[0]});
  b.begin_body(flipped);
  EXPECT_THAT([&] { b.end_loop({flipped}); }, is_rejected("leaked out of a loop"));
  b.end_loop(state);
  EXPECT_THAT([&] { b.output("y", state[0]); }, is_rejected("leaked out of a loop"));
}

TEST(Builder, MakesLoopNamesUnique) {
  GraphBuilder b;
  for (const char* name : {"cg", "cg_2", "cg"}) {
    b.begin_loop({}, name);
    b.begin_body(b.scalar(false));
    b.end_loop({});
  }
  EXPECT_EQ(b.finish().loops[2].name, "cg_3");
}

TEST(Builder, AbandoningALoopKeepsOneThatWasAddedOutsideIt) {
  GraphBuilder b;
  b.begin_loop({}, "abandoned");
  b.add_outside([&] {
    b.begin_loop({}, "kept");
    b.begin_body(b.scalar(false));
    b.end_loop({});
  });
  b.abandon();
  EXPECT_THAT(b.finish().loops, testing::ElementsAre(testing::Field(&Loop::name, "kept")));
}

TEST(Builder, AddsStateFromJustOutsideAnInnerLoop) {
  GraphBuilder b;
  const auto outer = b.begin_loop({b.scalar(1.0)}, "outer");
  b.begin_body(b.scalar(false));
  b.begin_loop({}, "inner");
  b.begin_body(b.scalar(false));
  NodeId start = 0;
  b.add_outside([&] { start = b.op(Op::neg, {outer[0]}); }, b.depth_of(outer[0]));
  const NodeId next = b.op(Op::abs, {b.add_state(start)});
  EXPECT_THAT([&] { b.add_state(next); }, is_rejected("must start from a value outside it"));
  b.output("y", b.end_loop(b.end_loop({next}))[0]);
  const Graph graph = b.finish();
  EXPECT_EQ(graph[graph[graph.loops[1].node].operands[0]].region, graph.loops[0].body);
}

TEST(Prune, DropsUnusedStateAndResultsButKeepsInputsAndEffects) {
  EXPECT_EQ(to_string(prune(example_graph())), R"(%0 = input 'x' : float64[3]
%1 = input 'limit' : int64[]
%2 = input 'unused' : bool[]
%3 = constant {0} : int64[]  # solver.py:12
%4 = constant {0.5} : float64[]  # solver.py:12
%5 = constant {1} : int64[]  # solver.py:12
%6 = loop %3 %0 'solve' window 4  # solver.py:12
  while:
    %7 = param [0] : int64[]  # solver.py:12
    %8 = param [1] : float64[3]  # solver.py:12
    %9 = less %7 %1 : bool[] @1  # solver.py:12
    yield %9
  do:
    %10 = take %8 %7 [0] : float64[] @1  # solver.py:12
    %11 = emit %10 'picked' @1  # solver.py:12
    %12 = greater %10 %4 : bool[] @1  # solver.py:12
    %13 = branch %12  # solver.py:12
      then:
        %14 = slice %8 [2,-1,3] : float64[3] @1  # solver.py:12
        yield %14
      else:
        yield %8
    %15 = result %13 [0] : float64[3]  # solver.py:12
    %16 = add %7 %5 : int64[] @1  # solver.py:12
    yield %16 %15
%17 = result %6 [0] : int64[]  # solver.py:12
%18 = result %6 [1] : float64[3]  # solver.py:12
output 'y' = %18
)");
}

TEST(Prune, ChangesNothingTheSecondTime) {
  const Graph once = prune(example_graph());
  validate(once);
  EXPECT_EQ(save_graph(prune(once)), save_graph(once));
}

TEST(Text, WordsAFailure) {
  const Graph graph = example_graph();
  EXPECT_EQ(describe_failure(graph, first(graph, Op::take), {{0, 3}}, "index 3 is out of range"),
            "take at solver.py:12 failed in solve iteration 3: index 3 is out of range");
}

TEST(Validate, NamesEachKindOfDamage) {
  const std::vector<std::pair<std::string, std::function<void(Graph&)>>> cases{
      {"outside its scope", [](Graph& g) { g.outputs[0].node = first(g, Op::take); }},
      {"outside its scope", [](Graph& g) { g[first(g, Op::exp)].operands = {first(g, Op::exp)}; }},
      {"outside its scope", [](Graph& g) { g[first(g, Op::exp)].operands = {first(g, Op::mul)}; }},
      {"outside its scope", [](Graph& g) { g.outputs[0].node = first(g, Op::loop); }},
      {"another type", [](Graph& g) { g[first(g, Op::take)].type.shape = {9}; }},
      {"window", [](Graph& g) { g.loops[0].window = 0; }},
      {"used twice", [](Graph& g) { g.loops[0].body = kRootRegion; }},
      {"in no region", [](Graph& g) { g.nodes.emplace_back(); }},
      {"all its results", [](Graph& g) { g.regions[kRootRegion].nodes.pop_back(); }},
      {"takes 8 bytes", [](Graph& g) { g.constants[0] = g.constants[0].read(0, 7); }},
      {"share the data", [](Graph& g) { g[first(g, Op::constant)].attrs = {1}; }},
      {"no value", [](Graph& g) { g[first(g, Op::emit)].type.shape = {9}; }},
      {"two inputs", [](Graph& g) { g.inputs[1].name = "x"; }},
      {"UTF-8", [](Graph& g) { g.loops[0].name = "\xff"; }},
      {"has no node", [](Graph& g) { g.branches.emplace_back(); }},
      {"device", [](Graph& g) { g[first(g, Op::take)].pin = Device{-2}; }},
      {"is pinned", [](Graph& g) { g[first(g, Op::param)].pin = Device{5}; }},
  };
  for (const auto& [cause, damage] : cases) {
    Graph graph = example_graph();
    damage(graph);
    EXPECT_THAT([&] { validate(graph); }, is_rejected(cause));
  }
}

}  // namespace
}  // namespace loomsplit
