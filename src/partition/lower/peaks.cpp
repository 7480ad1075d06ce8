#include "partition/lower/peaks.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/rounding.h"
#include "partition/lower/lifetimes.h"
#include "plan/hollow_buffers.h"

namespace loomsplit::partition {
namespace {

using plan::SlotId;
using plan::Task;
using plan::TaskId;
using plan::TaskKind;

struct Walked {
  const plan::Frame* frame = nullptr;
  BufferCounts peak;  ///< Of one track, with the loops within.
};

/// One step. Each filled slot counts as a buffer of its own, so sharing can only make the truth smaller.
class Walk {
 public:
  Walk(const plan::WorkerPlan& worker, const plan::Frame& frame, const std::map<plan::FrameId, Walked>& inner,
       bool shares_pages)
      : shares_pages_(shares_pages && (frame.id == plan::kRootFrame || frame.is_group)),
        worker_(worker),
        frame_(frame),
        inner_(inner),
        lifetimes_(frame),
        strand_of_(frame.slots.size()),
        kept_(frame.slots.size()) {}

  BufferCounts run() && {
    for (const Task& task : frame_.tasks) {
      if (!task.strand) continue;
      for (const SlotId slot : ordered(task.inputs)) strand_of_[slot] = *task.strand;
      for (const SlotId slot : outputs_of(task)) strand_of_[slot] = *task.strand;
    }
    if (frame_.id == plan::kRootFrame) {
      for (const plan::ArrayRange& output : worker_.outputs) kept_[output.slot] = true;
    }
    const auto in_body = [](const Task& task) { return task.scope == plan::kBodyScope; };
    const TaskId end = frame_.tasks.size();
    const TaskId gate =
        frame_.carried.empty() ? end : std::ranges::find_if(frame_.tasks, in_body) - frame_.tasks.begin();
    // The gate may need any param, for a checkpoint or the loop's result.
    for (const plan::Carried& carried : frame_.carried) {
      kept_[carried.param] = true;
      fill(carried.param);
    }
    walk({0, gate});
    for (const plan::Carried& carried : frame_.carried) {
      kept_[carried.param] = false;
      if (!lifetimes_.is_read_from(gate, plan::kBodyScope, carried.param)) empty(carried.param);
    }
    walk({gate, end});
    for (const auto& [key, count] : peak_) total_[key.second] += count;
    return std::move(total_);
  }

 private:
  using Key = std::pair<uint32_t, uint64_t>;  ///< A strand and a size.

  std::set<SlotId> ordered(std::span<const plan::Operand> operands) const {
    std::set<SlotId> slots;
    for (const plan::Operand operand : operands) {
      if (!operand.captured && frame_.slots[operand.index].ordered) slots.insert(operand.index);
    }
    return slots;
  }

  std::vector<SlotId> outputs_of(const Task& task) const {
    std::vector<SlotId> results = task.outputs;
    results.insert(results.end(), task.invites.begin(), task.invites.end());
    if (task.kind != TaskKind::enter) return results;
    for (const plan::Carried& carried : inner_.at(task.target).frame->carried) {
      if (carried.result) results.push_back(*carried.result);
    }
    return results;
  }

  void add(Key key, int64_t count) {
    if (shares_pages_ && key.second > plan::kLeastHollowBytes)
      count *=
          static_cast<int64_t>(divide_up(std::exchange(key.second, plan::kLeastHollowBytes), plan::kLeastHollowBytes));
    peak_[key] = std::max(peak_[key], held_[key] += count);
  }
  void add(SlotId slot, int64_t count) {
    if (frame_.slots[slot].ordered) add({strand_of_[slot], frame_.slots[slot].bytes}, count);
  }
  void fill(SlotId slot) { add(slot, 1); }
  void empty(SlotId slot) { add(slot, -1); }
  bool dies(TaskId id, SlotId slot) const { return !kept_[slot] && lifetimes_.is_last_read(id, slot); }

  void walk(Lifetimes::TaskRange tasks) {
    for (TaskId id = tasks.begin; id < tasks.end; ++id) {
      const Task& task = frame_.tasks[id];
      if (task.kind == TaskKind::branch) {
        id = walk_arms(frame_.branches[task.target].arms) - 1;
      } else if (task.strand && task.kind != TaskKind::carry) {
        run_task(id, task);
      } else if (task.kind == TaskKind::enter) {
        const Walked& loop = inner_.at(task.target);
        for (const auto& [bytes, count] : loop.peak) total_[bytes] += count * loop.frame->tracks;
      }
    }
  }

  /// Returns the first task after them. Either arm leaves the same slots filled.
  TaskId walk_arms(const std::array<plan::ScopeId, 2>& arms) {
    const std::map<Key, int64_t> before = held_;
    for (const size_t taken : {0, 1}) {
      held_ = before;
      const Lifetimes::TaskRange open = lifetimes_.tasks_of(arms[taken]), dead = lifetimes_.tasks_of(arms[1 - taken]);
      std::set<SlotId> given_up;
      for (TaskId id = dead.end; id-- > dead.begin;) {
        given_up.merge(ordered(frame_.tasks[id].inputs));
        for (const SlotId made_there : outputs_of(frame_.tasks[id])) given_up.erase(made_there);
      }
      for (const SlotId slot : given_up) {
        if (!kept_[slot] && !lifetimes_.is_read_from(open.begin, arms[taken], slot)) empty(slot);
      }
      walk(open);
    }
    return lifetimes_.tasks_of(arms[1]).end;
  }

  /// The inputs whose buffers the task hands on. It holds the others until it is done.
  std::set<SlotId> handed_on(const Task& task) const {
    if (task.kind == TaskKind::merge) return ordered(task.inputs);
    if (task.kind == TaskKind::enter) {
      const size_t carried = inner_.at(task.target).frame->carried.size();
      std::set<SlotId> initial = ordered(std::span(task.inputs).first(carried));
      for (const SlotId captured : ordered(std::span(task.inputs).subspan(carried))) initial.erase(captured);
      return initial;
    }
    std::vector<plan::Operand> overwritten;
    for (size_t k = 0; k < task.outputs.size(); ++k) {
      if (const auto input = worker_.tapes[task.target].overwrites[k]) overwritten.push_back(task.inputs[*input]);
    }
    return ordered(overwritten);
  }

  void run_task(TaskId id, const Task& task) {
    const std::set<SlotId> early = handed_on(task);
    const std::vector<SlotId> outputs = outputs_of(task);
    for (const SlotId slot : early) {
      if (dies(id, slot)) empty(slot);
    }
    if (task.kind == TaskKind::enter) {
      for (const int64_t sign : {1, -1}) {
        for (const auto& [bytes, count] : inner_.at(task.target).peak) add({*task.strand, bytes}, sign * count);
      }
    }
    for (const SlotId slot : outputs) fill(slot);
    for (const SlotId slot : ordered(task.inputs)) {
      if (!early.contains(slot) && dies(id, slot)) empty(slot);
    }
    for (const SlotId slot : outputs) {
      if (dies(id, slot)) empty(slot);
    }
  }

  bool shares_pages_;
  const plan::WorkerPlan& worker_;
  const plan::Frame& frame_;
  const std::map<plan::FrameId, Walked>& inner_;
  Lifetimes lifetimes_;
  std::vector<uint32_t> strand_of_;  ///< By slot.
  std::vector<bool> kept_;           ///< By slot: it stays filled after its last reader.
  std::map<Key, int64_t> held_, peak_;
  BufferCounts total_;
};

}  // namespace

BufferCounts peak_of_strands(const plan::WorkerPlan& worker, bool shares_pages) {
  if (std::ranges::none_of(worker.frames, &plan::Frame::strands)) return {};
  std::map<plan::FrameId, Walked> walked;
  for (const plan::Frame& frame : worker.frames | std::views::reverse) {
    walked.emplace(frame.id, Walked{&frame, Walk(worker, frame, walked, shares_pages).run()});
  }
  return walked.at(plan::kRootFrame).peak;
}

}  // namespace loomsplit::partition
