#pragma once

#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"
#include "store/client.h"

namespace loomsplit::worker {

/// Opens connections, which a machine's kernel accepts however busy its processes are. It blocks for up to
/// `kRollCallTime`.
protocol::RollCalled call_roll(const protocol::CallRoll& order, const std::vector<store::NodeRef>& storage_nodes);

}  // namespace loomsplit::worker
