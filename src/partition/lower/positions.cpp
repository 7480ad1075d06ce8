#include "partition/lower/positions.h"

#include <algorithm>

#include "partition/common/failures.h"

namespace loomsplit::partition {
namespace {

/// The first node of the task that can fail, logs, or holds others.
std::optional<NodeId> landmark_of(const Graph& graph, const plan::WorkerPlan& worker, const plan::Frame& frame,
                                  const plan::Task& task) {
  switch (task.kind) {
    case plan::TaskKind::compute: {
      // Strips start with a copy that goes by the name of their last operation, so the tape's order doesn't tell.
      const tape::KernelCall* first = nullptr;
      tape::for_each_call(worker.tapes[task.target], [&](const tape::KernelCall& call) {
        if ((first == nullptr || call.position < first->position) && may_fail(graph, graph[call.node])) first = &call;
      });
      return first != nullptr ? std::optional(first->node) : std::nullopt;
    }
    case plan::TaskKind::emit:
      return task.target;
    case plan::TaskKind::branch:
      return frame.branches[task.target].node;
    case plan::TaskKind::enter:
      return graph.loops[plan::loop_of(task.target)].node;
    default:
      return std::nullopt;
  }
}

}  // namespace

void add_positions(plan::Plan& plan) {
  const plan::ProgramOrder order(plan.graph);
  for (plan::WorkerPlan& worker : plan.workers) {
    for (tape::Tape& tape : worker.tapes) {
      tape::for_each_call(tape, [&](tape::KernelCall& call) { call.position = order.position_of(call.node); });
    }
    for (plan::Frame& frame : worker.frames) {
      for (plan::Task& task : frame.tasks) {
        if (const auto node = landmark_of(plan.graph, worker, frame, task)) task.position = order.position_of(*node);
      }
    }
  }
}

}  // namespace loomsplit::partition
