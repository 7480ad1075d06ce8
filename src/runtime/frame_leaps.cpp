// A leap turns the step at the gate into a later one, as a stay does. But it is a block, so it may be long or be cut
// off.
#include <algorithm>

#include "runtime/frame_runner.h"

namespace loomsplit::runtime {

bool FrameRunner::is_alone_at_gate(Instant now) const {
  return steps_.size() == 1 && at_gate_->todo == 0 && !context_.failure && !leader_->is_mark_due(now);
}

/// The longest whose rounds are all going to be wanted.
bool FrameRunner::choose_leap() {
  const auto& [choices, lookahead] = frame_.leaps;
  if (context_.plan.plan.tapes[lookahead.target].scratch_bytes > context_.space.scratch.size() ||
      !is_alone_at_gate(context_.host.now()))
    return false;
  std::vector<char> predicates(choices.front().rounds);
  char** buffers = context_.space.buffers.data();
  for (const plan::Operand input : lookahead.inputs) *buffers++ = buffer_of(*at_gate_, input)->data;
  for (char& predicate : predicates) *buffers++ = &predicate;
  context_.plan.programs[lookahead.target].run(context_.space.buffers.data(), context_.space.scratch.data());
  const int64_t most_rounds = std::ranges::find(predicates, 0) - predicates.begin() + 1;
  const auto leap = std::ranges::find_if(choices, [&](const plan::Leap& each) { return each.rounds <= most_rounds; });
  if (leap == choices.end()) return false;
  leap_ = &*leap;
  goes_on_after_leap_ = predicates[leap->rounds - 1] != 0;
  left_to_tasks_at_.reset();
  return true;
}

void FrameRunner::end_leap(Step& step) {
  const auto& [rounds, task] = *std::exchange(leap_, nullptr);
  if (Observer* observer = context_.start.observer) observer->stay_ended(rounds);
  for (size_t output = 0; output < task.outputs.size(); ++output)
    context_.pool.release(std::exchange(step.slots[task.outputs[output]].buffer, context_.space.outputs[output]));
  verdict_ = goes_on_after_leap_;
  wake();
  advance_gate(step, step.tag.iteration + rounds, rounds, context_.host.now());
}

void FrameRunner::advance_gate(Step& step, int64_t reached, int64_t rounds, Instant now) {
  latest_iteration_ = step.tag.iteration = reached;
  step.age = context_.steps_reached++;
  control_.finish_iterations(rounds);
  leader_->note_stay(rounds, control_.progress(), now);
}

}  // namespace loomsplit::runtime
