#include "partition/verify.h"

#include <map>

#include "partition/verify/rules.h"
#include "plan/bulletin_limit.h"

namespace loomsplit::partition {
namespace {

void check_workers(const plan::Plan& plan) {
  ensure(!plan.workers.empty() && plan.loops.size() == plan.graph.loops.size(), "the plan lacks workers or loops");
  for (size_t rank = 0; rank < plan.workers.size(); ++rank) {
    const plan::WorkerPlan& worker = plan.workers[rank];
    ensure(worker.rank == rank, "the plan has worker {} in place {}", worker.rank, rank);
    ensure(!worker.frames.empty() && worker.frames[0].id == plan::kRootFrame, "worker {} has no root frame", rank);
    ensure(worker.team <= kernels::Share::kMostMembers, "worker {} has a team of {}", rank, worker.team);
    ensure(worker.bulletin_members <= plan::kMostBulletinMembers, "worker {} has a bulletin of {}", rank,
           worker.bulletin_members);
  }
}

void check_outputs(const plan::Plan& plan) {
  const Graph& graph = plan.graph;
  std::vector<std::multimap<uint64_t, uint64_t>> ranges(graph.outputs.size());
  for (const plan::WorkerPlan& worker : plan.workers) {
    for (const plan::ArrayRange& range : worker.outputs) {
      const auto& slots = worker.frames[0].slots;
      ensure(range.array < ranges.size() && range.slot < slots.size() && slots[range.slot].bytes == range.bytes &&
                 slots[range.slot].scope == plan::kOpeningScope,
             "the plan gives worker {} a range of output {} that doesn't fit its slot", worker.rank, range.array);
      if (range.bytes > 0) ranges[range.array].emplace(range.offset, range.bytes);
    }
  }
  for (size_t output = 0; output < ranges.size(); ++output) {
    uint64_t covered = 0;
    bool adjacent = true;
    for (const auto& [offset, bytes] : ranges[output]) {
      adjacent = adjacent && offset == covered;
      covered += bytes;
    }
    ensure(adjacent && std::cmp_equal(covered, graph[graph.outputs[output].node].type.bytes()),
           "the plan doesn't cover output '{}' exactly once", graph.outputs[output].name);
  }
}

}  // namespace

void verify(const plan::Plan& plan) {
  check_workers(plan);
  const FrameIndex index(plan);
  rules::check_tasks(plan, index);
  rules::check_messages(plan, index);
  rules::check_control(plan, index);
  rules::check_order(plan, index);
  rules::check_forecasts(plan);
  check_outputs(plan);
}

}  // namespace loomsplit::partition
