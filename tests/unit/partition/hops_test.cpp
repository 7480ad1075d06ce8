// How many messages between machines an iteration waits for, one after another.
#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "partition/common/structure.h"
#include "partition/partition.h"
#include "partition/route_choices.h"
#include "unit/partition/strips.h"

namespace loomsplit::partition {
namespace {

Target machines_of(size_t machines, size_t workers_each, double message_us = 10) {
  Target target{.machines = {}, .between_machines{.latency_us = 1000, .message_us = message_us}};
  for (size_t rank = 0; rank < machines * workers_each; ++rank) target.machines.push_back(rank / workers_each);
  return target;
}

/// Plays the first loop's iterations, with nothing taking time but a hop between machines.
double hops_an_iteration(const Graph& source, const Target& target) {
  const plan::Plan plan = partition(source, target);
  const Graph& graph = plan.graph;
  const Loop& loop = graph.loops[0];
  const auto hop = [&](Rank from, Rank to) { return target.machines[from] != target.machines[to] ? 1 : 0; };
  const auto hops_of_go = [&](Rank rank) {
    int hops = 0;
    while (const auto parent = plan.workers[rank].frames.at(1).control.decisions_from) {
      hops += hop(std::exchange(rank, *parent), *parent);
    }
    return hops;
  };
  constexpr int kIterations = 20;
  std::vector<int> made(graph.nodes.size()), ends;
  const auto arrival = [&](NodeId value, Rank rank) {
    return is_directly_in(graph[value], loop) ? made[value] + hop(graph[value].rank, rank) : 0;
  };
  for (int decided = 0; ends.size() <= 2 * kIterations; ends.push_back(std::ranges::max(made))) {
    for (const RegionId region : {loop.condition, loop.body}) {
      if (region == loop.body) decided = made[predicate_of(graph, loop)];
      for (const NodeId id : graph.regions[region].nodes) {
        const Node& node = graph[id];
        made[id] = node.rank == plan.loops[0].leader ? decided : decided + hops_of_go(node.rank);
        for (const NodeId value : node.op == Op::param ? Operands{sources_of(graph, id).front()} : node.operands) {
          made[id] = std::max(made[id], arrival(value, node.rank));
        }
      }
    }
  }
  return static_cast<double>(ends.back() - ends[kIterations]) / kIterations;
}

/// With a ring for its matrix. `guard` may put an operation at the head of each strip's work.
Graph conjugate_gradient(int devices, const std::function<NodeId(Strips&, NodeId)>& guard = {}) {
  Strips b(devices);
  Values state = b.initial;
  state.insert(state.end(), b.initial.begin(), b.initial.end());
  state.push_back(b.norm(b.initial));
  state = b.begin_loop(state);
  const NodeId square = state.back();
  b.begin_body(b.op(Op::less, {b.scalar(1e-9), square}));
  const auto p = [&](int d) { return state[devices + d % devices]; };
  const Values q = b.map([&](int d) {
    return b.op(Op::add, {guard ? guard(b, p(d)) : p(d), b.op(Op::slice, {p(d + 1)}, {0, 1, 1})});
  });
  const NodeId alpha = b.op(Op::div, {square, b.norm(q)});
  Values next = b.map([&](int d) { return b.op(Op::sub, {state[d], b.op(Op::mul, {alpha, q[d]})}); });
  const NodeId new_square = b.norm(next), beta = b.op(Op::div, {new_square, square});
  const Values direction = b.map([&](int d) { return b.op(Op::add, {next[d], b.op(Op::mul, {beta, p(d)})}); });
  next.insert(next.end(), direction.begin(), direction.end());
  next.push_back(new_square);
  b.output("square", b.end_loop(next).back());
  return prune(b.finish());
}

TEST(Hops, ConjugateGradientTakesTwoExchanges) {
  EXPECT_EQ(hops_an_iteration(conjugate_gradient(8), machines_of(8, 1)), 2);
  EXPECT_EQ(hops_an_iteration(conjugate_gradient(64), machines_of(8, 8)), 2);
  EXPECT_EQ(hops_an_iteration(conjugate_gradient(15), machines_of(5, 3)), 2);
}

TEST(Hops, ManyMachinesSumByAStar) {
  for (const double message_us : {5, 40}) {
    const plan::Plan plan = partition(conjugate_gradient(64), machines_of(64, 1, message_us));
    EXPECT_EQ(plan.workers[0].peers.size(), 63);
    EXPECT_THAT(plan.workers[5].peers, testing::ElementsAre(0, 4, 6));
  }
}

TEST(Hops, DearMessagesMakeEachExchangeAButterfly) {
  const Target target = machines_of(64, 1, 60);
  EXPECT_EQ(hops_an_iteration(conjugate_gradient(64), target), 4);
  const plan::Frame loop = partition(conjugate_gradient(64), target).workers[0].frames.at(1);
  EXPECT_LT(loop.control.decisions_to.size(), 32);
}

TEST(Hops, MessagesThatCostMoreThanHopsGoByATree) {
  const plan::Plan plan = partition(conjugate_gradient(16), machines_of(16, 1, 2000));
  EXPECT_LE(plan.workers[5].peers.size(), 3);
}

TEST(Hops, EveryDecisionCanRideWithTheFirstExchange) {
  for (const Target& target : {machines_of(8, 8), machines_of(64, 1, 60)}) {
    for (const plan::WorkerPlan& worker : partition(conjugate_gradient(64), target).workers) {
      for (const plan::ControlLink& link : worker.frames.at(1).control.decisions_to) EXPECT_TRUE(link.early_carrier);
    }
  }
}

TEST(Hops, ATimedRouteIsTaken) {
  for (const auto& [route, hops, peers] : {std::tuple(Route{1, 8}, 4, 14), {{16, 16}, 6, 3}, {{64, 64}, 4, 3}}) {
    Target target = machines_of(64, 1);
    target.routes[64] = route;
    EXPECT_EQ(hops_an_iteration(conjugate_gradient(64), target), hops);
    EXPECT_EQ(partition(conjugate_gradient(64), target).workers[5].peers.size(), peers);
  }
}

TEST(Hops, ARouteIsTimedByThePacketsThatItsPlanSends) {
  for (const uint32_t machines : {8, 23, 64}) {
    Strips b(machines);
    const Values state = b.begin_loop({b.input("total", {DType::float64, {}}), b.scalar(int64_t{0})});
    b.begin_body(b.op(Op::less, {state[1], b.scalar(int64_t{10})}));
    const NodeId total = b.norm(b.map([&](int d) { return b.op(Op::add, {b.initial[d], state[0]}); }));
    b.output("total", b.end_loop({total, b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]);
    const Graph graph = prune(b.finish());
    for (const Route& route : routes_worth_timing(machines)) {
      Target target = machines_of(machines, 1);
      target.routes[std::bit_ceil(machines)] = route;
      const std::vector<RouteSteps> timed = steps_of(route, machines);
      for (const plan::WorkerPlan& worker : partition(graph, target).workers) {
        std::set<Rank> planned, tried;
        for (const plan::Slot& slot : worker.frames.at(1).slots) {
          for (const plan::Send& send : slot.sends) planned.insert(send.peer);
        }
        for (const RouteStep& step : timed[worker.rank]) tried.insert(step.to.begin(), step.to.end());
        EXPECT_EQ(planned, tried) << machines << " machines, " << route.machines_a_hub << " a hub, rank "
                                  << worker.rank;
      }
    }
  }
}

TEST(Hops, WorkThatCanFailWaitsForGo) {
  const auto looked_up = [](Strips& b, NodeId p) {
    return b.op(Op::take, {p, b.op(Op::cast, {p}, {static_cast<int64_t>(DType::int64)})}, {0});
  };
  EXPECT_EQ(hops_an_iteration(conjugate_gradient(8, looked_up), machines_of(8, 1)), 3);
}

TEST(Hops, ACarriedTotalTakesOne) {
  Strips b(16);
  const Values state = b.begin_loop({b.input("total", {DType::float64, {}}), b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {state[1], b.scalar(int64_t{10})}));
  const NodeId total = b.norm(b.map([&](int d) { return b.op(Op::add, {b.initial[d], state[0]}); }));
  b.output("total", b.end_loop({b.op(Op::sqrt, {total}), b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]);
  EXPECT_EQ(hops_an_iteration(prune(b.finish()), machines_of(4, 4)), 1);
}

TEST(Hops, ADividedMaximumTakesOne) {
  GraphBuilder b;
  const NodeId whole = b.op(Op::shard, {b.input("x", {DType::float64, {1 << 20}})}, {0});
  const Values state = b.begin_loop({whole, b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {state[1], b.scalar(int64_t{10})}));
  const NodeId scaled = b.op(Op::div, {state[0], b.op(Op::max, {state[0]}, {0})});
  b.output("x", b.end_loop({scaled, b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]);
  EXPECT_EQ(hops_an_iteration(prune(b.finish()), machines_of(8, 2)), 1);
}

TEST(Hops, OnlyOneWorkerOfAMachineSendsItsPartialSums) {
  const Target target = machines_of(5, 3);
  for (const plan::WorkerPlan& worker : partition(conjugate_gradient(15), target).workers) {
    const auto is_remote = [&](Rank peer) { return target.machines[peer] != target.machines[worker.rank]; };
    EXPECT_EQ(std::ranges::count_if(worker.peers, is_remote) > 2, worker.rank % 3 == 0) << worker.rank;
  }
}

TEST(Hops, AHaloLeavesBeforeALongBlock) {
  Strips b(2);
  const Graph graph = b.counted([&](const Values& x) {
    const NodeId total = b.norm(b.map([&](int d) {
      NodeId y = x[d];
      for (int step = 0; step < 20; ++step) y = b.op(Op::sin, {y});
      return y;
    }));
    return b.map([&](int d) {
      const NodeId halo = b.op(Op::slice, {x[1 - d]}, {0, 1, 1});
      return b.op(Op::cumsum, {b.op(Op::add, {b.op(Op::mul, {x[d], total}), halo})}, {0});
    });
  });
  const plan::Frame loop = partition(graph, one_machine(2)).workers[1].frames.at(1);
  const auto first = std::ranges::find(loop.tasks, plan::TaskKind::compute, &plan::Task::kind);
  EXPECT_LT(first->nanoseconds, 1000);
  EXPECT_EQ(loop.slots[first->outputs.at(0)].sends.size(), 1);
}

TEST(Hops, AHaloOfALongPassIsWorkedOutFirst) {
  constexpr int64_t kLength = 1 << 20;
  GraphBuilder b;
  const NodeId x = b.op(Op::shard, {b.input("x", {DType::float64, {kLength}})}, {0});
  const Values state = b.begin_loop({x, b.scalar(int64_t{0})});
  b.begin_body(b.op(Op::less, {state[1], b.scalar(int64_t{10})}));
  const NodeId y = b.op(Op::mul, {state[0], b.op(Op::max, {state[0]}, {0})});
  const NodeId shifted = b.op(Op::pad, {b.op(Op::slice, {y}, {1, 1, kLength - 1}), b.scalar(0.0)}, {0, 1});
  const NodeId next = b.op(Op::add, {b.op(Op::div, {y, b.op(Op::min, {y}, {0})}), shifted});
  b.output("x", b.end_loop({b.op(Op::sin, {next}), b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0]);
  const plan::Plan plan = partition(prune(b.finish()), machines_of(2, 1));
  const plan::Frame& loop = plan.workers[1].frames.at(1);
  const auto is_halo = [&](plan::SlotId slot) {
    return !loop.slots[slot].sends.empty() && !plan.graph[loop.slots[slot].value].type.shape.empty();
  };
  const auto sends_halo = [&](const plan::Task& task) { return std::ranges::any_of(task.outputs, is_halo); };
  const auto sender = std::ranges::find_if(loop.tasks, sends_halo);
  ASSERT_NE(sender, loop.tasks.end());
  EXPECT_LT(sender->nanoseconds, 1000);
}

}  // namespace
}  // namespace loomsplit::partition
