// The note beside a machine's configuration, which outlives its data's disk. It tells a lost disk from a first start,
// and names the mount points that the data was under.
#pragma once

#include <functional>

#include "launch/config.h"

namespace loomsplit::launch {

/// Otherwise every start with an empty disk would pass for the first, and begin a new cluster.
void require_first_start_can_be_noted(const Config& config);

/// Returns false while there is no data yet.
bool note_start(const Config& config);

/// These return once all that a folder was under is mounted, and write nothing meanwhile. A store on a disk of its own
/// holds up only its own process, since the other coordinators may need this one's records.
void await_mounts_of_machine(const Config& config);
/// `pause` waits a moment. If it gives false, so does this.
bool await_mounts_of_store(const Config& config, const std::function<bool()>& pause);

}  // namespace loomsplit::launch
