// A loop that lies within this worker may stay in its team. A stay turns the step at the gate into a later one.
#include <algorithm>

#include "base/rounding.h"
#include "runtime/frame_runner.h"
#include "tape/team_tape.h"

namespace loomsplit::runtime {
namespace {

/// Longer iterations gain nothing by a stay, which can't be cut off.
constexpr Duration kLongestIteration = std::chrono::milliseconds(2);
constexpr Duration kShortestIteration = std::chrono::nanoseconds(500);

}  // namespace

/// The first iteration is never resident, since nothing tells how long it will take.
bool FrameRunner::may_stay() {
  const Instant now = context_.host.now();
  if (const auto since = std::exchange(left_to_tasks_at_, std::nullopt)) pace_ = now - *since;
  const auto is_shared_array = [&](plan::SlotId slot) {
    return frame_.slots[slot].bytes > tape::TeamTape::kTinyBytes && at_gate_->slots[slot].buffer->owners > 1;
  };
  if (pace_ <= kLongestIteration && is_alone_at_gate(now) &&
      std::ranges::none_of(linked_.resident->changed(), is_shared_array))
    return true;
  left_to_tasks_at_ = now;
  return false;
}

std::optional<tape::ResidentLoop::Stay> FrameRunner::run_in_team(Step& step, int64_t most_rounds) {
  const tape::ResidentLoop& loop = *linked_.resident;
  if (loop.scratch_bytes() > context_.space.scratch.size()) return std::nullopt;
  for (const plan::SlotId slot : loop.changed()) {
    Buffer*& buffer = step.slots[slot].buffer;
    if (buffer != nullptr && buffer->owners > 1)
      context_.pool.release(std::exchange(buffer, copy_for(slot, view(step, slot))));
  }
  for (const plan::SlotId slot : loop.spares())
    step.slots[slot].buffer = context_.pool.acquire(linked_.slots[slot].size_class);
  char** buffers = context_.space.buffers.data();
  for (const SlotState& slot : step.slots) *buffers++ = slot.buffer == nullptr ? nullptr : slot.buffer->data;
  for (const Buffer* capture : step.instance->captures) *buffers++ = capture->data;

  Observer* observer = context_.start.observer;
  if (observer != nullptr) observer->stay_started(frame_.id, linked_.stay.target, path_of(step));
  auto stay = loop.run(context_.space.buffers.data(), context_.space.scratch.data(), most_rounds);
  if (observer != nullptr) observer->stay_ended(stay ? stay->rounds : 0);

  for (int64_t round = 0; stay && round < stay->rounds; ++round) {
    for (const auto& [one, other] : loop.swaps()) std::swap(step.slots[one].buffer, step.slots[other].buffer);
  }
  for (const plan::SlotId slot : loop.spares()) release(step.slots[slot]);
  return stay;
}

FrameRunner::Stayed FrameRunner::stay(Step& step, Duration budget) {
  const Instant began = context_.host.now();
  const Duration expected = std::max(std::exchange(pace_, Duration::max()), kShortestIteration);
  const auto stay = run_in_team(step, std::max<int64_t>(divide_up(budget.count(), expected.count()), 1));
  verdict_ = !stay || stay->goes_on;
  wake();
  if (!stay) return {};

  const int64_t reached = step.tag.iteration + stay->rounds;
  if (stay->failure) {
    step.tag.iteration = stay->condition_failed ? reached : reached - 1;
    report_failure(step, *stay->failure);
    for (const plan::SlotId slot : linked_.resident->changed()) {
      if (const Buffer* buffer = step.slots[slot].buffer) std::fill_n(buffer->data, frame_.slots[slot].bytes, 0);
    }
  }
  const Instant now = context_.host.now();
  advance_gate(step, reached, stay->rounds, now);
  pace_ = (now - began) / stay->rounds;
  return {stay->rounds * std::max(pace_, expected), stay->rounds * frame_.tasks.size()};
}

}  // namespace loomsplit::runtime
