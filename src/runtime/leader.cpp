#include "runtime/leader.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/linked_plan.h"

namespace loomsplit::runtime {
namespace {

/// A checkpoint that is wanted now has to wait for the work that is released.
constexpr Duration kMostAhead = std::chrono::milliseconds(250);
/// A loop must go on while the store or the scheduler is away.
constexpr Duration kLongestHeldExit = std::chrono::seconds(1);
/// A cancel waits little longer than this for the work that is released.
constexpr Duration kTooLongToAwait = std::chrono::milliseconds(400);
/// What the released iterations may come to, if each turns out as long as the plan allows.
constexpr Duration kMostAheadAtWorst = std::chrono::seconds(2);
/// So many hide the wait for progress, where an iteration has an exchange or much work.
constexpr uint32_t kFewIterations = 4;

/// The seconds of this worker's part of an iteration that takes every arm. An open-ended inner loop counts as endless
/// only if it is shared: one that isn't can be far quicker than a message.
double longest_iteration(const LinkedPlan& plan, const plan::Frame& frame) {
  double seconds = 0;
  for (const plan::Task& task : frame.tasks) {
    if (plan.may_not_end(task)) return INFINITY;
    seconds += task.nanoseconds * 1e-9;
    if (task.kind != plan::TaskKind::enter) continue;
    const plan::Frame& inner = plan.plan.frames[plan.find(task.target).value()];
    if (!inner.control.trips && !inner.is_group && !inner.is_rounds && is_shared(inner)) return INFINITY;
    if (const int64_t trips = inner.control.trips.value_or(1); trips > 0)
      seconds += static_cast<double>(trips) * longest_iteration(plan, inner);
  }
  return seconds;
}

/// With no halos to refresh, a branch has a period only so that arrays can lag: see partition/forecast/lag.h.
uint32_t period_of_whole_states(const plan::Frame& frame) {
  if (is_shared(frame) || frame.branches.empty()) return 1;
  return std::ranges::max(frame.branches, {}, &plan::BranchScopes::period).period;
}

}  // namespace

// A released iteration can't be marked, and the pace of the last ones doesn't tell how long the next will take.
uint32_t most_ahead(const LinkedPlan& plan, const plan::Frame& frame) {
  if (!is_shared(frame)) return 1;  // It has no wait to hide.
  const double fitting = to_seconds(kMostAheadAtWorst) / (longest_iteration(plan, frame) + 1e-9);
  return std::max({static_cast<uint32_t>(fitting), kFewIterations, 2 * frame.depth});
}

Leader::Leader(const plan::Frame& frame, Marking& marking, uint32_t most_ahead)
    : window_(frame.window / frame.tracks),
      least_limit_(std::min(std::max(frame.depth, frame.control.least_in_flight), window_)),
      most_limit_(std::clamp(most_ahead, least_limit_, window_)),
      reserve_(frame.control.reserve),
      is_group_(frame.is_group),
      whole_every_(period_of_whole_states(frame)),
      marking_(marking),
      decision_{.frame = frame.id},
      limit_(marking.every ? least_limit_ : window_) {}

void Leader::begin(Tag first) {
  if (std::exchange(begun_, first.instance) == first.instance) return;
  // `gos` and `wanted` run on, which is what makes the window hold across instances.
  decision_.instance = first.instance;
  decision_.released = first.iteration;
  decision_.closed = 0;
  decision_.mark = wire::Decision::kNoMark;
}

void Leader::enter(Tag first, bool resumed, Instant now) {
  const uint64_t earlier_gos = decision_.gos - (begun_ == first.instance ? decision_.released : 0);
  begin(first);
  older_ = newer_ = {now, earlier_gos};
  comes_round_soon_ = entered_at_ && marking_.every && now - *entered_at_ < *marking_.every;
  if (is_group_) {
    // Waiting for its work would empty a pipeline, and gain nothing where the loop around it is saved soon enough.
    is_timed_group_ = marking_.every && !comes_round_soon_ && least_limit_ == 1;
    limit_ = is_timed_group_ ? 1 : window_;
  }
  if (marking_.row && first.instance > marking_.row->instance) *marking_.row = {first.instance};
  entered_at_ = saved_at_ = marked_at_ = decided_at_ = now;
  has_marked_ = false;
  saved_iteration_ = first.iteration;
  has_saved_ = resumed;
  exit_held_since_.reset();
}

// No later checkpoint skips the tail of a loop that another follows, so such tails would add up.
bool Leader::holds_exit(Instant now) {
  if (marking_.may_open() || decision_.released == saved_iteration_) return false;
  const bool is_followed = marking_.extra.exit_after != Duration::max() && !comes_round_soon_;
  const bool is_behind_spare = marking_.open && marking_.is_spare && has_marked_;
  const Duration unsaved = unsaved_work(now);
  if (is_behind_spare ? !saves_exit(unsaved) : !(is_followed && marking_.open && has_saved_) && !exhausts_row(unsaved))
    return false;
  // A spare one is taken only when the iterations before it are done. The workers have the next meanwhile.
  if (!exit_held_since_) exit_held_since_ = now + (is_behind_spare ? (limit_ - 1) * iteration_time_ : Duration{});
  return now - *exit_held_since_ < kLongestHeldExit;
}

const wire::Decision& Leader::decide(bool predicate, uint64_t progress, Instant now) {
  if (is_timed_group_) {
    iteration_time_ = now - saved_at_;
    mark_if_due(!predicate, now);
  } else if (marking_.every && !is_group_) {
    mark_if_due(!predicate, now);
    pace(progress, now);
  }
  if (!predicate && marking_.row && decision_.released != saved_iteration_) marking_.row->unsaved += unsaved_work(now);
  decided_at_ = now;
  return settle(predicate, progress);
}

void Leader::note_stay(int64_t iterations, uint64_t progress, Instant now) {
  decision_.released += iterations;
  decision_.gos += iterations;
  if (marking_.every) pace(progress, now);
  decided_at_ = now;
}

const wire::Decision* Leader::foresee(uint64_t instance, int64_t trips, uint64_t progress) {
  begin({instance, 0});
  const bool goes = decision_.released < trips;
  return decision_.closed != 0 || (goes && !may_release(progress)) ? nullptr : &settle(goes, progress);
}

const wire::Decision& Leader::settle(bool predicate, uint64_t progress) {
  decision_.window = limit_;
  if (!predicate) {
    decision_.closed = 1;
    return decision_;
  }
  ++decision_.released;
  ++decision_.gos;
  const uint64_t in_flight = decision_.gos - progress;
  max_in_flight_ = std::max<uint64_t>(max_in_flight_, in_flight);
  // Waiting for half the window to drain, or more, lets one report, and one decision, stand for many iterations.
  if (in_flight >= limit_) decision_.wanted = decision_.gos - std::min(limit_ / 2, reserve_);
  return decision_;
}

// Decisions run ahead of the work by a varying amount, so the clock alone can put two marks too far apart.
Duration Leader::unsaved_work(Instant now) const {
  return std::max(now - saved_at_, (decision_.released - saved_iteration_) * iteration_time_);
}

bool Leader::exhausts_row(Duration unsaved) const {
  return marking_.row && !comes_round_soon_ && (is_timed_group_ || !is_group_) &&
         marking_.row->unsaved + unsaved >= marking_.extra.row_allowance;
}

// A long instance also saves its end, or a restart would redo its tail as well as that of the next.
// So does a short one, if no checkpoint of another loop will skip it soon.
bool Leader::saves_exit(Duration unsaved) const {
  return has_saved_ || (unsaved >= marking_.extra.exit_after && !comes_round_soon_) || exhausts_row(unsaved);
}

// None is marked that could still be open when a real one is due.
bool Leader::wants_spare(Duration unsaved, Instant now) const {
  const Duration iteration = iteration_time_ > Duration{} ? iteration_time_ : now - decided_at_;
  const Duration ahead = limit_ * iteration;
  return ahead >= kTooLongToAwait && now - marked_at_ >= std::max(marking_.extra.spare_after, iteration / 2) &&
         unsaved + ahead < *marking_.every;
}

// The next chance to mark is an iteration away.
bool Leader::is_mark_due(Instant now) const {
  return marking_.every && marking_.may_open() &&
         (marking_.wanted || unsaved_work(now) + iteration_time_ >= *marking_.every);
}

void Leader::mark_if_due(bool exits, Instant now) {
  if (!marking_.may_open() || decision_.released == saved_iteration_) return;
  if (!exits && decision_.released % whole_every_ != 0) return;
  const Duration unsaved = unsaved_work(now);
  if (is_mark_due(now) || (exits && saves_exit(unsaved))) return mark(/*is_spare=*/false, now);
  if (!exits && !is_group_ && wants_spare(unsaved, now)) mark(/*is_spare=*/true, now);
}

void Leader::mark(bool is_spare, Instant now) {
  decision_.mark = decision_.released;
  marked_at_ = now;
  has_marked_ = marking_.open = true;
  marking_.is_spare = is_spare;
  ++*marking_.open_in_all;
  if (is_spare) return;
  saved_iteration_ = decision_.released;
  saved_at_ = now;
  has_saved_ = true;
  marking_.wanted = false;
}

// Only an unreleased iteration can be marked, so no more than half an interval of work is released ahead.
// Iterations that are longer than that go one at a time, and each can be marked, unless that would empty a pipeline.
void Leader::pace(uint64_t progress, Instant now) {
  if (progress <= newer_.progress) return;
  iteration_time_ = (now - older_.at) / static_cast<int64_t>(progress - older_.progress);
  const Duration ahead = std::min(*marking_.every / 2, kMostAhead);
  const double iterations = to_seconds(ahead) / to_seconds(iteration_time_ + Duration{1});
  limit_ = static_cast<uint32_t>(std::clamp<double>(std::ceil(iterations), least_limit_, most_limit_));
  // A reading can be an iteration stale, so it takes a whole interval to tell the speed well enough.
  if (now - newer_.at >= *marking_.every) older_ = std::exchange(newer_, {now, progress});
}

}  // namespace loomsplit::runtime
