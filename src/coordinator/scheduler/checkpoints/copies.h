// Where the copies of checkpoints are in workers' memory, and where more can go.
#pragma once

#include "coordinator/scheduler/checkpoints/partners.h"
#include "coordinator/scheduler/fleet/context.h"
#include "coordinator/scheduler/fleet/room.h"

namespace loomsplit::coordinator {

/// For each rank that has pieces, the workers that hold all of its copy and are heard from.
using Holders = std::map<plan::Rank, std::vector<Worker*>>;

protocol::CopyId copy_id(RunId run, const QuickCheckpoint& checkpoint, plan::Rank rank);
inline bool is_copy_of(const protocol::CopyId& id, const QuickCheckpoint& checkpoint) {
  return id.attempt.number == checkpoint.attempt && id.name == checkpoint.name && !checkpoint.is_given_up();
}

/// Nothing if some rank's copy has no holder. Of each, the worker that took it comes first while that is known.
std::optional<Holders> find_holders(FleetContext& context, RunId run, const QuickCheckpoint& checkpoint);
/// The same for a new attempt to read from, which may not reach those that sit out for a cut.
std::optional<Holders> find_sources(FleetContext& context, RunId run, const QuickCheckpoint& checkpoint);

using CopyFilter = std::function<bool(const protocol::CopyId&)>;

/// A partner for each sender, in another rack if there is room there. Nothing if there is none, or if some worker has
/// no room for this checkpoint and the next, in place of the copies that it `replaces`.
std::optional<std::vector<Worker*>> choose_partners(FleetContext& context, RunId run,
                                                    const std::vector<Sender>& senders, const CopyFilter& replaces);

/// Each sender that is leaving gives its place to a worker that stays, if one has the room. With a copy there and at
/// that one's partner, the checkpoint does without it. Spare workers come first, as they take over the ranks.
std::vector<Sender> with_stand_ins(FleetContext& context, RunId run, std::vector<Sender> senders);

/// Has the worker drop the copies that `goes` picks.
void drop_copies(FleetContext& context, Worker& worker,
                 const std::function<bool(const protocol::CopyId&, const HeldCopy&)>& goes);

/// Of the run's, beyond the one that its plan has room for. Of a team's, it is one member's share.
uint64_t bytes_of_copies(const Worker& worker, RunId run);

}  // namespace loomsplit::coordinator
