// How predictions respond to the hardware. Their accuracy is bench/placement's concern.
#include <gmock/gmock.h>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/candidates.h"
#include "partition/partition.h"

namespace loomsplit::partition {
namespace {

Target cluster_of(uint32_t machines, uint32_t workers_each) {
  Target cluster{.machines = {}, .between_machines{.latency_us = 1000, .message_us = 10}, .use_every_worker = false};
  for (uint32_t rank = 0; rank < machines * workers_each; ++rank) cluster.machines.push_back(rank / workers_each);
  cluster.speeds.assign(machines, {.cores = workers_each});
  return cluster;
}

/// Each iteration maps an array by `op`, and scales it by its sum.
Graph scaling(int64_t elements, Op op = Op::sin, int64_t trips = 10'000) {
  GraphBuilder b;
  const auto state = b.begin_loop({b.input("x", {DType::float64, {elements}}), b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {state[1], b.scalar(trips)}));
  const NodeId y = b.op(op, {state[0]});
  const NodeId next = b.op(Op::mul, {y, b.op(Op::sum, {y}, {0})});
  b.output("x", b.op(Op::sum, {b.end_loop({next, b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]}, {0}));
  return prune(b.finish());
}

struct Outcome {
  Candidate chosen;
  size_t compiles = 0;
};

Outcome search(const Graph& graph, const Target& cluster, bool uses_files = false) {
  CandidateSearch search(first_workers(cluster, most_workers(graph)), uses_files);
  size_t compiles = 0;
  for (std::vector<size_t> round; !(round = search.next()).empty(); compiles += round.size()) {
    for (const size_t index : round) {
      const Target target = search.candidates()[index].target;
      const plan::Plan plan = partition(graph, target);
      search.learn(index, predict(plan, target), plan.graph.nodes.size());
    }
  }
  return {search.candidates()[quickest(search.candidates())], compiles};
}

TEST(Prediction, FollowsTheSpeedsThatItIsGiven) {
  const Target usual = cluster_of(1, 8);
  const plan::Plan plan = partition(scaling(1 << 18), usual);
  const Prediction before = predict(plan, usual);
  EXPECT_EQ(before.limit, Limit::arithmetic);
  Target slow = usual, crowded = usual;
  slow.speeds[0].arithmetic = 0.5;
  crowded.speeds[0].cores = 2;
  EXPECT_NEAR(predict(plan, slow).iteration / before.iteration, 2, 0.2);
  EXPECT_NEAR(predict(plan, crowded).iteration / before.iteration, 3.7, 0.4);  // Fewer cores slow each other less.
}

TEST(Prediction, GivesEachRanksWorkWhateverItsMachineMeasured) {
  Target cluster = cluster_of(4, 1);
  cluster.use_every_worker = true;
  cluster.speeds[1].arithmetic = 0.5;
  cluster.speeds[3].pace = 0.5;
  const Prediction time = predict(partition(scaling(1 << 22), cluster), cluster);
  ASSERT_THAT(time.work_by_rank, testing::SizeIs(4));
  EXPECT_NEAR(time.work_by_rank[1] / time.work_by_rank[0], 1, 0.05);
  EXPECT_NEAR(time.work_by_rank[3] / time.work_by_rank[0], 0.5, 0.05);
  EXPECT_TRUE(time.is_work_sure);
}

TEST(Prediction, IsNotSureOfWorkThatDependsOnOneRanksTrips) {
  GraphBuilder b;
  const auto outer = b.begin_loop({b.input("x", {DType::float64, {1 << 22}})});
  b.begin_body(b.op(Op::less, {b.op(Op::sum, {outer[0]}, {0}), b.scalar(1.0)}));
  const NodeId y = b.op(Op::sin, {outer[0]});
  const auto inner = b.begin_loop({b.op(Op::sum, {y}, {0}), b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {inner[1], b.scalar(int64_t{100'000})}));
  const NodeId root = b.end_loop({b.op(Op::sin, {inner[0]}), b.op(Op::add, {inner[1], b.scalar(int64_t{1})})})[0];
  b.output("x", b.op(Op::sum, {b.end_loop({b.op(Op::mul, {y, root})})[0]}, {0}));
  Target cluster = cluster_of(4, 1);
  cluster.use_every_worker = true;
  cluster.speeds[3].pace = 0.5;
  EXPECT_FALSE(predict(partition(prune(b.finish()), cluster), cluster).is_work_sure);
}

TEST(Prediction, CountsWhatTheLoopGoesThroughAndNotAllThatWorkersBook) {
  constexpr int64_t kBytes = 2 << 20;
  for (const Target& target : {cluster_of(1, 1), cluster_of(1, 8), cluster_of(4, 1)}) {
    const double bytes = predict(partition(scaling(kBytes / 8), target), target).working_bytes;
    EXPECT_GE(bytes, kBytes);
    EXPECT_LE(bytes, 4 * kBytes);
  }
}

TEST(Prediction, SharesAMachinesMemoryAmongItsWorkers) {
  const Graph graph = scaling(1 << 26, Op::neg);
  Target cluster = cluster_of(1, 32);
  cluster.speeds[0].machine_bytes_a_ns = 4 * cluster.speeds[0].core_bytes_a_ns;
  const Candidate chosen = search(graph, cluster).chosen;
  EXPECT_EQ(chosen.prediction.limit, Limit::memory);
  const Target four = first_workers(cluster, 4);
  EXPECT_NEAR(predict(partition(graph, four), four).iteration / chosen.prediction.iteration, 1, 0.15);
}

TEST(Prediction, KeepsTheReusedBuffersOfALongBodyInTheCache) {
  const auto a_step = [](int steps) {
    GraphBuilder b;
    NodeId x = b.begin_loop({b.input("x", {DType::float64, {1 << 20}})})[0];
    b.begin_body(b.op(Op::less, {b.op(Op::sum, {x}, {0}), b.scalar(1.0)}));
    for (int step = 0; step < steps; ++step) x = b.op(Op::mul, {x, b.op(Op::sum, {x}, {0})});
    b.output("x", b.end_loop({x})[0]);
    const Target target = cluster_of(1, 8);
    return predict(partition(prune(b.finish()), target), target).iteration / steps;
  };
  EXPECT_NEAR(a_step(40) / a_step(4), 1, 0.3);
}

TEST(Search, WidensWithTheWorkAndCompilesFewCandidates) {
  for (const auto& [elements, width] : {std::pair{64, 1U}, {1 << 18, 8U}, {1 << 26, 64U}}) {
    const Outcome outcome = search(scaling(elements), cluster_of(8, 8));
    EXPECT_EQ(outcome.chosen.width(), width) << elements;
    EXPECT_LE(outcome.compiles, 5) << elements;
  }
}

TEST(Search, SparesALargeGraphTheCompileForMachinesThatAreTooFarApart) {
  for (const auto& [hops, compiles_widest] : {std::pair{1e5, false}, {10.0, true}}) {
    CandidateSearch search(cluster_of(8, 8));
    const size_t machine = search.next().at(0);
    search.learn(machine, {.executing = 1, .busiest = 1, .work = 8, .hops = hops, .workers = 8}, 100'000);
    EXPECT_EQ(search.next(), compiles_widest ? std::vector{search.candidates().size() - 1} : std::vector<size_t>{});
  }
}

TEST(Search, CompilesDividedArraysNoWiderThanTheRunPaysFor) {
  const auto widest_tried = [](double seconds) {
    CandidateSearch search(cluster_of(256, 8));
    search.learn(search.next().at(0),
                 {.executing = seconds, .busiest = seconds, .work = 8 * seconds, .workers = 8, .divides_arrays = true},
                 8000);
    return search.candidates()[search.next().back()].width();
  };
  EXPECT_LE(widest_tried(100), 256);
  EXPECT_EQ(widest_tried(1e6), 2048);
}

TEST(Search, FindsTheOnlyWidthThatFits) {
  Target cluster = cluster_of(2, 8);
  cluster.memory_bytes = 100;
  for (const uint32_t fitting : {1, 2, 4, 16}) {
    CandidateSearch search(cluster);
    for (std::vector<size_t> round; !(round = search.next()).empty();) {
      for (const size_t index : round) {
        const uint32_t width = search.candidates()[index].width();
        search.learn(index,
                     {.executing = 1, .work = 1, .workers = width, .memory_bytes = width == fitting ? 100U : 101U},
                     1'000'000);
      }
    }
    EXPECT_EQ(search.candidates()[quickest(search.candidates())].width(), fitting);
  }
}

TEST(Search, TriesOneWorkerInCaseTheOthersRepeatItsWork) {
  CandidateSearch search(cluster_of(1, 8));
  search.learn(search.next().at(0), {.executing = 10, .busiest = 10, .work = 80, .workers = 8}, 1000);
  EXPECT_THAT(search.next(), ::testing::Contains(0));
}

TEST(Search, CountsTheLinksThatALargeInputCrosses) {
  Target cluster = cluster_of(4, 8);
  const Graph graph = scaling(1 << 26, Op::neg, 2);
  cluster.between_machines = {.latency_us = 50'000, .message_us = 10, .byte_ns = 0.01};
  EXPECT_EQ(search(graph, cluster).chosen.target.machine_count(), 1);
  cluster.stored_byte_ns = 16;
  EXPECT_EQ(search(graph, cluster).chosen.target.machine_count(), 4);
}

TEST(Search, LoadsUsersFilesOverMoreLinksThanTheStoreHas) {
  Target cluster = cluster_of(16, 8);
  const Graph graph = scaling(1 << 28, Op::neg, 2);
  cluster.between_machines = {.latency_us = 15'000, .message_us = 10, .byte_ns = 4.5};
  cluster.stored_byte_ns = 4.5;
  EXPECT_LE(search(graph, cluster).chosen.target.machine_count(), 8);
  EXPECT_EQ(search(graph, cluster, /*uses_files=*/true).chosen.target.machine_count(), 15);  // And a spare.
}

TEST(Search, KeepsAShortRunNarrow) {
  EXPECT_EQ(search(scaling(1 << 14, Op::sin, 2), cluster_of(1, 8)).chosen.width(), 1);
}

TEST(Search, TakesMoreWorkersThanCoresOnlyForTheirMemory) {
  Target cluster = cluster_of(1, 16);
  cluster.speeds[0].cores = 4;
  const Graph graph = scaling(1 << 26);
  const Candidate roomy = search(graph, cluster).chosen;
  EXPECT_EQ(roomy.width(), 4);
  cluster.memory_bytes = roomy.prediction.memory_bytes / 3;
  EXPECT_EQ(search(graph, cluster).chosen.width(), 16);
}

TEST(Search, GivesAsManyWorkersAsWereAskedForAndHaveWork) {
  Target cluster = cluster_of(8, 8);
  cluster.use_every_worker = true;
  EXPECT_EQ(search(scaling(1 << 18), cluster).chosen.width(), 64);
  const Candidate few = search(scaling(3), cluster).chosen;
  EXPECT_LE(few.width(), 3);
  EXPECT_EQ(few.prediction.workers, few.width());
}

}  // namespace
}  // namespace loomsplit::partition
