// Within a step: values fill slots, which makes tasks ready, whose outputs fill more slots.
#include <algorithm>

#include "graph/parcels.h"
#include "runtime/frame_runner.h"
#include "runtime/tracks.h"

namespace loomsplit::runtime {

using plan::ScopeId;
using plan::SlotId;
using plan::TaskId;
using plan::TaskKind;

namespace {

Partners partners_anyway(const plan::Bundle& bundle, size_t circle) {
  Partners partners(circle);
  const uint32_t period = bundle.partnering->period;
  for (size_t other = bundle.part % period; other < circle; other += period) partners[other] = true;
  return partners;
}

/// The survey may lie outside the step's loop.
const Partners& partners_in(const Step& step, const plan::Bundle& bundle) {
  const auto found = step.partners.find(bundle.partnering->list);
  if (found != step.partners.end()) return found->second;
  require(step.instance->parent != nullptr, "a bundle came before its survey");
  return partners_in(*step.instance->parent, bundle);
}

}  // namespace

void FrameRunner::receive(plan::Rank from, const wire::Value& header, ByteView data) {
  if (header.kind == wire::Kind::fragment) {
    const auto fragment = wire::peek<wire::Fragment>(data);
    return receive_fragment(from, header, fragment, data.substr(sizeof fragment));
  }
  uint64_t id = header.slot;
  if (header.kind == wire::Kind::posted_value) {
    if (id >= linked_.posted.size() || linked_.posted[id] == LinkedFrame::kUnread) return;
    id = linked_.posted[id];
  }
  require(id < frame_.slots.size(), "a value is addressed to a slot that doesn't exist");
  const plan::Slot& slot = frame_.slots[id];
  require(slot.sender == from && (slot.is_parcel ? data.size() <= slot.bytes : data.size() == slot.bytes),
          "a value doesn't fit its slot");
  if (Step* step = step_awaiting(header, id)) arrive(*step, id, copy_for(id, data));
}

void FrameRunner::receive_fragment(plan::Rank from, const wire::Value& header, const wire::Fragment& fragment,
                                   ByteView data) {
  require(header.slot < linked_.received.size() && linked_.received[header.slot] != LinkedFrame::kUnread,
          "a fragment is addressed to a bundle that doesn't exist");
  const SlotId id = linked_.received[header.slot];
  const plan::Circle& senders = context_.plan.plan.circles[frame_.slots[id].bundle->circle];
  require(fragment.sender < senders.size() && senders[fragment.sender] == from, "a fragment names another sender");
  Step* step = step_awaiting(header, id);
  if (step == nullptr) return;
  const auto acquire = [&] { return context_.pool.acquire(linked_.slots[id].size_class); };
  if (arrivals_.add(step->tag, id, frame_.slots[id].bytes, senders.size(), fragment, data, acquire))
    collect_bundle(*step, id);
}

[[gnu::noinline]] void FrameRunner::collect_bundle(Step& step, SlotId slot) {
  const plan::Bundle& bundle = *frame_.slots[slot].bundle;
  size_t parts = context_.plan.plan.circles[bundle.circle].size();
  const bool is_survey = bundle.partnering && bundle.partnering->is_survey;
  if (bundle.partnering && !is_survey) {
    if (step.gate == Gate::unreached) return;  // Its instance will tell who the partners are.
    parts = std::ranges::count(partners_in(step, bundle), true);
  }
  std::vector<size_t> filled;
  Buffer* whole = arrivals_.take(step.tag, slot, parts, [&](size_t sender) { filled.push_back(sender); });
  if (whole == nullptr) return;
  if (is_survey) {
    Partners& partners = step.partners[bundle.partnering->list] = partners_anyway(bundle, parts);
    for (const size_t sender : filled) partners[sender] = true;
  }
  arrive(step, slot, whole);
}

Step* FrameRunner::step_awaiting(const wire::Value& header, SlotId slot) {
  const Tag tag{header.instance, header.iteration};
  if (retired_ && tag <= *retired_) return nullptr;
  Step& step = find_or_add(tag);
  return step.slots[slot].arrived ? nullptr : &step;
}

void FrameRunner::arrive(Step& step, SlotId slot, Buffer* buffer) {
  step.slots[slot].arrived = true;
  fill(step, slot, buffer);
  ScopeState& scope = step.scopes[frame_.slots[slot].scope];
  if (scope.open) {
    count_done(step);
  } else {
    --scope.awaited;
  }
}

void FrameRunner::open_scope(Step& step, ScopeId scope) {
  if (!arrivals_.empty() && scope == plan::kOpeningScope) [[unlikely]] {
    for (const SlotId slot : arrivals_.begun_in(step.tag)) collect_bundle(step, slot);
  }
  step.scopes[scope].open = true;
  step.todo += step.scopes[scope].awaited;
  for (const TaskId task : linked_.scopes[scope].tasks) satisfy(step, task, 1);
}

// Nobody sends or waits for anything in a dead scope. Its loops get no instance, and its tasks give up their inputs
// and their turns.
void FrameRunner::kill_scope(Step& step, ScopeId scope) {
  const LinkedScope& dead = linked_.scopes[scope];
  for (const uint32_t loop : dead.loops) context_.frames[loop]->resolve_site(step.ordinal, nullptr);
  for (const SlotId slot : dead.reads) drop_use(step, slot);
  for (const ScopeId inner : dead.within) step.scopes[inner].dead = true;
  advance_strands();
}

void FrameRunner::satisfy(Step& step, TaskId task, uint32_t count) {
  if ((step.missing[task] -= count) == 0) context_.ready.push({this, &step, &frame_.tasks[task]});
}

void FrameRunner::fill(Step& step, SlotId slot, Buffer* buffer) {
  step.slots[slot].buffer = buffer;
  publish(step, linked_.publications[linked_.slots[slot].alone]);
}

void FrameRunner::publish(Step& step, const Publication& publication) {
  for (const SlotId slot : publication.sent) send(step, slot);
  for (const auto [task, inputs] : publication.readers) satisfy(step, task, inputs);
  if (step.marked || step.gate == Gate::exit) [[unlikely]] {
    for (const SlotId slot : publication.slots) {
      const uint32_t carried = linked_.slots[slot].carried;
      if (carried != LinkedSlot::kNotCarried) hand_over(step, frame_.carried[carried]);
    }
  }
  for (const SlotId slot : step.has_unwanted ? publication.slots : publication.unread) {
    if (step.slots[slot].uses == 0) release(step.slots[slot]);
  }
}

void FrameRunner::send(Step& step, SlotId id) {
  const plan::Slot& slot = frame_.slots[id];
  if (slot.bundle) return send_bundle(step, *slot.bundle, view(step, id));
  const ByteView data = slot.is_parcel ? used_part(view(step, id)) : view(step, id);
  const auto add = [&](plan::Rank peer, wire::Kind kind, uint64_t address) {
    const wire::Value header{kind, frame_.id, step.tag.instance, step.tag.iteration, address, data.size()};
    context_.outbox.add_value(peer, header, data.data());
  };
  if (slot.post) return add(plan::kEveryone, wire::Kind::posted_value, *slot.post);
  for (const plan::Send& send : slot.sends) add(send.peer, wire::Kind::value, send.slot);
}

[[gnu::noinline]] void FrameRunner::send_bundle(Step& step, const plan::Bundle& bundle, ByteView bytes) {
  const plan::WorkerPlan& worker = context_.plan.plan;
  const plan::Circle& receivers = worker.circles[bundle.circle];
  const wire::Value header{wire::Kind::fragment, frame_.id, step.tag.instance, step.tag.iteration, bundle.exchange};
  const Partners* partners = nullptr;
  if (bundle.partnering && bundle.partnering->is_survey) {
    Partners& found = step.partners[bundle.partnering->list] = partners_anyway(bundle, receivers.size());
    for (size_t part = 0; part < found.size(); ++part) found[part] = found[part] || !bundle_part(bytes, part).empty();
  } else if (bundle.partnering) {
    partners = &partners_in(step, bundle);
  }
  // Each sender starts with another receiver, so that they don't all queue for one.
  for (size_t turn = 1; turn <= receivers.size(); ++turn) {
    const size_t number = (bundle.part + turn) % receivers.size();
    if (partners != nullptr && !(*partners)[number]) continue;
    const plan::Rank to = receivers[number];
    const ByteView part = bundle_part(bytes, number);
    if (to != worker.rank) {
      if (to != kUnplaced) context_.outbox.add_part(to, header, bundle.part, part);
      continue;
    }
    for (wire::Fragment fragment{bundle.part, 0, part.size()}; fragment.offset() < std::max<size_t>(part.size(), 1);
         ++fragment.number)
      receive_fragment(to, header, fragment, part.substr(fragment.offset(), plan::kFragmentBytes));
  }
}

void FrameRunner::release(SlotState& slot) { context_.pool.release(std::exchange(slot.buffer, nullptr)); }

void FrameRunner::drop_use(Step& step, SlotId slot) {
  SlotState& state = step.slots[slot];
  if (--state.uses > 0) return;
  if (state.buffer != nullptr) return release(state);
  step.has_unwanted = true;
}

void FrameRunner::release_inputs(Step& step, std::span<const plan::Operand> inputs) {
  for (const plan::Operand input : inputs) {
    if (!input.captured) drop_use(step, input.index);
  }
}

void FrameRunner::finish_task(Step& step, const plan::Task& task) {
  step.missing[id_of(task)] = Step::kDone;
  if (task.strand) advance_strand(*task.strand);
  count_done(step);
}

void FrameRunner::count_done(Step& step) {
  if (--step.todo == 0) wake();
}

// Tiny tasks spend as long in the calls between the parts as in the parts.
[[gnu::flatten]] void FrameRunner::run(Step& step, const plan::Task& task) {
  const auto predicate = [&] { return *buffer_of(step, task.inputs.front())->data != 0; };
  switch (task.kind) {
    case TaskKind::compute:
      begin_block(step, task);
      return end_block(step, task, compute_block(task, context_.space, nullptr));
    case TaskKind::carry:
      pass_on(step, task, *step.next);
      break;
    case TaskKind::merge:
      pass_on(step, task, step);
      break;
    case TaskKind::decide:
      if (&step == at_gate_) verdict_ = predicate();  // Otherwise it was foreseen.
      wake();
      break;
    case TaskKind::branch: {
      const plan::BranchScopes& branch = frame_.branches[task.target];
      const auto [if_false, if_true] = branch.arms;
      const bool holds = predicate() && (step.tag.iteration + 1) % branch.period == 0;
      kill_scope(step, holds ? if_false : if_true);
      open_scope(step, holds ? if_true : if_false);
      break;
    }
    case TaskKind::emit: {
      if (task.position >= first_unwanted(step)) break;
      const Buffer& buffer = *buffer_of(step, task.inputs.front());
      context_.host.emit(task.target, path_of(step), {buffer.data, context_.plan.size_classes[buffer.size_class]});
      break;
    }
    case TaskKind::enter:
      // This task is done only when the instance is.
      context_.frames[*context_.plan.find(task.target)]->resolve_site(step.ordinal, &step);
      return;
  }
  end_run(step, task);
}

void FrameRunner::end_run(Step& step, const plan::Task& task) {
  release_inputs(step, task.inputs);
  control_.task_ran(id_of(task));
  finish_task(step, task);
}

// The plan counts one buffer for each input that a block overwrites. If those alone share one, new buffers for all
// the outputs would be one too many.
void FrameRunner::separate_twins(Step& step, const plan::Task& task) {
  const auto& overwrites = context_.plan.plan.tapes[task.target].overwrites;
  for (const std::optional<uint32_t> input : overwrites) {
    if (!input) continue;
    const SlotId slot = task.inputs[*input].index;
    if (step.slots[slot].uses > 1) continue;  // An inner loop or a long block may be reading its buffer.
    Buffer* shared = step.slots[slot].buffer;
    const auto is_twin = [&](std::optional<uint32_t> other) {
      return other && buffer_of(step, task.inputs[*other]) == shared;
    };
    if (shared->owners == 1 || std::ranges::count_if(overwrites, is_twin) < shared->owners) continue;
    Buffer* copy = context_.pool.acquire(shared->size_class);
    tape::copy_in_team(context_.plan.team.get(), view(step, slot), copy->data);
    step.slots[slot].buffer = copy;
    context_.pool.release(shared);
  }
}

void FrameRunner::begin_block(Step& step, const plan::Task& task) {
  if (task.strand) separate_twins(step, task);
  const auto& overwrites = context_.plan.plan.tapes[task.target].overwrites;
  const auto buffer_for_output = [&](size_t output) {
    if (overwrites[output]) {
      const SlotState& input = step.slots[task.inputs[*overwrites[output]].index];
      if (input.uses == 1 && input.buffer->owners == 1) return BufferPool::share(input.buffer);
    }
    return context_.pool.acquire(linked_.slots[task.outputs[output]].size_class);
  };
  char** buffers = context_.space.buffers.data();
  for (const plan::Operand input : task.inputs) *buffers++ = buffer_of(step, input)->data;
  for (size_t output = 0; output < task.outputs.size(); ++output) {
    *buffers++ = (context_.space.outputs[output] = buffer_for_output(output))->data;
  }
  if (Observer* observer = context_.start.observer) {
    leap_ != nullptr ? observer->stay_started(frame_.id, linked_.stay.target, path_of(step))
                     : observer->block_started(frame_.id, id_of(task), path_of(step));
  }
}

std::optional<tape::Failure> FrameRunner::compute_block(const plan::Task& task, const BlockSpace& space,
                                                        kernels::Cutoff* cutoff, bool is_long) const {
  const tape::Program& program = context_.plan.programs[task.target];
  char* const* buffers = space.buffers.data();
  try {
    cutoff ? program.run(buffers, space.scratch.data(), *cutoff, is_long) : program.run(buffers, space.scratch.data());
  } catch (const tape::Failure& failure) {
    return failure;
  }
  return std::nullopt;
}

// A block that failed passes its values on like any other, since earlier operations may share a block with their
// readers.
void FrameRunner::end_block(Step& step, const plan::Task& task, const std::optional<tape::Failure>& failure) {
  if (leap_ != nullptr) [[unlikely]]
    return end_leap(step);
  if (Observer* observer = context_.start.observer) observer->block_ended();
  if (failure) report_failure(step, *failure);
  for (size_t output = 0; output < task.outputs.size(); ++output) {
    step.slots[task.outputs[output]].buffer = context_.space.outputs[output];
  }
  publish(step, linked_.publications[id_of(task)]);
  end_run(step, task);
}

void FrameRunner::pass_on(Step& step, const plan::Task& task, Step& target) {
  for (size_t index = 0; index < task.inputs.size(); ++index) {
    target.slots[task.outputs[index]].buffer = BufferPool::share(buffer_of(step, task.inputs[index]));
  }
  publish(target, linked_.publications[id_of(task)]);
}

Buffer* FrameRunner::copy_for(SlotId slot, ByteView data) {
  Buffer* buffer = context_.pool.acquire(linked_.slots[slot].size_class);
  data.copy(buffer->data, data.size());
  return buffer;
}

ByteView FrameRunner::view(const Step& step, SlotId slot) const {
  return {step.slots[slot].buffer->data, frame_.slots[slot].bytes};
}

Buffer* FrameRunner::buffer_of(const Step& step, plan::Operand operand) {
  return operand.captured ? step.instance->captures[operand.index] : step.slots[operand.index].buffer;
}

Path FrameRunner::path_of(const Step& step) const {
  if (frame_.id == plan::kRootFrame) return {};
  Path path = step.instance->path;
  path.push_back({plan::loop_of(frame_.id), step.tag.iteration});
  return path;
}

}  // namespace loomsplit::runtime
