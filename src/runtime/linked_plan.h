// Tables that are derived from a plan once, so that running a step needs no search.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "plan/plan.h"
#include "runtime/step.h"
#include "tape/program.h"

namespace loomsplit::runtime {

struct LinkedSlot {
  static constexpr uint32_t kNotCarried = UINT32_MAX;

  std::span<const plan::TaskId> readers;
  std::span<const plan::Send> sends;
  uint32_t size_class = 0;
  uint32_t carried = kNotCarried;  ///< For a param at its home: the index in `Frame::carried`.
};

struct LinkedScope {
  std::vector<plan::TaskId> tasks;
  std::vector<uint32_t> loops;  ///< The frames entered here or in nested arms, by index in `WorkerPlan::frames`.
};

struct LinkedFrame {
  const plan::Frame* plan = nullptr;
  uint32_t parent = 0;     ///< An index in `WorkerPlan::frames`.
  plan::TaskId entry = 0;  ///< The parent's `enter` task.
  std::vector<LinkedSlot> slots;
  std::vector<LinkedScope> scopes;
  std::vector<plan::TaskId> readers;  ///< What `LinkedSlot::readers` points into.
  Counters counters;
};

class LinkedPlan {
 public:
  explicit LinkedPlan(plan::WorkerPlan worker_plan);
  LinkedPlan(const LinkedPlan&) = delete;
  LinkedPlan& operator=(const LinkedPlan&) = delete;

  /// The frame's index in `frames`, if this worker takes part in it.
  std::optional<uint32_t> find(plan::FrameId frame) const {
    return frame < frame_index.size() ? frame_index[frame] : std::nullopt;
  }

  plan::WorkerPlan plan;
  std::vector<LinkedFrame> frames;
  std::vector<std::optional<uint32_t>> frame_index;
  std::deque<tape::Program> programs;
  std::vector<uint64_t> size_classes;
  size_t max_block_buffers = 0;
  uint64_t scratch_bytes = 0;
};

}  // namespace loomsplit::runtime
