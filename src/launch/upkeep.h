// `loomsplit await-repair` and `hold-store`: what an operator asks before stopping a machine.
#pragma once

#include <functional>

#include "launch/config.h"

namespace loomsplit::launch {

/// Returns once every coordinator votes, and a pass that began after this call has left every chunk on all its homes.
/// Before that pass the storage nodes hash their copies, for a minute at most, and this gives the share that they got
/// through. `config` is any coordinator's. Tells `on_wait` of each new obstacle, and throws `unavailable` with the last
/// after `timeout`. Throws `not_found`, and names what is affected, if chunks are lost.
double await_repair(const Config& config, Duration timeout, const std::function<void(const std::string&)>& on_wait);

/// See `store::Maintenance::hold`. Throws `unavailable` unless this coordinator's records are current and sound.
void hold_store(const Config& config, uint32_t seconds);

}  // namespace loomsplit::launch
