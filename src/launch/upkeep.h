// `loomsplit await-repair` and `hold-store`: what an operator asks before stopping a machine.
#pragma once

#include <functional>

#include "launch/config.h"

namespace loomsplit::launch {

/// Returns once every coordinator votes, and every storage node has been repaired since it started. `config` is any
/// coordinator's. Tells `on_wait` of each new obstacle, and throws `unavailable` with the last after `timeout`.
void await_repair(const Config& config, Duration timeout, const std::function<void(const std::string&)>& on_wait);

/// See `store::Maintenance::hold`.
void hold_store(const Config& config, uint32_t seconds);

}  // namespace loomsplit::launch
