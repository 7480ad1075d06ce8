#include "sim/cluster/job.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/target.h"

namespace loomsplit::sim::cluster {
namespace {

using Values = GraphBuilder::Values;

constexpr uint64_t kMaxOperations = 1500;
constexpr double kTimedSeconds = 25;
const Type kStripType{DType::float64, {5}};

/// Each device has a strip, and mixes it with its neighbour's.
Values mix(GraphBuilder& builder, const Values& strips) {
  Values next;
  for (size_t device = 0; device < strips.size(); ++device) {
    builder.set_device(device);
    const NodeId half = builder.op(Op::mul, {strips[device], builder.scalar(0.5)});
    next.push_back(builder.op(Op::sub, {strips[(device + 1) % strips.size()], half}));
  }
  builder.emit("strip", next.back());
  return next;
}

/// The counters don't depend on the work, so a leader can run as far ahead of it as it likes.
Values nest(GraphBuilder& builder, Values strips, std::span<const int64_t> trips, int counter_device) {
  if (trips.empty()) return mix(builder, strips);
  strips.push_back(builder.scalar(int64_t{0}));
  Values state = builder.begin_loop(strips);
  const NodeId count = state.back();
  state.pop_back();
  builder.set_device(counter_device);
  builder.begin_body(builder.op(Op::less, {count, builder.scalar(trips.front())}));
  const NodeId next_count = builder.op(Op::add, {count, builder.scalar(int64_t{1})});
  Values next = nest(builder, state, trips.subspan(1), counter_device);
  next.push_back(next_count);
  Values results = builder.end_loop(next);
  results.pop_back();
  return results;
}

Job strips_job(Random& random, std::span<const int64_t> trips, Duration iteration, int strips, double interval,
               int stages = 1) {
  Job job{.options = {.workers = partition::kMaxWorkers},
          .task_time = std::chrono::microseconds(20),
          .iteration_time = iteration};
  job.options.checkpoint_every = interval;
  GraphBuilder builder;
  Values state;
  for (int strip = 0; strip < strips; ++strip) {
    const std::array<double, 5> data{random.fraction(), random.fraction(), 1, 2, 3};
    const std::string name = fmt::format("x{}", strip);
    job.program.inputs[name] = {kStripType, Bytes(reinterpret_cast<const char*>(data.data()), sizeof data)};
    state.push_back(builder.input(name, kStripType));
  }
  const int counter_device = random.among({0, strips});
  for (int stage = 0; stage < stages; ++stage) state = nest(builder, state, trips, counter_device);
  for (int strip = 0; strip < strips; ++strip) builder.output(fmt::format("y{}", strip), state[strip]);
  job.program.graph = prune(builder.finish());
  job.truth = find_truth(job.program, UINT64_MAX).value();
  return job;
}

}  // namespace

Job random_job(Random& random, Program (*write)(Random&)) {
  Job job;
  std::optional<Truth> truth;
  while (!truth || truth->operations < 30) {
    job.program = write(random);
    truth = find_truth(job.program, kMaxOperations);
  }
  job.truth = std::move(*truth);
  for (loomsplit::Node& node : job.program.graph.nodes) {
    if (node.op == Op::emit && (node.attrs[0] + job.truth.operations) % 3 == 0) node.attrs.push_back(1);
  }
  job.task_time = from_seconds(std::min(1.0, random.among({0.1, 10.0, 30.0, 60.0}) / job.truth.operations));
  if (random.chance(0.7)) job.options.checkpoint_every = random.among({0.0, 0.05, 0.3, 0.3, 1.0});
  // Left to the cluster, these light programs would nearly all get one worker.
  if (job.truth.operations % 4 != 0) job.options.workers = partition::kMaxWorkers;
  if (random.chance(0.3)) job.options.workers = random.between(1, 4);
  if (random.chance(0.1)) job.options.time_limit = 2;
  job.options.priority = random.between(0, 1);
  return job;
}

Job timed_job(Random& random) {
  std::vector<int64_t> trips(random.between(1, 3));
  int64_t iterations = 1;
  for (int64_t& count : trips) {
    count = random.among<int64_t>({3, 5, 8, 12, 20, 40, 150});
    if (iterations * count > 400) count = 2;
    iterations *= count;
  }
  const double interval = random.among({1.0, 2.0});
  return strips_job(random, trips, from_seconds(kTimedSeconds / iterations), random.between(2, 3), interval);
}

Job long_job(Random& random, int devices) {
  const auto trips = random.among<std::vector<int64_t>>({{240}, {120, 2}, {3, 80}});
  return strips_job(random, trips, std::chrono::milliseconds(250), devices, 2);
}

Job awkward_job(Random& random) {
  constexpr auto kIteration = std::chrono::milliseconds(100);
  if (random.chance(0.4)) return strips_job(random, std::array<int64_t, 1>{10}, kIteration, 3, 2, /*stages=*/60);
  const auto trips = random.among<std::vector<int64_t>>({{12, 50}, {6, 4, 25}, {600}});
  return strips_job(random, trips, kIteration, 3, random.among({2.0, 20.0, 100.0}));
}

Job row_job(Random& random) {
  constexpr int kLoops = 150;
  const Type integer{DType::int64, {}};
  const int64_t trips = 2;
  const std::array<double, 5> data{random.fraction(), random.fraction(), 1, 2, 3};
  GraphBuilder builder;
  const NodeId limit = builder.input("trips", integer), start = builder.input("x", kStripType);
  const int counter_device = random.among({0, 2});
  const auto repeat = [&](NodeId times, Values state, const std::function<Values(Values)>& body) {
    state.push_back(builder.scalar(int64_t{0}));
    state = builder.begin_loop(state);
    const NodeId count = state.back();
    state.pop_back();
    builder.set_device(counter_device);
    builder.begin_body(builder.op(Op::less, {count, times}));
    const NodeId next_count = builder.op(Op::add, {count, builder.scalar(int64_t{1})});
    state = body(state);
    state.push_back(next_count);
    state = builder.end_loop(state);
    state.pop_back();
    return state;
  };
  const auto row = [&](Values state) {
    Values sums{state.back()};
    state.pop_back();
    for (int loop = 0; loop < kLoops; ++loop) {
      state = repeat(limit, state, [&](const Values& strips) { return mix(builder, strips); });
      sums.push_back(builder.op(Op::sum, {state.back()}, {0}));
    }
    state.push_back(builder.op(Op::add_n, {sums.begin(), sums.end()}));
    return state;
  };
  const Values initial{start, start, builder.scalar(0.0)};
  const Values end = random.chance(0.5) ? row(initial) : repeat(builder.scalar(int64_t{2}), initial, row);
  for (size_t index = 0; index < end.size(); ++index) builder.output(fmt::format("y{}", index), end[index]);

  Job job{.program = {.graph = prune(builder.finish())},
          .options = {.workers = partition::kMaxWorkers, .checkpoint_every = 1},
          .task_time = std::chrono::microseconds(20),
          .iteration_time = std::chrono::milliseconds(15)};
  job.program.inputs["trips"] = {integer, Bytes(reinterpret_cast<const char*>(&trips), sizeof trips)};
  job.program.inputs["x"] = {kStripType, Bytes(reinterpret_cast<const char*>(data.data()), sizeof data)};
  job.truth = find_truth(job.program, UINT64_MAX).value();
  return job;
}

Job solves_job() {
  GraphBuilder builder;
  const auto integer = [&](int64_t value) { return builder.scalar(value); };
  builder.set_device(0);
  const Values outer = builder.begin_loop({integer(0), integer(0)}, "cases", /*window=*/2);
  builder.begin_body(builder.op(Op::less, {outer[0], integer(4)}));
  const Values inner = builder.begin_loop({outer[0]}, "solve", /*window=*/8);
  builder.begin_body(builder.op(Op::less, {inner[0], integer(40)}));
  builder.set_device(1);
  const NodeId step = builder.op(Op::add, {inner[0], integer(1)});
  builder.emit("step", step);
  const NodeId total = builder.op(Op::add, {outer[1], builder.end_loop({step})[0]});
  builder.set_device(0);
  builder.output("total", builder.end_loop({builder.op(Op::add, {outer[0], integer(1)}), total})[1]);

  Job job{.program = {.graph = prune(builder.finish())}, .task_time = std::chrono::milliseconds(10)};
  job.options.checkpoint_every = 0;  // Or the outer leader might release one iteration at a time.
  job.truth = find_truth(job.program, UINT64_MAX).value();
  return job;
}

Job snapshots_job(Random& random) {
  const Type type{DType::float64, {7, 6}};
  std::vector<double> data(type.elements());
  for (double& element : data) element = random.fraction();
  GraphBuilder builder;
  const NodeId start = builder.op(Op::shard, {builder.input("u", type)}, {random.between(0, 1)});
  const Values state = builder.begin_loop({builder.scalar(int64_t{0}), start});
  builder.begin_body(builder.op(Op::less, {state[0], builder.scalar(int64_t{30})}));
  const NodeId next = builder.op(Op::sin, {state[1]});
  builder.save("u", next);
  builder.emit("step", state[0]);
  builder.save("u", builder.op(Op::transpose, {next}, {1, 0}));
  builder.output("u", builder.end_loop({builder.op(Op::add, {state[0], builder.scalar(int64_t{1})}), next})[1]);

  Job job{.program = {.graph = prune(builder.finish())}, .task_time = std::chrono::milliseconds(200)};
  job.program.inputs["u"] = {type, Bytes(reinterpret_cast<const char*>(data.data()), type.bytes())};
  job.options = {.workers = partition::kMaxWorkers, .checkpoint_every = 0.3};
  job.truth = find_truth(job.program, UINT64_MAX).value();
  return job;
}

Job shuffling_job(Random& random) {
  constexpr int64_t kSize = 24;
  const Type type{DType::float64, {kSize}}, places_type{DType::int64, {kSize}};
  std::array<double, kSize> data{};
  std::array<int64_t, kSize> places{};
  for (double& element : data) element = random.fraction();
  for (int64_t& place : places) place = random.below(kSize);
  GraphBuilder builder;
  const auto integer = [&](int64_t value) { return builder.scalar(value); };
  const auto divided = [&](NodeId array) { return builder.op(Op::shard, {array}, {0}); };
  const Values state =
      builder.begin_loop({integer(0), divided(builder.input("u", type)), divided(builder.input("at", places_type))});
  builder.begin_body(builder.op(Op::less, {state[0], integer(60)}));
  const NodeId at = divided(builder.op(Op::mod, {builder.op(Op::add, {state[2], state[0]}), integer(kSize)}));
  const NodeId next = builder.op(Op::sin, {divided(builder.op(Op::take, {divided(state[1]), at}, {0}))});
  builder.output("u", builder.end_loop({builder.op(Op::add, {state[0], integer(1)}), next, at})[1]);
  Job job{.program = {.graph = prune(builder.finish())}, .task_time = std::chrono::milliseconds(150)};
  job.program.inputs["u"] = {type, Bytes(reinterpret_cast<const char*>(data.data()), sizeof data)};
  job.program.inputs["at"] = {places_type, Bytes(reinterpret_cast<const char*>(places.data()), sizeof places)};
  job.options = {.workers = partition::kMaxWorkers, .checkpoint_every = 0.3};
  job.truth = find_truth(job.program, UINT64_MAX).value();
  return job;
}

Job overtaking_job() {
  GraphBuilder builder;
  const Type type{DType::float64, {1000}};
  const NodeId start = builder.input("u", type);
  for (const int device : {0, 1}) {
    builder.set_device(device);
    const Values state = builder.begin_loop({builder.scalar(int64_t{0}), start});
    builder.begin_body(builder.op(Op::less, {state[0], builder.scalar(int64_t{device == 0 ? 400 : 40})}));
    const NodeId next = builder.op(Op::sin, {state[1]});
    if (device == 1) builder.emit("u", next);
    if (device == 1) builder.save("step", state[0]);
    const NodeId count = builder.op(Op::add, {state[0], builder.scalar(int64_t{1})});
    builder.output(fmt::format("u{}", device), builder.end_loop({count, next})[1]);
  }

  Job job{.program = {.graph = prune(builder.finish())}, .task_time = std::chrono::milliseconds(50)};
  job.program.inputs["u"] = {type, Bytes(type.bytes(), '?')};
  job.options = {.workers = partition::kMaxWorkers, .checkpoint_every = 0.3};
  job.truth = find_truth(job.program, UINT64_MAX).value();
  return job;
}

bool is_heavy(const plan::Frame& frame, const plan::Task& task) {
  return task.kind == plan::TaskKind::compute && std::ranges::any_of(task.outputs, [&](plan::SlotId slot) {
           return std::cmp_equal(frame.slots[slot].bytes, kStripType.bytes());
         });
}

void weigh_heavy_tasks(plan::WorkerPlan& plan) {
  for (plan::Frame& frame : plan.frames) {
    for (plan::Task& task : frame.tasks) {
      if (is_heavy(frame, task)) task.nanoseconds = 100'000'000;
    }
  }
}

}  // namespace loomsplit::sim::cluster
