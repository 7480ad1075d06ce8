// Tables that are derived from a plan once, so that running a step needs no search.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "plan/plan.h"
#include "runtime/step.h"
#include "tape/maps.h"
#include "tape/resident_loop.h"

namespace loomsplit::runtime {

/// What follows when some slots are filled together, as a block's outputs are.
struct Publication {
  struct Reader {
    plan::TaskId task = 0;
    uint32_t inputs = 0;  ///< How many of its inputs are among the slots.
  };

  absl::InlinedVector<plan::SlotId, 2> slots;
  absl::InlinedVector<plan::SlotId, 2> sent;
  absl::InlinedVector<plan::SlotId, 2> unread;
  absl::InlinedVector<Reader, 2> readers;
};

struct LinkedSlot {
  static constexpr uint32_t kNotCarried = UINT32_MAX;

  uint32_t size_class = 0;
  uint32_t carried = kNotCarried;  ///< For a param at its home: the index in `Frame::carried`.
  uint32_t alone = 0;              ///< If it can be filled by itself: the index in `LinkedFrame::publications`.
};

struct LinkedScope {
  std::vector<plan::TaskId> tasks;
  std::vector<uint32_t> loops;        ///< The frames entered here or in nested arms, by index in `WorkerPlan::frames`.
  std::vector<plan::ScopeId> within;  ///< Itself, and its nested arms.
  std::vector<plan::SlotId> reads;    ///< Each read, here or in nested arms, of a slot from outside.
};

struct LinkedFrame {
  static constexpr plan::SlotId kUnread = UINT32_MAX;

  const plan::Frame* plan = nullptr;
  uint32_t parent = 0;     ///< An index in `WorkerPlan::frames`.
  plan::TaskId entry = 0;  ///< The parent's `enter` task.
  std::vector<LinkedSlot> slots;
  std::vector<plan::SlotId> posted;    ///< By `Slot::post`, with `kUnread` for what others read.
  std::vector<plan::SlotId> received;  ///< The same by `Bundle::exchange`.
  std::vector<LinkedScope> scopes;
  std::vector<Publication> publications;  ///< One for each task's outputs, and then those of single slots.
  std::vector<std::vector<plan::TaskId>> strands;
  std::vector<plan::SlotId> kept_for_gate;  ///< Params that the body doesn't read.
  std::vector<plan::TaskId> landmarks;      ///< The tasks that have a position, in its order.
  Countdowns countdowns;
  std::optional<tape::ResidentLoop> resident;
  /// Queued in place of a `go`. Its target is the body's block.
  plan::Task stay{.kind = plan::TaskKind::decide, .nanoseconds = plan::kQuickNanoseconds};
};

inline bool is_shared(const plan::Frame& frame) {
  return !frame.control.leads() || !frame.control.progress_from.empty();
}

class LinkedPlan {
 public:
  LinkedPlan(plan::WorkerPlan worker_plan, const tape::Engine& engine);
  LinkedPlan(const LinkedPlan&) = delete;
  LinkedPlan& operator=(const LinkedPlan&) = delete;

  /// The frame's index in `frames`, if this worker takes part in it.
  std::optional<uint32_t> find(plan::FrameId frame) const {
    return frame < frame_index.size() ? frame_index[frame] : std::nullopt;
  }

  tape::Length length_of(const plan::Task& task) const {
    return task.kind == plan::TaskKind::compute ? lengths[task.target] : tape::Length::estimated;
  }
  bool may_not_end(const plan::Task& task) const { return length_of(task) == tape::Length::endless; }

  plan::WorkerPlan plan;
  std::shared_ptr<tape::Team> team;
  std::vector<LinkedFrame> frames;
  std::vector<std::optional<uint32_t>> frame_index;
  std::deque<tape::Program> programs;
  std::vector<tape::Length> lengths;  ///< By tape.
  std::vector<uint64_t> size_classes;
  size_t max_block_buffers = 0;
  uint64_t scratch_bytes = 0;
};

}  // namespace loomsplit::runtime
