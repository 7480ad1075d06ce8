// Where sums are forecast, and how often the guesses hold. That the bits stay is mainly the simulator's concern.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/error.h"
#include "partition/common/forecast_branches.h"
#include "partition/common/structure.h"
#include "partition/explain.h"
#include "partition/partition.h"
#include "partition/verify.h"
#include "reference/interpreter.h"
#include "strips.h"

namespace loomsplit::partition {
namespace {

using Kind = ForecastBranch::Kind;

constexpr int64_t kTrips = 60;

/// Conjugate gradient with five points. `bend` is applied to the residual before its square is summed.
Graph descent(int64_t rows, int64_t columns, std::optional<Op> bend = {}, double diagonal = 4.001) {
  GraphBuilder g;
  const auto dot = [&](NodeId one, NodeId other) { return g.op(Op::sum, {g.op(Op::mul, {one, other})}, {0, 1}); };
  const auto step = [&](Op how, NodeId from, NodeId by, NodeId along) {
    return g.op(how, {from, g.op(Op::mul, {by, along})});
  };
  const NodeId b = g.input("b", {DType::float64, {rows, columns}}), trips = g.input("trips", {DType::int64, {}});
  const Values state = g.begin_loop({b, b, b, dot(b, b), g.scalar(int64_t{0})});
  const NodeId x = state[0], r = state[1], p = state[2], square = state[3], count = state[4];
  g.begin_body(g.op(Op::less, {count, trips}));
  const NodeId wide = g.op(Op::pad, {p, g.scalar(0.0)}, {1, 1, 1, 1});
  NodeId q = g.op(Op::mul, {p, g.scalar(diagonal)});
  for (const auto& [down, right] : {std::pair{0, 1}, {2, 1}, {1, 0}, {1, 2}})
    q = g.op(Op::sub, {q, g.op(Op::slice, {wide}, {down, 1, rows, right, 1, columns})});
  const NodeId alpha = g.op(Op::div, {square, dot(p, q)}), left = step(Op::sub, r, alpha, q);
  const NodeId ones = g.op(Op::broadcast, {g.op(Op::max, {b}, {0, 1})}, {columns, columns});
  const NodeId bent = bend == Op::matmul ? g.op(*bend, {left, ones}) : bend ? g.op(*bend, {left}) : left;
  const NodeId next = dot(left, bent);
  const NodeId turned = step(Op::add, left, g.op(Op::div, {next, square}), p);
  g.output("x", g.end_loop(
                    {step(Op::add, x, alpha, p), left, turned, next, g.op(Op::add, {count, g.scalar(int64_t{1})})})[0]);
  return prune(g.finish());
}

const Branch* find_branch(const Graph& graph, Kind kind) {
  const auto found = std::ranges::find_if(graph.branches, [&](const Branch& branch) {
    const auto form = ForecastBranch::of(graph[branch.node]);
    return form && form->kind == kind;
  });
  return found == graph.branches.end() ? nullptr : &*found;
}

bool forecasts(const Graph& graph, const Target& target) {
  return find_branch(partition(graph, target).graph, Kind::trusting) != nullptr;
}

/// One core fills their buses.
const Target kWithSlowBus{.speeds = {{.machine_bytes_a_ns = 5}}};
const Target kWithoutCaches{.speeds = {{.core_cache_bytes = 8, .shared_cache_bytes = 8, .machine_bytes_a_ns = 5}}};

/// The reference wants a result for each param, also for those that the pass has added.
Graph with_all_results(Graph graph) {
  const Loop& loop = graph.loops[0];
  std::vector<NodeId>& nodes = graph.regions[kRootRegion].nodes;
  const size_t first = std::ranges::find(nodes, loop.node) - nodes.begin() + 1;
  for (size_t position = 0; position < loop.params.size(); ++position) {
    if (first + position < nodes.size() && graph[nodes[first + position]].op == Op::result) continue;
    nodes.insert(nodes.begin() + static_cast<ptrdiff_t>(first + position), graph.nodes.size());
    graph.nodes.push_back(
        {.op = Op::result, .type = graph[loop.params[position]].type, .operands = {loop.node}, .attrs = {0}});
  }
  return compact(graph);
}

/// The iterations that ran ahead, and those whose tail was done afterwards.
struct Counts {
  int64_t ahead = 0, afterwards = 0;
};

Counts count_guesses(double diagonal) {
  constexpr int64_t kRows = 4096, kColumns = 32;
  std::vector<double> b(kRows * kColumns);
  std::ranges::generate(b, [engine = std::mt19937_64(1)]() mutable { return engine() * 0x1p-64 - 0.5; });
  const reference::Arrays inputs{
      {"b", {{DType::float64, {kRows, kColumns}}, Bytes(reinterpret_cast<const char*>(b.data()), 8 * b.size())}},
      {"trips", {{DType::int64, {}}, Bytes(reinterpret_cast<const char*>(&kTrips), 8)}}};
  const Graph written = descent(kRows, kColumns, {}, diagonal);
  Graph rewritten;
  partition(written, kWithoutCaches, {}, [&](std::string_view pass, const Graph& graph) {
    if (pass == "forecast_sums") rewritten = with_all_results(graph);
  });
  struct : reference::Observer {
    void on_node(NodeId node, const Path& /*path*/) override { ++runs[node]; }
    std::map<NodeId, int64_t> runs;
  } observer;
  EXPECT_TRUE(reference::run_local(rewritten, inputs, {&observer}) == reference::run_local(written, inputs));
  const auto runs_of = [&](Kind kind, size_t arm) {
    return observer.runs[rewritten.regions[find_branch(rewritten, kind)->arms[arm]].nodes.front()];
  };
  EXPECT_EQ(runs_of(Kind::primed, 0), 1);
  return {runs_of(Kind::trusting, 1), runs_of(Kind::right, 0)};
}

TEST(Forecasts, MostlyHoldToTheLastBit) {
  const Counts counts = count_guesses(4.001);
  EXPECT_EQ(counts.ahead, kTrips);
  EXPECT_LE(counts.afterwards, kTrips / 10);
}

/// The residual then falls so quickly that the polynomial's terms cancel in their leading digits.
TEST(Forecasts, AreGivenUpWhileTheyMiss) {
  const Counts counts = count_guesses(100);
  EXPECT_LT(counts.ahead, kTrips / 4);
  EXPECT_GT(counts.afterwards, kTrips * 3 / 4);
}

TEST(Forecasts, PayBeyondTheCaches) {
  EXPECT_TRUE(forecasts(descent(4096, 4096), kWithSlowBus));
  EXPECT_FALSE(forecasts(descent(1024, 1024), kWithSlowBus));
}

TEST(Forecasts, PayOnAFewCoresUnlessArithmeticTakesTheTime) {
  Target target{.machines = {0, 0, 0, 0}, .speeds = {{.cores = 4}}, .team = 4};
  EXPECT_TRUE(forecasts(descent(4096, 4096), target));
  target.speeds[0].arithmetic = 0.05;
  EXPECT_FALSE(forecasts(descent(4096, 4096), target));
}

TEST(Forecasts, MakeOnePassOnEachOfManySmallMachines) {
  Target target = distant_machines(16);
  target.speeds.assign(16, {.cores = 4});
  target.machines.clear();
  for (uint32_t worker = 0; worker < 64; ++worker) target.machines.push_back(worker / 4);
  target.team = 4;
  target.between_machines.latency_us = 5000;
  const plan::Plan plan = partition(descent(16384, 16384), target);
  EXPECT_TRUE(explain(plan).loops[0].forecasts_sums);
  EXPECT_THAT(explain_text(plan), ::testing::HasSubstr("pipelines, in which"));
  // However long a sum takes, x moves in that pass, beside r and p.
  std::vector<int64_t> stored;
  for (const tape::Tape& tape : plan.workers.back().tapes) {
    for (const tape::Pipeline& pipeline : tape.pipelines)
      stored.push_back(std::ranges::count_if(
          pipeline.arrays, [](const auto& array) { return array.is_written && array.bytes > 100 << 20; }));
  }
  EXPECT_THAT(stored, ::testing::Contains(3));
}

TEST(Forecasts, PayOnManyCoresWhateverABurstShows) {
  const Target target{.machines = std::vector<uint32_t>(32),
                      .speeds = {{.cores = 32, .arithmetic = 0.5, .machine_bytes_a_ns = 700}},
                      .team = 32};
  EXPECT_TRUE(forecasts(descent(2048, 16384), target));
  EXPECT_FALSE(forecasts(descent(2048, 3000), target));
}

TEST(Forecasts, PayWhereASumWaitsForOtherMachines) {
  Target target = distant_machines(8);
  target.routes[8] = {.machines_a_hub = 8, .radix = 8};
  EXPECT_TRUE(forecasts(descent(1024, 1024), target));
  // The decision would take as long as the saved sum.
  target.routes[8] = {.machines_a_hub = 1, .radix = 8};
  EXPECT_FALSE(forecasts(descent(1024, 1024), target));
}

TEST(Forecasts, NeedAPolynomial) {
  EXPECT_TRUE(forecasts(descent(4096, 4096, Op::neg), kWithSlowBus));
  EXPECT_FALSE(forecasts(descent(4096, 4096, Op::abs), kWithSlowBus));
}

/// It is linear, but each coefficient would need a product of its own.
TEST(Forecasts, DoNotPayBehindADenseProduct) { EXPECT_FALSE(forecasts(descent(4096, 4096, Op::matmul), kWithSlowBus)); }

TEST(Forecasts, NeedManyLeaves) { EXPECT_FALSE(forecasts(descent(4, 600), kWithoutCaches)); }

TEST(Forecasts, GiveWayToMemory) {
  EXPECT_FALSE(forecasts(descent(4096, 4096), {.spare_bytes = 0, .speeds = kWithSlowBus.speeds}));
}

class ForecastsVerified : public ::testing::Test {
 protected:
  void expect_refused(const std::string& cause) {
    EXPECT_THAT([&] { verify(plan); }, ::testing::ThrowsMessage<Error>(::testing::HasSubstr(cause)));
  }
  Region& arm(Kind kind, size_t side) { return graph.regions[find_branch(graph, kind)->arms[side]]; }

  plan::Plan plan = partition(descent(4096, 4096), kWithSlowBus);
  Graph& graph = plan.graph;
};

TEST_F(ForecastsVerified, CarryNoUncheckedGuess) {
  graph.regions[graph.loops[0].body].results[2] = arm(Kind::right, 1).results[0];
  expect_refused("carries a value that may be wrong");
}

TEST_F(ForecastsVerified, KeepNothingAfterAMiss) {
  arm(Kind::right, 0).results[0] = arm(Kind::right, 1).results[0];
  expect_refused("passes on a value that may be wrong");
}

TEST_F(ForecastsVerified, TrustNoParamAfterARestart) {
  arm(Kind::primed, 0).results[0] = arm(Kind::primed, 1).results[0];
  expect_refused("passes on a value that may be wrong");
}

TEST_F(ForecastsVerified, RunNothingAheadThatCanFail) {
  graph[arm(Kind::trusting, 1).nodes.back()].op = Op::check;
  expect_refused("may fail or log in an arm");
}

}  // namespace
}  // namespace loomsplit::partition
