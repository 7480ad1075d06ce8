// The processes that a supervisor starts. Each is this program, under a hidden subcommand.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

inline constexpr char kRoleCommand[] = "process";

/// Works as a "coordinator", "store" or "worker" until SIGTERM. A worker has an `index`, and its machine's
/// `transport::Board` as its standard input.
void run_role(const std::string& role, const Config& config, uint32_t index);

}  // namespace loomsplit::launch
