// Who keeps the second copy of whose pieces. See journal/racks.md.
#pragma once

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

struct Sender {
  Worker* worker = nullptr;
  uint64_t bytes = 0;
  uint32_t team = 1;
};

/// What a sender and its partner don't share. A machine that names no rack is one by itself.
enum class Apart : bool { machines, racks };

/// A partner for each sender, or nothing. They are on the senders' own machines as far as that loads those evenly. Only
/// if there is no other machine is a partner beside its sender.
///
/// The senders are in rank order, and their machines form a ring, rack after rack. A machine's first half send back,
/// and the rest forward, by as many places as the largest rack has. Without racks that is to its neighbours, whose
/// shares grow into its own if it is lost.
std::optional<std::vector<Worker*>> pair_up(const std::vector<Sender>& senders, const Roster& usable, Apart apart,
                                            RunId run);

}  // namespace loomsplit::coordinator
