#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <vector>

#include "plan/plan.h"

namespace loomsplit::partition {

/// How long a frame's slots are needed, if its tasks run in the order of the plan.
class Lifetimes {
 public:
  struct TaskRange {
    plan::TaskId begin = 0;
    plan::TaskId end = 0;
  };

  explicit Lifetimes(const plan::Frame& frame);

  /// Whether task `first` or a later one reads the slot, leaving out the arms that are dead where `scope` is open.
  bool is_read_from(plan::TaskId first, plan::ScopeId scope, plan::SlotId slot) const;
  bool is_last_read(plan::TaskId task, plan::SlotId slot) const {
    return !is_read_from(task + 1, frame_.tasks[task].scope, slot);
  }

  /// Those of an arm, at any depth. The false arm's follow the branch's own task, and the true arm's follow those.
  TaskRange tasks_of(plan::ScopeId arm) const { return scopes_[arm].tasks; }

 private:
  struct Scope {
    std::optional<plan::ScopeId> parent;    ///< For an arm.
    std::optional<plan::ScopeId> true_arm;  ///< For a false arm.
    TaskRange tasks;
  };

  const plan::Frame& frame_;
  std::vector<Scope> scopes_;
  std::vector<absl::InlinedVector<plan::TaskId, 4>> readers_;  ///< By slot, ascending.
};

}  // namespace loomsplit::partition
