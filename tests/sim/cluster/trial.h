#pragma once

#include "sim/trial.h"

namespace loomsplit::sim::cluster {

/// One cluster around the real scheduler: a storm of overlapping faults, or a drill that times the recovery from one.
Outcome run_trial(uint64_t seed);

}  // namespace loomsplit::sim::cluster
