#include "cores/shifts.h"

#include <algorithm>

#include "base/ticks.h"
#include "cores/tuning.h"

namespace loomsplit::cores {

void Shifts::note_span(Duration span) {
  awake_ += span;
  if (span > kLongGap) in_long_spans_ += span;
}

bool Shifts::is_review_due() const { return awake_ >= kReviewEvery; }

void Shifts::review(Instant now, const Usage& usage) {
  const Duration lost = awake_ - (usage.running - reviewed_.running), much = awake_ / 4;
  // A host that takes the core preempts nothing here. And steps that are long themselves don't fit in a shift.
  const bool is_shared = std::min(lost, in_long_spans_) > much && usage.preemptions > reviewed_.preemptions + 1;
  if (is_shared && in_long_spans_ - lost < much && !is_crowded(now)) {
    // Nothing shows during shifts whether the other program is still there.
    spell_ = now < crowded_until_ + 3 * kReviewEvery ? std::min(2 * spell_, kLongestSpell) : kShortestSpell;
    crowded_until_ = next_tick(now + spell_ / 2, spell_);
  }
  awake_ = in_long_spans_ = {};
  reviewed_ = usage;
}

std::optional<Instant> Shifts::off_until(Instant now) const {
  if (!is_crowded(now)) return std::nullopt;
  const Duration phase = (now - origin_) % kShiftPeriod;
  return phase < kShift ? std::nullopt : std::optional(now - phase + kShiftPeriod);
}

}  // namespace loomsplit::cores
