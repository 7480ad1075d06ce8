#include "cores/roster.h"

#include <absl/container/inlined_vector.h>

#include "base/rounding.h"

namespace loomsplit::cores {

void Roster::mark_absent(uint32_t thread) {
  if (!is_absent_[thread] && !is_absent_[thread].exchange(true)) ++version_;
}

void Roster::attend(uint32_t thread, View& view) {
  constexpr uint32_t kNone = UINT32_MAX;
  if (is_current(view)) return;
  for (view.version = version_; is_absent_[thread]; view.version = ++version_) is_absent_[thread] = false;

  const auto threads = static_cast<uint32_t>(is_absent_.size());
  absl::InlinedVector<uint32_t, 128> loads(threads);
  uint32_t present = threads;
  for (uint32_t other = 0; other < threads; ++other) {
    if (other != thread && is_absent_[other]) loads[other] = kNone, --present;
  }
  view.members.clear();
  view.keepers.assign(members_, kNone);
  const uint32_t most = divide_up(members_, present);
  for (const bool is_orphan : {false, true}) {
    for (uint32_t member = 0; member < members_; ++member) {
      uint32_t keeper = member * threads / members_;
      if ((loads[keeper] == kNone) != is_orphan) continue;
      while (loads[keeper] >= most) keeper = keeper + 1 < threads ? keeper + 1 : 0;
      ++loads[view.keepers[member] = keeper];
      if (keeper == thread) view.members.push_back(member);
    }
  }
}

}  // namespace loomsplit::cores
