// What a restart would redo: all the time of the attempt that no checkpoint skips.
//
// A restart runs from the top, and each checkpoint lets it skip the time from when its instance was entered until it
// was taken. What those spans leave uncovered is loading, work before and between loops, outer iterations and finished
// loops that have no checkpoint, and the work since the latest.
#pragma once

#include "coordinator/scheduler/checkpoints/checkpoints.h"
#include "coordinator/scheduler/records/calls.h"
#include "coordinator/scheduler/records/compiled.h"

namespace loomsplit::coordinator {

/// Quick checkpoints that one more fault could take, or that are lost already.
using Weakened = std::set<runtime::CheckpointName>;

/// The checkpoints that each figure of `WorkAtRisk` can't count on.
struct Unsaved {
  Weakened any, durable;
};

/// The loops that are under way, at any depth. If they run side by side, one's checkpoints don't cover another's work.
struct UnderWay {
  const CompiledPlan* plan = nullptr;
  std::map<LoopId, Duration> since;  ///< When each was first seen to be.
  std::set<LoopId> standing;         ///< These do no work meanwhile, and can take no checkpoint.

  bool goes_on(LoopId loop) const { return since.contains(loop) && !standing.contains(loop); }
  bool has_another_beside(LoopId loop) const;
};

/// An adopted attempt keeps what it has noted.
void begin_exposure(RunDetail& detail, uint32_t attempt);
/// Those `in_transfer` keep their spans even if they have been superseded, since they may yet become durable.
void note_span(RunDetail& detail, const runtime::CheckpointName& name, protocol::Span span,
               const std::set<runtime::CheckpointName>& in_transfer);
/// Returns the seconds that the next attempt will redo. `age` is the attempt's, here and below.
double end_exposure(RunDetail& detail, Duration age, const UnderWay& under_way);

/// The seconds of the attempt, and of earlier ones' in memory, that all checkpoints which have been taken skip.
double skipped_seconds(const RunDetail& detail);
WorkAtRisk work_at_risk(const RunDetail& detail, Duration age, const Unsaved& unsaved, const UnderWay& under_way);
/// The longest that a loop under way has gone without a durable checkpoint.
Duration longest_unstored(const RunDetail& detail, Duration age, const UnderWay& under_way);
/// Whether the loops that go on, or any if none is known to, have counting checkpoints from after that age, which a
/// restart reaches directly.
bool is_saved_since(const RunDetail& detail, Duration age, const UnderWay& under_way);
/// If all that have been taken came to count, with this one.
Duration redone_after(const RunDetail& detail, const CheckpointLedger::Gathered& next);
/// Whether a restart reaches this checkpoint without repeating an iteration of a loop around it.
bool is_reached_directly(const RunDetail& detail, const runtime::CheckpointName& name);
std::vector<runtime::CheckpointName> all_reached_directly(const RunDetail& detail);
/// Whether it repeats no more than `slack` on the way, as the inner loops of those iterations have checkpoints.
bool is_reached_by_jumps(const RunDetail& detail, const CheckpointLedger::Gathered& next, Duration slack);
/// A loop that goes on, and that neither `next` nor any checkpoint since that age speaks for.
std::optional<LoopId> unsaved_loop(const RunDetail& detail, const runtime::CheckpointName& next, Duration age,
                                   const UnderWay& under_way);

}  // namespace loomsplit::coordinator
