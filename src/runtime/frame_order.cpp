// Where a frame's steps stand in the interpreter's order.
#include <algorithm>

#include "runtime/frame_runner.h"
#include "runtime/tracks.h"

namespace loomsplit::runtime {

plan::Moment FrameRunner::moment_of(const Step& step, plan::Position position) const {
  if (frame_.id == plan::kRootFrame) return {position};
  plan::Moment moment = parent().moment_of(*step.instance->parent, entry_task().position);
  moment.insert(moment.end(), {step.tag.iteration, position});
  return moment;
}

plan::Position FrameRunner::first_unwanted(const Step& step) const {
  if (!context_.failure) return plan::kLastPosition;
  const plan::Moment& failure = *context_.failure;
  const plan::Moment first = moment_of(step, 1);
  if (failure < first) return 1;
  return failure < moment_of(step, plan::kLastPosition) ? failure[first.size() - 1] : plan::kLastPosition;
}

void FrameRunner::report_failure(const Step& step, const tape::Failure& failure) {
  plan::Moment moment = moment_of(step, failure.position);
  if (context_.failure && *context_.failure <= moment) return;
  context_.failure = moment;
  context_.host.failed({failure.node, path_of(step), failure.cause, std::move(moment)});
}

// Steps retire in order, so all before the oldest are done. An arm that may yet open lies after its branch's own task.
std::optional<plan::Moment> FrameRunner::frontier_within(const Step* parent) const {
  if (steps_.empty()) return std::nullopt;
  const Step& step = *steps_.front();
  if (step.gate == Gate::unreached || step.instance->parent != parent) return std::nullopt;
  const bool awaits_go = frame_.id != plan::kRootFrame && step.gate == Gate::waiting;
  for (const plan::TaskId id : linked_.landmarks) {
    const plan::Task& task = frame_.tasks[id];
    const bool may_open = awaits_go && task.scope == plan::kBodyScope;
    if (step.missing[id] == Step::kDone || !(step.scopes[task.scope].open || may_open)) continue;
    if (task.kind == plan::TaskKind::enter) {
      if (auto inner = context_.frames[*context_.plan.find(task.target)]->frontier_within(step)) return inner;
    }
    return moment_of(step, task.position);
  }
  return moment_of(step, plan::kLastPosition);
}

// A scope that isn't open is dead, or lies after a branch's task that isn't done.
bool FrameRunner::is_first_unfinished(const Step& step, const plan::Task& task) const {
  if (steps_.front().get() != &step) return false;
  for (plan::TaskId id = id_of(task); id-- > 0;) {
    if (step.missing[id] != Step::kDone && step.scopes[frame_.tasks[id].scope].open) return false;
  }
  return frame_.id == plan::kRootFrame || parent().is_first_unfinished(*step.instance->parent, entry_task());
}

}  // namespace loomsplit::runtime
