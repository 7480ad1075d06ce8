// Finds the bandwidth between machines, by timing a large message to a few of them in turn, and then at once.
#pragma once

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// Starts on another machine, if too few have been timed and none is being timed.
void probe_links(WorkerPool& pool, Host& host);
void hear_probe(Worker& worker, Host& host);

}  // namespace loomsplit::coordinator
