// The note beside a machine's configuration, which outlives its data's disk. It tells a lost disk from a first start,
// and names the mount points that the data was under.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

/// Otherwise every start with an empty disk would pass for the first, and begin a new cluster.
void require_first_start_can_be_noted(const Config& config);

/// Returns false while there is no data yet.
bool note_start(const Config& config);

/// Returns once the data is there, or all that it was under is mounted. It writes nothing meanwhile.
void await_mounts(const Config& config);

}  // namespace loomsplit::launch
