// A run's checkpoints, in the terms of the graph that the user wrote.
#pragma once

#include "coordinator/scheduler/records/stored.h"

namespace loomsplit::coordinator {

/// One for each durable checkpoint, the latest of each loop first. `written` is the run's graph before pruning.
/// Given a `loop`, they are its own, and this throws `not_found` with the reason if there are none.
std::vector<LoopState> loop_states(const Graph& written, const RunDetail& detail,
                                   const std::optional<std::string>& loop);

}  // namespace loomsplit::coordinator
