#include "partition/lower/strands.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

using plan::SlotId;
using plan::Task;
using plan::TaskKind;

/// An array this many times smaller than the spare bytes is as quickly copied as waited for.
constexpr uint64_t kSmallShare = 1024;

class Groups {
 public:
  explicit Groups(size_t count) : parents_(count) { std::iota(parents_.begin(), parents_.end(), 0); }

  uint32_t find(uint32_t member) {
    while (parents_[member] != member) member = parents_[member] = parents_[parents_[member]];
    return member;
  }
  void join(uint32_t one, uint32_t other) { parents_[find(one)] = find(other); }

 private:
  std::vector<uint32_t> parents_;
};

class Chooser {
 public:
  Chooser(const plan::Plan& plan, plan::WorkerPlan& worker, uint64_t spare_bytes)
      : plan_(plan), worker_(worker), spare_bytes_(spare_bytes) {}

  void run() {
    for (plan::Frame& frame : worker_.frames | std::views::reverse) {
      frames_[frame.id] = &frame;
      for (plan::Slot& slot : frame.slots) slot.ordered = false;
      for (Task& task : frame.tasks) {
        std::erase_if(task.invites, [&](SlotId slot) { return !frame.slots[slot].bundle; });  // See `order_replies`.
        for (const SlotId slot : task.invites) invited_.insert(frame.slots[slot].value);
      }
      order_state(frame);
      // Iterations between two refreshes of deep halos are released together, but still run one after another.
      uint32_t period = 1;
      for (const plan::BranchScopes& branch : frame.branches) period = std::max(period, branch.period);
      const bool is_pipeline = frame.depth > period;
      if (!is_pipeline) order_largest(frame);
      assign_strands(frame, is_pipeline);
    }
  }

 private:
  bool can_order(const plan::Slot& slot) const {
    return slot.arrives() ? invited_.contains(slot.value) : !is_ambient(plan_.graph[slot.value]);
  }

  /// Calls `visit(slot)` for each slot that the task reads or fills.
  void for_each_slot(const Task& task, auto visit) const {
    for (const plan::Operand input : task.inputs) {
      if (!input.captured) visit(input.index);
    }
    for (const SlotId output : task.outputs) visit(output);
    for (const SlotId invited : task.invites) visit(invited);
    if (task.kind != TaskKind::enter) return;
    for (const plan::Carried& carried : frames_.at(task.target)->carried) {
      if (carried.result) visit(*carried.result);
    }
  }

  /// Calls `visit(from, to)` wherever the task may hand a buffer on.
  void for_each_handover(const Task& task, auto visit) const {
    const auto hand = [&](size_t input, SlotId to) {
      if (!task.inputs[input].captured) visit(task.inputs[input].index, to);
    };
    for (size_t k = 0; k < task.outputs.size(); ++k) {
      if (task.kind != TaskKind::compute) {
        hand(k, task.outputs[k]);
      } else if (const auto input = worker_.tapes[task.target].overwrites[k]) {
        hand(*input, task.outputs[k]);
      }
    }
    if (task.kind != TaskKind::enter) return;
    const std::vector<plan::Carried>& carried = frames_.at(task.target)->carried;
    for (size_t k = 0; k < carried.size(); ++k) {
      if (carried[k].result) hand(k, *carried[k].result);
    }
  }

  /// Follows each carried array round its loop. It is ordered if it is updated by index, since a copy would cost far
  /// more than the update, or if it is large and only one block touches it, so that an order costs nothing.
  void order_state(plan::Frame& frame) {
    const auto is_large = [&](const plan::Carried& carried) {
      return frame.slots[carried.param].bytes * kSmallShare >= spare_bytes_;
    };
    if (std::ranges::none_of(frame.carried, is_large)) return;
    Groups arrays(frame.slots.size());
    for (const Task& task : frame.tasks)
      for_each_handover(task, [&](SlotId from, SlotId to) { arrays.join(from, to); });

    struct Array {
      bool carried = false;
      bool updated = false;
      const Task* last_block = nullptr;
      uint32_t blocks = 0;
    };
    std::vector<Array> found(frame.slots.size());
    for (const plan::Carried& carried : frame.carried) found[arrays.find(carried.param)].carried |= is_large(carried);
    for (const Task& task : frame.tasks) {
      if (task.kind == TaskKind::carry || task.kind == TaskKind::merge) continue;
      for_each_slot(task, [&](SlotId slot) {
        Array& array = found[arrays.find(slot)];
        array.blocks += std::exchange(array.last_block, &task) != &task ? 1 : 0;
        array.updated |= is_updated(frame.slots[slot].value);
      });
    }
    for (SlotId id = 0; id < frame.slots.size(); ++id) {
      plan::Slot& slot = frame.slots[id];
      const Array& array = found[arrays.find(id)];
      const bool is_cheap = array.blocks <= 1 && frame.depth > 1;
      slot.ordered = array.carried && (array.updated || is_cheap) && can_order(slot);
      if (array.updated) updated_.insert(slot.value);
    }
  }

  /// Whether the value comes of an indexed update, here or in a loop within.
  bool is_updated(NodeId value) const {
    const Graph& graph = plan_.graph;
    if (graph[value].op == Op::reshape) return is_updated(graph[value].operands[0]);
    if (graph[value].op == Op::result) return updated_.contains(sources_of(graph, value).front());
    return is_indexed_update(graph[value].op);
  }

  /// Leaves the smallest slots free, as far as the spare bytes go.
  void order_largest(plan::Frame& frame) {
    std::map<uint64_t, uint64_t> totals;
    for (const plan::Slot& slot : frame.slots) {
      if (can_order(slot) && !slot.ordered) totals[slot.bytes] += slot.bytes * frame.max_steps;
    }
    uint64_t total = 0;
    const auto least = std::ranges::find_if(totals, [&](auto size) { return (total += size.second) > spare_bytes_; });
    for (plan::Slot& slot : frame.slots) {
      slot.ordered |= least != totals.end() && slot.bytes >= least->first && can_order(slot);
      if (slot.ordered && (least != totals.end() || slot.bytes > spare_bytes_)) heavy_.insert(frame.id);
    }
  }

  /// With one strand, all tasks can reuse one another's buffers. A pipeline keeps as many apart as it can.
  void assign_strands(plan::Frame& frame, bool is_pipeline) {
    const auto enters_heavy = [&](const Task& task) {
      return !is_pipeline && task.kind == TaskKind::enter && heavy_.contains(task.target);
    };
    if (std::ranges::any_of(frame.tasks, enters_heavy)) heavy_.insert(frame.id);
    const auto all = static_cast<uint32_t>(frame.slots.size());
    Groups groups(all + 1);
    for (Task& task : frame.tasks) {
      task.strand.reset();
      if (enters_heavy(task)) task.strand = all;
      for_each_slot(task, [&](SlotId slot) {
        if (!frame.slots[slot].ordered) return;
        if (!task.strand) task.strand = heavy_.contains(frame.id) ? all : slot;
        groups.join(slot, *task.strand);
      });
    }
    std::map<uint32_t, uint32_t> numbers;
    for (Task& task : frame.tasks) {
      if (task.strand) task.strand = numbers.try_emplace(groups.find(*task.strand), numbers.size()).first->second;
    }
    frame.strands = numbers.size();
  }

  const plan::Plan& plan_;
  plan::WorkerPlan& worker_;
  uint64_t spare_bytes_;
  std::map<plan::FrameId, const plan::Frame*> frames_;
  std::set<plan::FrameId> heavy_;  ///< Frames that have an order for the sake of memory.
  std::set<NodeId> updated_, invited_;
};

}  // namespace

void choose_strands(const plan::Plan& plan, plan::WorkerPlan& worker, uint64_t spare_bytes) {
  Chooser(plan, worker, spare_bytes).run();
}

}  // namespace loomsplit::partition
