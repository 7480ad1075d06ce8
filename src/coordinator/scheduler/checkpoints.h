// Which checkpoints count, which are garbage, and which an attempt resumes from.
#pragma once

#include <functional>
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

  void add(const plan::LoopSummary& loop, plan::Rank rank, protocol::CheckpointPart part);
  /// Takes out a checkpoint that `may_count`, and of whose loop all participants have been heard.
  std::optional<Gathered> take(const std::function<bool(const runtime::CheckpointName&)>& may_count);
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  struct Pending {
    std::vector<protocol::SavedPieces> parts;
    bool stored = true;
    std::set<plan::Rank> heard;
    bool whole = false;
  };

  std::map<runtime::CheckpointName, Pending> pending_;
};

/// Adds `checkpoint` and drops those that it makes garbage, except for the previous one of its own instance: that is
/// the fallback if this one proves unreadable. Returns false, and does nothing, if it is itself no advance.
bool record_checkpoint(std::vector<Checkpoint>& checkpoints, Checkpoint checkpoint);

/// The latest of each instance.
std::vector<Checkpoint> resume_list(const std::vector<Checkpoint>& checkpoints);

}  // namespace loomsplit::coordinator
