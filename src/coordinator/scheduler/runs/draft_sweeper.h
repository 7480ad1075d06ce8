#pragma once

#include <map>

#include "coordinator/scheduler/fleet/worker_pool.h"
#include "coordinator/scheduler/records/registry.h"

namespace loomsplit::coordinator {

/// Whether its user has resumed it after hearing that an output's folder is another. All machines must still agree.
bool accepts_other_folders(const RunRecord& record);

void forget_landmarks(auto& outputs) {
  for (auto& [key, output] : outputs) output.landmarks.clear();
}

/// Removes the drafts that attempts leave in users' storage, and tries until it has. A run's record says whether that
/// is owed, so the next scheduler goes on with it.
///
/// Nothing is written under an output's name once its run has ended. What is half published there is removed, since an
/// output must be whole or absent.
class DraftSweeper {
 public:
  DraftSweeper(Host& host, Registry& registry, const WorkerPool& pool);

  /// The record has just got the attempt's number.
  void note_attempt(RunId run, const files::RunFiles& files);
  /// The record has just got its end. Without `files`, they are read from the store.
  void note_end(RunId run, const files::RunFiles* files);
  void tick();

 private:
  using Task = protocol::errand::TendOutputs;

  struct Debt {
    Task task;  ///< It has no outputs until they have been read, and then those that are left.
    files::Access access;
    std::string last_tried;
    Bytes queue;  ///< Of that output.
    Instant due = Instant::max();
    uint32_t failures = 0;
    bool is_repeating = false;
    CancelScope scope;
  };

  Debt& owe(RunId run, Task task, const files::RunFiles* files);
  Debt& owe_for_end(const RunRecord& record, const files::RunFiles* files);
  void begin_when_durable(RunId run);
  void pursue(RunId run);
  void read_files(RunId run);
  void note_failure(RunId run, const Problem& problem);
  void settle(RunId run);
  /// Wraps a callback so that it is dropped if the debt is settled or replaced first.
  auto while_owed(RunId run, auto callback);

  Host& host_;
  Registry& registry_;
  const WorkerPool& pool_;
  std::map<RunId, Debt> debts_;
};

}  // namespace loomsplit::coordinator
