// Starts the processes that a configuration asks for.
#pragma once

#include "launch/config.h"
#include "launch/supervisor.h"

namespace loomsplit::launch {

/// Which end first when all stop.
enum class ShutdownOrder : uint8_t {
  workers_first,       ///< The cluster goes on, and should hear from the workers that they are leaving.
  coordinators_first,  ///< The cluster stops, and shouldn't take that for failures of its workers.
};

/// Names the services "<role><suffix>", and workers "worker-<index>".
void start_machine(Supervisor& supervisor, Config config, const std::string& suffix, ShutdownOrder leaving);

/// `loomsplit node`: runs one machine of a cluster until it is told to stop.
void run_node(Config config);

}  // namespace loomsplit::launch
