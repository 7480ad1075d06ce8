// Finds the loops of a tape that can be pipelines.
#pragma once

#include "tape/memory.h"

namespace loomsplit::tape {

/// For a tape whose values have no places yet. Small work among a pipeline's loops goes before it or after it.
void form_pipelines(Tape& tape, MemoryPlanner& memory, const Thresholds& thresholds);

}  // namespace loomsplit::tape
