#include "partition/lower/lifetimes.h"

#include <algorithm>

namespace loomsplit::partition {

using plan::ScopeId;
using plan::TaskId;

Lifetimes::Lifetimes(const plan::Frame& frame) : frame_(frame), scopes_(frame.scopes), readers_(frame.slots.size()) {
  for (TaskId id = 0; id < frame.tasks.size(); ++id) {
    const plan::Task& task = frame.tasks[id];
    for (const plan::Operand input : task.inputs) {
      if (!input.captured) readers_[input.index].push_back(id);
    }
    for (ScopeId scope = task.scope; scopes_[scope].parent; scope = *scopes_[scope].parent) {
      scopes_[scope].tasks.end = id + 1;
      if (const auto next = scopes_[scope].true_arm) scopes_[*next].tasks = {id + 1, id + 1};
    }
    if (task.kind != plan::TaskKind::branch) continue;
    const auto [if_false, if_true] = frame.branches[task.target].arms;
    scopes_[if_false] = {task.scope, if_true, {id + 1, id + 1}};
    scopes_[if_true] = {task.scope, std::nullopt, {id + 1, id + 1}};
  }
}

bool Lifetimes::is_read_from(TaskId first, ScopeId scope, plan::SlotId slot) const {
  const auto& readers = readers_[slot];
  auto next = std::ranges::lower_bound(readers, first);
  for (; next != readers.end() && scopes_[scope].parent; scope = *scopes_[scope].parent) {
    if (*next < scopes_[scope].tasks.end) break;
    if (const auto dead = scopes_[scope].true_arm) next = std::ranges::lower_bound(readers, scopes_[*dead].tasks.end);
  }
  return next != readers.end();
}

}  // namespace loomsplit::partition
