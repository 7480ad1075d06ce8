// What a stopping machine finds out about the others. Each role leaves on the scheduler's word, or after
// `protocol::kLeaversPatience` without one, or once so many have stopped that none can come.
#pragma once

#include <functional>

#include "launch/config.h"

namespace loomsplit::launch {

/// Tells whether so many of those that have this port have closed it that no scheduler is worth waiting for.
std::function<bool()> desertion_check(const Config& config, uint16_t Ports::*port);

/// For the extra voter, whose etcd the others may need to record their last checkpoints. Ask again until it is true.
std::function<bool()> voters_leave_check(const Config& config);

}  // namespace loomsplit::launch
