#include "runtime/linked_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <span>

#include "runtime/executor.h"

namespace loomsplit::runtime {
namespace {

using plan::ScopeId;
using plan::SlotId;
using plan::TaskId;
using plan::TaskKind;

/// For each scope, the one whose branch opens it. The opening scope and the body are their own.
std::vector<ScopeId> enclosing_scopes(const plan::Frame& frame) {
  std::vector<ScopeId> enclosing(frame.scopes);
  std::iota(enclosing.begin(), enclosing.end(), 0);
  for (const plan::Task& task : frame.tasks) {
    if (task.kind != TaskKind::branch) continue;
    for (const ScopeId arm : frame.branches[task.target].arms) enclosing[arm] = task.scope;
  }
  return enclosing;
}

/// For each slot, the tasks that read it, once for each time that they do.
using Readers = std::vector<absl::InlinedVector<TaskId, 4>>;

Readers count_readers(LinkedFrame& linked) {
  const plan::Frame& frame = *linked.plan;
  Readers readers(frame.slots.size());
  linked.countdowns.missing.assign(frame.tasks.size(), 1);
  for (TaskId id = 0; id < frame.tasks.size(); ++id) {
    for (const plan::Operand input : frame.tasks[id].inputs) {
      if (input.captured) continue;
      readers[input.index].push_back(id);
      ++linked.countdowns.slots[input.index].uses;
      ++linked.countdowns.missing[id];
    }
  }
  return readers;
}

Publication publication_of(std::span<const SlotId> slots, const LinkedFrame& linked, const Readers& readers) {
  Publication publication{.slots{slots.begin(), slots.end()}};
  std::map<TaskId, uint32_t> inputs;
  for (const SlotId slot : slots) {
    if (linked.plan->slots[slot].leaves()) publication.sent.push_back(slot);
    if (linked.countdowns.slots[slot].uses == 0) publication.unread.push_back(slot);
    for (const TaskId reader : readers[slot]) ++inputs[reader];
  }
  for (const auto& [task, count] : inputs) publication.readers.push_back({task, count});
  return publication;
}

void link_publications(LinkedFrame& linked, const Readers& readers) {
  const plan::Frame& frame = *linked.plan;
  std::vector<bool> computed(frame.slots.size());
  for (const plan::Task& task : frame.tasks) {
    linked.publications.push_back(publication_of(task.outputs, linked, readers));
    for (const SlotId output : task.outputs) computed[output] = task.kind == TaskKind::compute;
  }
  for (SlotId slot = 0; slot < frame.slots.size(); ++slot) {
    if (computed[slot]) continue;
    linked.slots[slot].alone = linked.publications.size();
    linked.publications.push_back(publication_of({&slot, 1}, linked, readers));
  }
}

void link_scopes(LinkedPlan& plan, uint32_t index, const std::vector<ScopeId>& enclosing) {
  LinkedFrame& linked = plan.frames[index];
  const plan::Frame& frame = *linked.plan;
  for (const plan::Slot& slot : frame.slots) {
    if (slot.arrives()) ++linked.countdowns.scopes[slot.scope].awaited;
  }
  for (TaskId id = 0; id < frame.tasks.size(); ++id) {
    const plan::Task& task = frame.tasks[id];
    linked.scopes[task.scope].tasks.push_back(id);
    ++linked.countdowns.scopes[task.scope].awaited;
    plan.max_block_buffers = std::max(plan.max_block_buffers, task.inputs.size() + task.outputs.size());
    if (task.kind != TaskKind::enter) continue;
    const uint32_t child = plan.find(task.target).value();
    plan.frames[child].parent = index;
    plan.frames[child].entry = id;
    for (ScopeId scope = task.scope;; scope = enclosing[scope]) {
      linked.scopes[scope].loops.push_back(child);
      if (enclosing[scope] == scope) break;
    }
  }
}

/// The gate may need a param, for the loop's result or a checkpoint. A reader in the body keeps it until then.
void link_carried(LinkedFrame& linked, const Readers& readers, const std::vector<ScopeId>& enclosing) {
  const plan::Frame& frame = *linked.plan;
  const auto in_body = [&](TaskId task) {
    ScopeId scope = frame.tasks[task].scope;
    while (enclosing[scope] != scope) scope = enclosing[scope];
    return scope == plan::kBodyScope;
  };
  for (uint32_t index = 0; index < frame.carried.size(); ++index) {
    const SlotId param = frame.carried[index].param;
    linked.slots[param].carried = index;
    if (std::ranges::any_of(readers[param], in_body)) continue;
    ++linked.countdowns.slots[param].uses;
    linked.kept_for_gate.push_back(param);
  }
}

/// What each scope gives up when it is dead.
void link_dead_scopes(LinkedFrame& linked, const std::vector<ScopeId>& enclosing) {
  const plan::Frame& frame = *linked.plan;
  const auto for_each_around = [&](ScopeId scope, ScopeId outside, auto visit) {
    for (; scope != outside && scope != plan::kOpeningScope; scope = enclosing[scope]) {
      visit(linked.scopes[scope]);
      if (enclosing[scope] == scope) break;
    }
  };
  for (ScopeId scope = 0; scope < frame.scopes; ++scope) {
    for_each_around(scope, plan::kOpeningScope, [&](LinkedScope& around) { around.within.push_back(scope); });
  }
  for (const plan::Task& task : frame.tasks) {
    for (const auto [slot, captured] : task.inputs) {
      if (captured) continue;
      for_each_around(task.scope, frame.slots[slot].scope, [&](LinkedScope& around) { around.reads.push_back(slot); });
    }
  }
}

void link_strands(LinkedFrame& linked) {
  const plan::Frame& frame = *linked.plan;
  linked.strands.resize(frame.strands);
  for (TaskId id = 0; id < frame.tasks.size(); ++id) {
    const plan::Task& task = frame.tasks[id];
    if (!task.strand) continue;
    linked.strands.at(*task.strand).push_back(id);
    if (task.kind != TaskKind::carry) ++linked.countdowns.missing[id];
  }
}

void link_numbered_slots(LinkedFrame& linked) {
  for (SlotId id = 0; id < linked.slots.size(); ++id) {
    const auto enter = [&](std::vector<SlotId>& slots, uint32_t number) {
      if (number >= slots.size()) slots.resize(number + 1, LinkedFrame::kUnread);
      slots[number] = id;
    };
    const plan::Slot& slot = linked.plan->slots[id];
    if (slot.post) enter(linked.posted, *slot.post);
    if (slot.bundle && slot.arrives()) enter(linked.received, slot.bundle->exchange);
  }
}

void link_landmarks(LinkedFrame& linked) {
  const std::vector<plan::Task>& tasks = linked.plan->tasks;
  for (TaskId id = 0; id < tasks.size(); ++id) {
    if (tasks[id].position != plan::kLastPosition) linked.landmarks.push_back(id);
  }
  std::ranges::sort(linked.landmarks, {}, [&](TaskId id) { return tasks[id].position; });
}

/// For a loop that no other worker takes part in, and that has only a block each in its condition and its body.
/// A stay can't be cut off, so it holds no map.
void link_resident_loop(LinkedPlan& plan, LinkedFrame& linked, const tape::Engine& engine) {
  const plan::Frame& frame = *linked.plan;
  if (frame.id == plan::kRootFrame || frame.is_group || is_shared(frame)) return;
  const size_t captures = plan.plan.frames[linked.parent].tasks[linked.entry].inputs.size() - frame.carried.size();
  tape::LoopTapes loop{.values = static_cast<uint32_t>(frame.slots.size() + captures)};
  for (const plan::Slot& slot : frame.slots) loop.bytes.push_back(slot.bytes);
  for (TaskId id = 0; id < frame.tasks.size(); ++id) {
    const plan::Task& task = frame.tasks[id];
    std::vector<uint32_t> values;
    for (const auto [index, captured] : task.inputs) values.push_back(captured ? frame.slots.size() + index : index);
    tape::LoopTapes::Use& block = task.scope == plan::kBodyScope ? loop.body : loop.condition;
    if (task.kind == TaskKind::decide) {
      loop.predicate = values.front();
    } else if (task.kind == TaskKind::carry) {
      for (size_t k = 0; k < values.size(); ++k) loop.carries.push_back({task.outputs[k], values[k]});
    } else if (task.kind == TaskKind::compute && block.tape == nullptr &&
               plan.length_of(task) == tape::Length::estimated) {
      values.insert(values.end(), task.outputs.begin(), task.outputs.end());
      block = {&plan.plan.tapes[task.target], std::move(values)};
      linked.stay.target = id;
    } else {
      return;
    }
  }
  linked.resident = tape::ResidentLoop::make(loop, engine);
  if (linked.resident) plan.max_block_buffers = std::max<size_t>(plan.max_block_buffers, loop.values);
}

void link_leaps(LinkedPlan& plan, LinkedFrame& linked) {
  const auto& [choices, lookahead] = linked.plan->leaps;
  if (choices.empty()) return;
  const size_t outputs = std::max<size_t>(choices.front().rounds, choices.front().task.outputs.size());
  plan.max_block_buffers = std::max(plan.max_block_buffers, lookahead.inputs.size() + outputs);
  const auto is_body = [](const plan::Task& task) {
    return task.kind == TaskKind::compute && task.scope == plan::kBodyScope;
  };
  linked.stay.target = std::ranges::find_if(linked.plan->tasks, is_body) - linked.plan->tasks.begin();
}

}  // namespace

LinkedPlan::LinkedPlan(plan::WorkerPlan worker_plan, const tape::Engine& engine)
    : plan(std::move(worker_plan)), team(engine.team), frames(plan.frames.size()) {
  for (const tape::Tape& tape : plan.tapes) lengths.push_back(tape::length_of(tape));
  for (uint32_t index = 0; index < frames.size(); ++index) {
    const plan::FrameId id = plan.frames[index].id;
    if (id >= frame_index.size()) frame_index.resize(id + 1);
    frame_index[id] = index;
  }
  absl::flat_hash_map<uint64_t, uint32_t> class_of_size;
  for (uint32_t index = 0; index < frames.size(); ++index) {
    LinkedFrame& linked = frames[index];
    const plan::Frame& frame = plan.frames[index];
    linked.plan = &frame;
    linked.slots.resize(frame.slots.size());
    linked.scopes.resize(frame.scopes);
    linked.countdowns.slots.resize(frame.slots.size());
    linked.countdowns.scopes.resize(frame.scopes);
    for (SlotId slot = 0; slot < frame.slots.size(); ++slot) {
      const auto [entry, added] = class_of_size.try_emplace(frame.slots[slot].bytes, size_classes.size());
      if (added) size_classes.push_back(entry->first);
      linked.slots[slot].size_class = entry->second;
    }
    const std::vector<ScopeId> enclosing = enclosing_scopes(frame);
    const Readers readers = count_readers(linked);
    link_scopes(*this, index, enclosing);
    link_carried(linked, readers, enclosing);
    link_dead_scopes(linked, enclosing);
    link_strands(linked);
    if (frame.id == plan::kRootFrame) {
      for (const plan::ArrayRange& output : plan.outputs) ++linked.countdowns.slots[output.slot].uses;
    }
    link_publications(linked, readers);
    link_numbered_slots(linked);
    link_landmarks(linked);
    if (engine.team) link_resident_loop(*this, linked, engine);
    link_leaps(*this, linked);
  }
  for (const tape::Tape& tape : plan.tapes) {
    programs.emplace_back(tape, engine);
    scratch_bytes = std::max(scratch_bytes, tape.scratch_bytes);
  }
}

std::shared_ptr<const LinkedPlan> link(plan::WorkerPlan plan, const tape::Engine& engine) {
  tape::Engine bounded = engine;
  if (plan.team > 1) bounded.most_team_bytes = plan.memory.team;
  return std::make_shared<LinkedPlan>(std::move(plan), bounded);
}

const plan::WorkerPlan& plan_of(const LinkedPlan& linked) { return linked.plan; }

}  // namespace loomsplit::runtime
