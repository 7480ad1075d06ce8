// The tasks of a strand take turns, so that the plan knows which of their buffers are held together.
#include "runtime/frame_runner.h"

namespace loomsplit::runtime {

void FrameRunner::advance_strand(uint32_t strand) {
  const std::vector<plan::TaskId>& tasks = linked_.strands[strand];
  for (Turn& turn = turns_[strand]; turn.ordinal < steps_reached_; turn = {.ordinal = turn.ordinal + 1}) {
    Step& step = *steps_[turn.ordinal - steps_.front()->ordinal];
    for (; turn.position < tasks.size(); ++turn.position, turn.given = false) {
      const plan::TaskId id = tasks[turn.position];
      const plan::Task& task = frame_.tasks[id];
      if (step.missing[id] == Step::kDone || step.scopes[task.scope].dead) continue;
      if (!std::exchange(turn.given, true) && task.kind != plan::TaskKind::carry) satisfy(step, id, 1);
      return;
    }
  }
}

void FrameRunner::advance_strands() {
  for (uint32_t strand = 0; strand < turns_.size(); ++strand) advance_strand(strand);
}

}  // namespace loomsplit::runtime
