#include <gmock/gmock.h>

#include "partition/candidates.h"
#include "partition/partition.h"
#include "partition/prediction.h"
#include "unit/partition/strips.h"

namespace loomsplit::partition {
namespace {

using ::testing::ElementsAre;

Graph sines(int devices) {
  Strips b(devices);
  return b.counted([&](const Values& x) { return b.map([&](int d) { return b.op(Op::sin, {x[d]}); }); });
}

std::vector<uint32_t> teams_of(const plan::Plan& plan) {
  std::vector<uint32_t> teams;
  for (const plan::WorkerPlan& worker : plan.workers) teams.push_back(worker.team);
  return teams;
}

TEST(Teams, TakeEveryWorkerAndStayWithinAMachine) {
  const Target target{.machines = {0, 0, 0, 0, 0, 1, 1, 1, 1, 2}, .memory_bytes = 1 << 30, .team = 4};
  const plan::Plan plan = partition(sines(10), target);
  EXPECT_THAT(teams_of(plan), ElementsAre(3, 2, 4, 1));
  EXPECT_THAT(in_teams(target, plan.largest_team()).machines, ElementsAre(0, 0, 1, 2));
  EXPECT_EQ(predict(plan, target).workers, 10);
}

/// A loop over one whole array.
Graph repeating(Op op, int64_t length, const Attrs& attrs = {}) {
  GraphBuilder b;
  const Values state = b.begin_loop({b.input("x", {DType::int64, {length}}), b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {state[1], b.scalar(int64_t{1000})}));
  b.output("x", b.end_loop({b.op(op, {state[0]}, attrs), b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]);
  return prune(b.finish());
}

Target left_to_choose(size_t workers) { return {.machines = std::vector<uint32_t>(workers), .team = std::nullopt}; }

TEST(Teams, ArePredictedToShareWork) {
  const Graph graph = repeating(Op::neg, 1 << 17);
  const Target target{.machines = {0, 0, 0, 0}, .team = 4};
  const double alone = predict(partition(graph, one_machine(1)), one_machine(1)).iteration;
  EXPECT_NEAR(alone / predict(partition(graph, target), target).iteration, 3.5, 0.5);
}

TEST(Teams, AreChosenOnOneMachineOnlyIfTheyGain) {
  EXPECT_THAT(teams_of(partition(repeating(Op::neg, 1 << 19), left_to_choose(4))), ElementsAre(1, 1, 1, 1));
  // Its shares are large enough for tiles.
  EXPECT_THAT(teams_of(partition(repeating(Op::neg, 1 << 22), left_to_choose(4))), ElementsAre(4));
  Strips b(64);
  const Graph sums = b.counted([&](const Values& x) {
    const NodeId norm = b.norm(x);
    return b.map([&](int d) { return b.op(Op::mul, {x[d], norm}); });
  });
  Target target = left_to_choose(4);
  target.within_machine = kLoopbackTcp;
  EXPECT_THAT(teams_of(partition(sums, target)), ElementsAre(4));
  target.speeds = {{.cores = 2}};
  EXPECT_THAT(teams_of(partition(sums, target)), ElementsAre(1, 1, 1, 1));
}

TEST(Teams, ShareWideRowsThatWorkersWouldGather) {
  constexpr int64_t kRows = 1 << 20, kEntries = 10 * kRows;
  GraphBuilder b;
  const NodeId starts = b.input("starts", {DType::int32, {kRows + 1}}),
               columns = b.input("columns", {DType::int32, {kEntries}});
  const NodeId data = b.input("data", {DType::float32, {kEntries}});
  const Values state = b.begin_loop({b.input("x", {DType::float32, {kRows, 64}}), b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {state[1], b.scalar(int64_t{30})}));
  const NodeId mixed = b.op(Op::spmv, {starts, columns, data, state[0]});
  b.output("x", b.end_loop({b.op(Op::tanh, {mixed}), b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]);
  EXPECT_THAT(teams_of(partition(prune(b.finish()), left_to_choose(4))), ElementsAre(4));
}

TEST(Teams, AreNotChosenWhereOneMemberWouldWorkAlone) {
  const Target wide{.machines = {0, 0, 1, 1}, .few_workers = 2, .team = std::nullopt};
  EXPECT_THAT(teams_of(partition(repeating(Op::neg, 1 << 24), wide)), ElementsAre(2, 2));
  EXPECT_THAT(teams_of(partition(repeating(Op::cumsum, 1 << 24, {0}), wide)), ElementsAre(1, 1, 1, 1));
}

TEST(Teams, LeaveNoWorkerIdleThatTheUserAskedFor) {
  EXPECT_THAT(teams_of(partition(repeating(Op::neg, 64), left_to_choose(4))), ElementsAre(1, 1, 1, 1));
}

TEST(Teams, ServeDevicesWithMuchWork) {
  EXPECT_EQ(most_workers(sines(2)), 2);
  Graph graph = repeating(Op::neg, 1 << 23);
  for (Node& node : graph.nodes) node.pin = node.op == Op::neg ? Device{0} : kUnpinned;
  EXPECT_EQ(most_workers(graph), 8);
  EXPECT_THAT(teams_of(partition(graph, left_to_choose(8))), ElementsAre(8));
}

std::vector<uint64_t> kib_loaded(const plan::Plan& plan) {
  std::vector<uint64_t> loaded(plan.workers.size());
  for (const plan::WorkerPlan& worker : plan.workers) {
    for (const plan::ArrayRange& range : worker.inputs) loaded[worker.rank] += range.bytes >> 10;
  }
  return loaded;
}

TEST(Teams, GetPiecesByTheirCoresAndPaces) {
  Target target{.machines = {0, 0, 1, 1, 2, 3}, .speeds = {{.pace = 2}}, .team = 2};
  EXPECT_THAT(kib_loaded(partition(repeating(Op::neg, 1 << 20), target)), ElementsAre(4096, 2048, 1024, 1024));
  EXPECT_THAT(kib_loaded(partition(sines(16), target)), ElementsAre(64, 32, 16, 16));
}

TEST(Teams, GetEvenPiecesIfOnlyThoseFit) {
  const Graph graph = repeating(Op::neg, 1 << 28);
  Target target{.machines = {0, 1}};
  target.memory_bytes = partition(graph, target).workers[0].memory.without_overhead();
  target.speeds = {{.pace = 4}};
  EXPECT_THAT(kib_loaded(partition(graph, target)), ElementsAre(1 << 20, 1 << 20));
}

TEST(Teams, TheSearchStartsWithOneAndGoesOnToAllCores) {
  Target cluster = left_to_choose(64);
  cluster.use_every_worker = false;
  CandidateSearch search(cluster);
  const size_t first = search.next().at(0);
  EXPECT_EQ(search.candidates()[first].width(), 32);
  search.learn(first, {.executing = 100, .busiest = 100, .work = 3200, .workers = 32}, 100);
  EXPECT_EQ(search.candidates()[search.next().at(0)].width(), 64);
}

TEST(Teams, AreNeverLargerThanTheKernelsAllow) {
  Target target = one_machine(128);
  target.team = 1000;
  EXPECT_THAT(teams_of(partition(sines(10), target)), ElementsAre(128));
  target.machines.push_back(0);
  EXPECT_THAT(teams_of(partition(sines(10), target)), ElementsAre(65, 64));
}

TEST(Teams, OfOneHaveNoBulletinThatCouldNotHoldThem) {
  Target target = one_machine(256);
  target.speeds.assign(1, {.cores = 512});
  EXPECT_TRUE(target.has_bulletin());
  target.machines.push_back(0);
  EXPECT_FALSE(target.has_bulletin());
}

TEST(Teams, GrowWhereThereWouldBeTooMany) { EXPECT_EQ(in_teams(one_machine(kMaxWorkers), 1).teams.size(), kMaxRanks); }

}  // namespace
}  // namespace loomsplit::partition
