// The groups of rules behind `verify`. Each may rely on those declared before it.
#pragma once

#include <utility>

#include "base/error.h"
#include "partition/common/frame_index.h"
#include "plan/plan.h"

namespace loomsplit::partition::rules {

template <class... Args>
void expect(bool ok, const FramePart& part, fmt::format_string<Args...> format, Args&&... args) {
  if (!ok) [[unlikely]] {
    fail(ErrorKind::internal, "the plan is wrong for worker {} in frame {}: {}", part.rank, part->id,
         fmt::format(format, std::forward<Args>(args)...));
  }
}

/// Within each worker: indices are in range, each slot has one producer, and tasks read only what will exist.
void check_tasks(const plan::Plan& plan, const FrameIndex& index);

/// Each send and each arriving slot has its counterpart.
void check_messages(const plan::Plan& plan, const FrameIndex& index);

/// Both trees of each loop reach every participant once, from the one leader.
void check_control(const plan::Plan& plan, const FrameIndex& index);

/// The tasks of all workers together form no cycle.
void check_order(const plan::Plan& plan, const FrameIndex& index);

/// What was done on a guess is read only once the guess is known to be right, and so is in no checkpoint. Nothing in
/// the arms of a forecast can fail or log.
void check_forecasts(const plan::Plan& plan);

}  // namespace loomsplit::partition::rules
