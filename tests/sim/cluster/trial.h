// Of five seeds two are storms: up to three users run up to four programs on 2 to 7 workers, through up to 12
// overlapping faults. One in six is a drill: one run of counted loops, whose iterations take 0.06 to 8 s, meets one
// fault. The rest are scenes with one subject, such as moves or a succession of schedulers. The checks are:
// - hang, fault: every run ends, and fails only with the reference's error or when its time is up.
// - output, logs: the reference's bits, and a prefix of its log, which is whole at the end. No value changes once
//   shown.
// - counts: a report has the reference's instances and iterations, however many attempts made them.
// - once, lost: one run for a key, one result for a run, and one effect for a request. Nothing that was acknowledged or
//   shown is taken back.
// - late: no write takes effect after a later one of its client was acknowledged.
// - fence: an attempt's number is durable before a worker hears it, and only one scheduler uses it.
// - chunks: collection takes nothing that a durable record needs.
// - free: at the end, all workers are idle and hold no attempt or loan.
// - loan: a rank's lenders are as many as its plan says, are on its machine, and bring the memory that it needs.
// - recovery: in a drill, the run iterates again within the time that docs/operators/faults.md gives.
// - flap: a scheduler hands over only if it is cut off, and one cut causes one handover.
// - move: a long run makes way within 5 s, at a durable checkpoint, or widens or leaves a slow machine within 15 s.
//   Unless something else changes meanwhile, no move leads back to the same plan on the same workers.
// - drain: a drain neither fails nor stops a run, and frees its machine if another has the room.
// - undone: in a drill, the iterations from before the fault that are done twice take at most 1.5 intervals for each
//   level, or are a single one.
// - rework: with those after the fault, they take at most one iteration more. Where an iteration takes longer than an
//   interval, a silent worker may also cost the one after a checkpoint that it left unfinished.
#pragma once

#include "sim/trial.h"

namespace loomsplit::sim::cluster {

/// One cluster around the real scheduler: a storm of overlapping faults, or a drill that times the recovery from one.
Outcome run_trial(uint64_t seed);
/// Whether a few hundred seeds of that one's range should have the feature. The first range takes thousands.
bool is_expected(Feature feature, uint64_t seed);

}  // namespace loomsplit::sim::cluster
