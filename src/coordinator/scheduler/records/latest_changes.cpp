#include "coordinator/scheduler/records/latest_changes.h"

#include <algorithm>

namespace loomsplit::coordinator {

bool LatestChanges::undoes_any(std::span<const Aim> aims, const Lease& lease) const {
  return std::ranges::any_of(aims, [&](const Aim& aim) {
    const auto found = by_subject_.find(aim.subject);
    if (found == by_subject_.end()) return false;
    return lease.issued < std::min(found->second.last_unlike(aim), found->second.last_not_under(lease));
  });
}

void LatestChanges::add(std::span<const Aim> aims, const Lease& lease, uint64_t time) {
  for (const Aim& aim : aims) {
    if (!aim.outcome) continue;
    Latest& latest = by_subject_[aim.subject];
    latest = {*aim.outcome, lease.born, time, latest.last_unlike(aim), latest.last_not_under(lease)};
    by_time_.emplace_back(time, aim.subject);
  }
}

void LatestChanges::forget(uint64_t before) {
  for (; !by_time_.empty() && by_time_.front().first < before; by_time_.pop_front()) {
    const auto found = by_subject_.find(by_time_.front().second);
    if (found != by_subject_.end() && found->second.time < before) by_subject_.erase(found);
  }
}

}  // namespace loomsplit::coordinator
