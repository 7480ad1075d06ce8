// Which checkpoints count, which are garbage, and which an attempt resumes from.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "coordinator/scheduler/records/stored.h"
#include "plan/plan.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// Where a checkpoint's second copy is: in a partner's memory, or in the store.
enum class Level : uint8_t { quick, durable };

/// Gathers the parts that one attempt's workers send.
class CheckpointLedger {
 public:
  struct Gathered {
    runtime::CheckpointName name;
    std::map<plan::Rank, std::vector<runtime::SavedPiece>> pieces;
    Duration pause{};     ///< The longest of any worker.
    protocol::Span span;  ///< From when the last participant entered, as the others may have waited for it.
    bool is_in_doubt = false;
    runtime::Tally inner;  ///< These two are as in `Provenance`.
    bool is_spare = false;
  };

  void add(const plan::LoopSummary& loop, plan::Rank rank, protocol::CheckpointPart part);
  /// An earlier scheduler was done with this one, so its parts are ignored.
  void dismiss(const runtime::CheckpointName& name);
  bool has_dismissed(const runtime::CheckpointName& name) const { return dismissed_.contains(name); }
  /// Takes out a checkpoint that `may_count`, and of whose loop all participants have been heard.
  std::optional<Gathered> take(const std::function<bool(const runtime::CheckpointName&)>& may_count);

 private:
  struct Pending {
    Gathered gathered;
    std::set<plan::Rank> heard;
    bool whole = false;
  };

  std::map<runtime::CheckpointName, Pending> pending_;
  std::set<runtime::CheckpointName> dismissed_;
};

bool same_instance(const runtime::CheckpointName& left, const runtime::CheckpointName& right);
/// Whether resuming from `newer` skips the place of `older`.
bool supersedes(const runtime::CheckpointName& newer, const runtime::CheckpointName& older);
inline bool stands_for(const runtime::CheckpointName& one, const runtime::CheckpointName& other) {
  return one == other || supersedes(one, other);
}
/// Whether one of `checkpoints` is that one, or supersedes it.
bool covers(const std::vector<Checkpoint>& checkpoints, const runtime::CheckpointName& name);

/// Adds `checkpoint` and drops those that it makes garbage, except for the previous one of its own instance: that is
/// the fallback if this one proves unreadable. Returns false, and does nothing, if it is itself no advance.
bool record_checkpoint(std::vector<Checkpoint>& checkpoints, Checkpoint checkpoint);

/// The latest of each instance.
std::vector<Checkpoint> resume_list(const std::vector<Checkpoint>& checkpoints);

}  // namespace loomsplit::coordinator
