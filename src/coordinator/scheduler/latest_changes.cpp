#include "coordinator/scheduler/latest_changes.h"

#include <algorithm>

namespace loomsplit::coordinator {

bool LatestChanges::undoes_any(std::span<const Aim> aims, uint64_t since) const {
  return std::ranges::any_of(aims, [&](const Aim& aim) {
    const auto found = by_subject_.find(aim.subject);
    if (found == by_subject_.end()) return false;
    const Latest& latest = found->second;
    return since < (aim.outcome == latest.outcome ? latest.time_of_other_outcome : latest.time);
  });
}

void LatestChanges::add(std::span<const Aim> aims, uint64_t time) {
  for (const auto& [subject, outcome] : aims) {
    if (!outcome) continue;
    Latest& latest = by_subject_[subject];
    latest = {*outcome, time, *outcome == latest.outcome ? latest.time_of_other_outcome : latest.time};
    by_time_.emplace_back(time, subject);
  }
}

void LatestChanges::forget(uint64_t before) {
  for (; !by_time_.empty() && by_time_.front().first < before; by_time_.pop_front()) {
    const auto found = by_subject_.find(by_time_.front().second);
    if (found != by_subject_.end() && found->second.time < before) by_subject_.erase(found);
  }
}

}  // namespace loomsplit::coordinator
