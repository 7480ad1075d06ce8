#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <utility>
#include <vector>

#include "base/error.h"
#include "plan/plan.h"

namespace loomsplit::partition {

/// One worker's copy of one frame.
struct FramePart {
  plan::Rank rank = 0;
  const plan::Frame* frame = nullptr;
  size_t number = 0;  ///< Counts the parts of the whole plan.

  const plan::Frame* operator->() const { return frame; }
};

/// Finds the copies of each frame in a finished plan.
class FrameIndex {
 public:
  explicit FrameIndex(const plan::Plan& plan) : by_frame_(plan.loops.size() + 1) {
    for (const plan::WorkerPlan& worker : plan.workers) {
      for (const plan::Frame& frame : worker.frames) {
        const FramePart part{worker.rank, &frame, parts_.size()};
        const bool fresh = numbers_.emplace(std::pair(frame.id, worker.rank), part.number).second;
        ensure(fresh && frame.id < by_frame_.size(), "worker {} has an unknown or repeated frame {}", worker.rank,
               frame.id);
        parts_.push_back(part);
        by_frame_[frame.id].push_back(part);
      }
    }
  }

  std::span<const FramePart> parts() const { return parts_; }

  /// In order of rank.
  std::span<const FramePart> parts_of(plan::FrameId frame) const { return by_frame_[frame]; }

  /// Null if the worker takes no part in the frame.
  const FramePart* find(plan::FrameId frame, plan::Rank rank) const {
    const auto found = numbers_.find(std::pair(frame, rank));
    return found == numbers_.end() ? nullptr : &parts_[found->second];
  }

 private:
  std::vector<FramePart> parts_;
  std::vector<std::vector<FramePart>> by_frame_;
  absl::flat_hash_map<std::pair<plan::FrameId, plan::Rank>, size_t> numbers_;
};

}  // namespace loomsplit::partition
