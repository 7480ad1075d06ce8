#include "partition/lower/replies.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace loomsplit::partition {
namespace {

using plan::SlotId;
using plan::Task;
using plan::TaskId;

/// Bounds the time and the memory that one frame takes.
constexpr uint64_t kMostComparisons = 1 << 28;

using Parts = std::map<plan::Rank, plan::Frame*>;

bool always_computes(const plan::Frame& frame, const Task& task) {
  const plan::ScopeId last = frame.id == plan::kRootFrame ? plan::kOpeningScope : plan::kBodyScope;
  return task.kind == plan::TaskKind::compute && task.scope <= last;
}

bool takes_turns(const plan::Frame& frame, const Task& task) {
  return frame.strands == 1 && task.strand && always_computes(frame, task);
}

/// Goes through one step of all workers. Whatever it doesn't follow, such as a branch, counts as depending on nothing.
class Causes {
 public:
  explicit Causes(const Parts& parts) {
    for (const auto& [rank, frame] : parts) {
      numbers_[rank] = workers_.size();
      workers_.push_back(
          {frame, std::vector<Clock>(frame->tasks.size()), std::vector<const Clock*>(frame->slots.size()), &nothing_});
    }
    for (Worker& worker : workers_) {
      std::vector<bool> is_computed(worker.frame->slots.size());
      for (const Task& task : worker.frame->tasks) {
        for (const SlotId slot : task.outputs) is_computed[slot] = always_computes(*worker.frame, task);
      }
      for (SlotId slot = 0; slot < is_computed.size(); ++slot) {
        if (!is_computed[slot] && !worker.frame->slots[slot].sender) fill(worker, slot, nothing_);
      }
    }
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (size_t number = 0; number < workers_.size(); ++number) {
        while (run_next(number)) has_moved = true;
      }
    }
  }

  /// The last task of the worker's strand that has certainly ended when the slot is filled.
  std::optional<TaskId> of(plan::Rank rank, SlotId slot) const {
    const size_t number = numbers_.at(rank);
    const Clock* clock = workers_[number].of_slots[slot];
    if (clock == nullptr || clock->empty() || (*clock)[number] == 0) return std::nullopt;
    return (*clock)[number] - 1;
  }

 private:
  /// For each worker, the task before which its strand has ended.
  using Clock = std::vector<TaskId>;

  struct Worker {
    const plan::Frame* frame = nullptr;
    std::vector<Clock> of_tasks;
    std::vector<const Clock*> of_slots;  ///< Null until it is filled.
    const Clock* of_strand = nullptr;
    TaskId next = 0;
  };

  void fill(Worker& worker, SlotId slot, const Clock& clock) {
    worker.of_slots[slot] = &clock;
    for (const plan::Send& send : worker.frame->slots[slot].sends)
      fill(workers_[numbers_.at(send.peer)], send.slot, clock);
  }

  bool run_next(size_t number) {
    Worker& worker = workers_[number];
    if (worker.next == worker.frame->tasks.size()) return false;
    const Task& task = worker.frame->tasks[worker.next];
    if (!always_computes(*worker.frame, task)) return ++worker.next, true;
    const auto is_missing = [&](plan::Operand in) { return !in.captured && worker.of_slots[in.index] == nullptr; };
    if (std::ranges::any_of(task.inputs, is_missing)) return false;
    Clock& clock = worker.of_tasks[worker.next++];
    clock.resize(workers_.size());
    const auto follow = [&](const Clock& earlier) {
      for (size_t other = 0; other < earlier.size(); ++other) clock[other] = std::max(clock[other], earlier[other]);
    };
    for (const plan::Operand input : task.inputs) follow(input.captured ? nothing_ : *worker.of_slots[input.index]);
    if (takes_turns(*worker.frame, task)) {
      follow(*std::exchange(worker.of_strand, &clock));
      clock[number] = worker.next;
    }
    for (const SlotId slot : task.outputs) fill(worker, slot, clock);
    return true;
  }

  const Clock nothing_;
  std::map<plan::Rank, size_t> numbers_;
  std::vector<Worker> workers_;
};

bool is_worth_following(const Parts& parts, uint64_t least_bytes) {
  uint64_t most = 0, comparisons = 0;
  for (const plan::Frame* frame : parts | std::views::values) {
    uint64_t bytes = 0;
    for (const plan::Slot& slot : frame->slots) bytes += slot.sender ? slot.bytes * frame->max_steps : 0;
    most = std::max(most, frame->strands == 1 ? bytes : 0);
    for (const Task& task : frame->tasks) comparisons += (task.inputs.size() + 4) * parts.size();
  }
  return most > least_bytes && comparisons <= kMostComparisons;
}

void order_slots(const Causes& causes, plan::Rank rank, plan::Frame& frame) {
  std::vector<bool> is_read(frame.slots.size()), is_read_freely(frame.slots.size());
  for (const Task& task : frame.tasks) {
    for (const auto [slot, captured] : task.inputs) {
      if (captured) continue;
      is_read[slot] = true;
      if (!takes_turns(frame, task) || task.scope != frame.slots[slot].scope) is_read_freely[slot] = true;
    }
  }
  for (SlotId id = 0; id < frame.slots.size(); ++id) {
    plan::Slot& slot = frame.slots[id];
    const std::optional<TaskId> cause = slot.sender ? causes.of(rank, id) : std::nullopt;
    if (!cause || frame.tasks[*cause].scope != slot.scope || !is_read[id] || is_read_freely[id]) continue;
    slot.ordered = true;
    frame.tasks[*cause].invites.push_back(id);
  }
}

}  // namespace

bool order_replies(plan::Plan& plan, uint64_t least_bytes) {
  std::vector<Parts> frames(plan.loops.size() + 1);
  for (plan::WorkerPlan& worker : plan.workers) {
    for (plan::Frame& frame : worker.frames) frames[frame.id][worker.rank] = &frame;
  }
  std::erase_if(frames, [&](const Parts& parts) { return !is_worth_following(parts, least_bytes); });
  for (const Parts& parts : frames) {
    const Causes causes(parts);
    for (const auto& [rank, frame] : parts) order_slots(causes, rank, *frame);
  }
  return !frames.empty();
}

}  // namespace loomsplit::partition
