// Once a member's file reaches its quota, etcd takes no write until its alarm is cleared, whatever room is free inside.
#pragma once

#include "state/etcd.h"

namespace loomsplit::state {

/// `options` names one member. If there is such an alarm, this forgets the history, shrinks that member's file, and
/// clears the alarm; a member that is still too large raises it again. The member answers nothing meanwhile.
/// Returns whether there was one.
bool clear_quota_alarm(const EtcdOptions& options);

}  // namespace loomsplit::state
