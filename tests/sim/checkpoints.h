#pragma once

#include <functional>
#include <map>
#include <set>

#include "runtime/restore.h"
#include "sim/findings.h"
#include "sim/world.h"

namespace loomsplit::sim {

/// The pieces of one checkpoint, end to end.
struct SavedState {
  std::vector<runtime::SavedPiece> pieces;
  Bytes bytes;
};

/// The checkpoints that count. It outlives attempts.
using CheckpointStore = std::map<runtime::CheckpointName, SavedState>;

/// The latest checkpoint of each instance, except that some turn out to be unreadable.
std::vector<runtime::CheckpointName> choose_resumes(const CheckpointStore& store, Random& random);

/// As `runtime::prepare_resume`, but missing pieces are a violation.
std::vector<runtime::BoxCopy> expect_to_resume(const plan::WorkerPlan& worker,
                                               std::span<const std::vector<runtime::SavedPiece>> saved,
                                               runtime::Resume& resume);

/// What one worker is given of those checkpoints.
std::vector<runtime::Resume> resumes_for(const plan::WorkerPlan& worker, const CheckpointStore& store,
                                         const std::vector<runtime::CheckpointName>& names);

/// Collects one attempt's checkpoints, and judges how the workers take them.
class CheckpointCollector {
 public:
  explicit CheckpointCollector(const plan::Plan& plan) : plan_(plan) {}

  void add_piece(plan::Rank rank, const runtime::CheckpointName& name, const StatePart& part, ByteView data);
  /// Returns whether the worker was the last participant to reach it.
  bool reach(plan::Rank rank, const runtime::CheckpointName& name);
  /// Stores a whole checkpoint.
  void commit(const runtime::CheckpointName& name, CheckpointStore& store) const;
  /// The leader is told that it may mark another. Returns false if it has been told already.
  bool settle(const runtime::CheckpointName& name) { return unsettled_.erase(name) > 0; }

 private:
  struct Partial {
    SavedState saved;
    std::set<plan::Rank> reached;
  };

  Partial& open(const runtime::CheckpointName& name);

  const plan::Plan& plan_;
  std::map<runtime::CheckpointName, Partial> partials_;
  std::set<runtime::CheckpointName> unsettled_;
};

}  // namespace loomsplit::sim
