#include "partition/prediction.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <future>

#include "partition/common/structure.h"
#include "partition/predict/frame_time.h"
#include "plan/loads.h"

namespace loomsplit::partition {
namespace {

constexpr double kSecondsANanosecond = 1e-9;
constexpr double kStartingARun = 5e6;
constexpr double kStartingAWorker = 1e5;
constexpr double kHopsToConnect = 8;
constexpr double kLoadingAByte = 1;

/// In nanoseconds.
struct Transfer {
  double time = 0;
  double queueing = 0;  ///< How much of it more storage nodes would save.
};

/// Inputs come in before the first iteration, and outputs leave after the last.
Transfer transfer_of(const plan::Plan& plan, const Target& target,
                     std::vector<plan::ArrayRange> plan::WorkerPlan::*ranges) {
  std::vector<double> of_machine(target.machine_count());
  absl::flat_hash_set<std::tuple<uint32_t, uint32_t, uint64_t, uint64_t>> shared;
  double most_of_a_worker = 0, all = 0;
  for (const plan::WorkerPlan& worker : plan.workers) {
    const uint32_t machine = target.machines[worker.rank];
    double own = 0;
    for (const plan::ArrayRange& range : plan::without_overlaps(worker.*ranges)) {
      const auto bytes = static_cast<double>(range.bytes);
      own += bytes;
      if (!shared.emplace(machine, range.array, range.offset, range.bytes).second) continue;
      of_machine[machine] += bytes;
      all += bytes;
    }
    most_of_a_worker = std::max(most_of_a_worker, own);
  }
  const double at_a_machine = std::ranges::max(of_machine) / std::min(target.links_at_once, kStorageNodes);
  const double at_a_node = all / kStorageNodes / std::min(target.links_at_once, target.machine_count());
  const double unhindered = std::max(kLoadingAByte * most_of_a_worker, target.stored_byte_ns * at_a_machine);
  const double time = std::max(unhindered, target.stored_byte_ns * at_a_node);
  return {time, time - unhindered};
}

double set_up_nanoseconds(const plan::Plan& plan, const Target& target) {
  const double connecting = target.machine_count() > 1 ? kHopsToConnect * 1000 * target.between_machines.latency_us : 0;
  return kStartingARun + kStartingAWorker * static_cast<double>(plan.workers.size()) + connecting;
}

double work_of(const FrameTime& time) {
  double work = 0;
  for (const Load& load : time.loads) work += load.work;
  return work;
}

Limit find_limit(const FrameTime& time, double period, const Hardware& hardware) {
  const auto cores = std::span(time.loads).first(hardware.workers());
  const Load core = std::ranges::max(cores, {}, &Load::total);
  const double port = std::ranges::max(std::span(time.loads).subspan(cores.size()), {}, &Load::total).total();
  if (port > std::max(period / 2, core.total())) return Limit::bandwidth;
  if (core.total() < period / 2) return Limit::latency;
  if (core.messages > core.computing()) return Limit::messages;
  const auto core_count =
      static_cast<double>(std::ranges::count_if(cores, [](const Load& load) { return load.total() > 0; }));
  if (core.work * core_count > 2 * work_of(time)) return Limit::imbalance;
  return core.memory > core.arithmetic ? Limit::memory : Limit::arithmetic;
}

/// Plays the plan on two machines that are so far apart that nothing else counts.
double count_hops(const plan::Plan& plan, const FrameIndex& index) {
  Target apart{.machines = std::vector<uint32_t>(plan.workers.size()), .between_machines{.latency_us = 1e12}};
  std::fill(apart.machines.begin() + std::ssize(plan.workers) / 2, apart.machines.end(), 1);
  const Hardware hardware(apart);
  return time_frames(plan, index, hardware)[plan::kRootFrame].instance() /
         hardware.passage(0, plan.workers.size() - 1, 0).latency;
}

bool has_work(const plan::WorkerPlan& worker) {
  return std::ranges::any_of(worker.frames, [](const plan::Frame& frame) { return !frame.tasks.empty(); });
}

/// A user who asked for the workers keeps whole teams.
uint32_t busy_workers(const plan::Plan& plan, const Target& target, const std::vector<FrameTime>& times) {
  uint32_t busy = 0;
  for (const plan::WorkerPlan& worker : plan.workers) {
    uint32_t hands = target.use_every_worker ? worker.team : 1;
    for (const FrameTime& time : times) hands = std::max(hands, time.hands.empty() ? 0 : time.hands[worker.rank]);
    busy += has_work(worker) ? hands : 0;
  }
  return std::max(busy, 1U);
}

/// `iterations` are by frame, over the whole run.
void predict_work_by_rank(const plan::Plan& plan, const Hardware& hardware, const std::vector<FrameTime>& times,
                          const std::vector<double>& iterations, plan::FrameId main, Prediction& prediction) {
  constexpr double kMostUnsure = 0.25;
  const auto load = [&](size_t frame, Rank rank) { return times[frame].loads[hardware.core_of(rank)]; };
  const auto of_all = [&](size_t frame) {
    double work = 0;
    for (Rank rank = 0; rank < hardware.workers(); ++rank) work += load(frame, rank).plain;
    return work;
  };
  if (main == plan::kRootFrame || !(of_all(main) > 0)) return;
  std::vector<double> work(hardware.workers()), unsure(work.size());
  for (size_t frame = 0; frame < times.size(); ++frame) {
    if (frame == plan::kRootFrame || times[frame].loads.empty()) continue;
    const double often = iterations[frame] / iterations[main], scale = of_all(frame) / of_all(main);
    for (Rank rank = 0; rank < work.size(); ++rank) {
      const Load own = load(frame, rank);
      work[rank] += often * own.plain;
      // Trip counts don't matter for a loop that is divided as the main one is.
      unsure[rank] += std::max(1.0, often) * std::max(own.in_arms, own.plain - scale * load(main, rank).plain);
    }
  }
  for (const double time : work) prediction.work_by_rank.push_back(static_cast<float>(kSecondsANanosecond * time));
  const auto exchanges = [](const plan::WorkerPlan& worker) { return !worker.circles.empty(); };
  const size_t taking_part = plan.loops[plan::loop_of(main)].participants.size();
  prediction.is_work_sure = std::ranges::max(unsure) <= kMostUnsure * std::ranges::max(work) &&
                            2 * taking_part > work.size() && std::ranges::none_of(plan.workers, exchanges);
}

}  // namespace

std::string_view name_of(Limit limit) {
  switch (limit) {
    case Limit::arithmetic:
      return "arithmetic";
    case Limit::memory:
      return "memory";
    case Limit::imbalance:
      return "imbalance";
    case Limit::messages:
      return "messages";
    case Limit::bandwidth:
      return "bandwidth";
    case Limit::latency:
      return "latency";
  }
  return "unknown";
}

Prediction predict(const plan::Plan& plan, const Target& workers) {
  const Target target = in_teams(workers, plan.largest_team());
  const FrameIndex index(plan);
  const Hardware hardware(target);
  const std::vector<plan::FrameId> inner_first = list_frames(plan.graph);
  std::future<double> hops;
  if (target.machine_count() == 1 && std::ranges::count_if(plan.workers, has_work) > 1) {
    hops = std::async(plan.graph.nodes.size() < kNodesAThread ? std::launch::deferred : std::launch::async,
                      [&] { return count_hops(plan, index); });
  }
  const std::vector<FrameTime> times = time_frames(plan, index, hardware);

  const FrameTime& root = times[plan::kRootFrame];
  const uint32_t busy = busy_workers(plan, target, times);
  const Transfer in = transfer_of(plan, target, &plan::WorkerPlan::inputs);
  const Transfer out = transfer_of(plan, target, &plan::WorkerPlan::outputs);
  Prediction prediction{.set_up = kSecondsANanosecond * (set_up_nanoseconds(plan, target) + out.time),
                        .executing = kSecondsANanosecond * root.instance(),
                        .busiest = kSecondsANanosecond * std::ranges::max(root.loads, {}, &Load::total).total(),
                        .workers = busy,
                        .divides_arrays = !plan.divided.empty() || (plan.workers.size() == 1 && busy > 1),
                        .ranks = static_cast<uint32_t>(plan.workers.size())};
  prediction.loading = kSecondsANanosecond * in.time;
  prediction.queueing_to_load = kSecondsANanosecond * in.queueing;
  prediction.queueing_to_store = kSecondsANanosecond * out.queueing;
  for (const plan::WorkerPlan& worker : plan.workers) {
    prediction.memory_bytes =
        std::max(prediction.memory_bytes, (worker.memory.total() + worker.team - 1) / worker.team);
  }

  std::vector<double> iterations(times.size(), 1);
  plan::FrameId heaviest = plan::kRootFrame;
  double most_work = 0;
  for (auto frame = inner_first.rbegin(); frame != inner_first.rend(); ++frame) {
    const FrameTime& time = times[*frame];
    iterations[*frame] = iterations[index.parts_of(*frame).front()->parent] * time.instances * time.trips;
    const double work = iterations[*frame] * work_of(time);
    prediction.work += kSecondsANanosecond * work;
    prediction.unshared +=
        kSecondsANanosecond * iterations[*frame] * std::ranges::max(time.loads, {}, &Load::unshared).unshared;
    prediction.in_tiles +=
        kSecondsANanosecond * iterations[*frame] * std::ranges::max(time.loads, {}, &Load::in_tiles).in_tiles;
    if (target.machine_count() == 1) prediction.hops += iterations[*frame] * time.meetings;
    const bool is_users = *frame != plan::kRootFrame && plan.loops[plan::loop_of(*frame)].is_users();
    if (is_users && work > most_work) std::tie(heaviest, most_work) = std::pair(*frame, work);
  }
  if (hops.valid()) prediction.hops = hops.get();
  const double period = times[heaviest].instance() / times[heaviest].trips;
  if (heaviest != plan::kRootFrame) prediction.loop = plan.graph.loops[plan::loop_of(heaviest)].name;
  prediction.iteration = kSecondsANanosecond * period;
  prediction.working_bytes = times[heaviest].working_bytes;
  prediction.limit = find_limit(times[heaviest], period, hardware);
  predict_work_by_rank(plan, hardware, times, iterations, heaviest, prediction);
  return prediction;
}

}  // namespace loomsplit::partition
