// Which checkpoints count, which are garbage, and which an attempt resumes from.
#pragma once

#include <map>
#include <set>

#include "coordinator/scheduler/stored.h"
#include "plan/plan.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Gathers the parts that one attempt's workers send.
class CheckpointLedger {
 public:
  struct Gathered {
    Checkpoint checkpoint;
    bool stored = true;  ///< Whether every part is durable.
  };

  /// Gives the checkpoint once all of the loop's participants have been heard.
  std::optional<Gathered> add(const plan::LoopSummary& loop, plan::Rank rank, protocol::CheckpointPart part);
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  struct Pending {
    std::vector<protocol::SavedPieces> parts;
    bool stored = true;
    std::set<plan::Rank> heard;
  };

  std::map<runtime::CheckpointName, Pending> pending_;
};

/// Adds `checkpoint` and drops those that it makes garbage, except for the previous one of its own instance: that is
/// the fallback if this one proves unreadable. Returns false, and does nothing, if it is itself no advance.
bool record_checkpoint(std::vector<Checkpoint>& checkpoints, Checkpoint checkpoint);

/// The latest of each instance.
std::vector<Checkpoint> resume_list(const std::vector<Checkpoint>& checkpoints);

}  // namespace loomsplit::coordinator
