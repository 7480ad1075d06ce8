#pragma once

#include "coordinator/scheduler/placement/context.h"
#include "coordinator/scheduler/records/counted_chunks.h"
#include "coordinator/scheduler/runs/draft_sweeper.h"
#include "coordinator/scheduler/runs/suspects.h"

namespace loomsplit::coordinator {

class Run;

/// Tells the host which run the scheduler works on. An exception leaves it so.
class InHand {
 public:
  InHand(Host& host, RunId run) : host_(host) { host_.hold(run); }
  InHand(const InHand&) = delete;
  ~InHand() {
    if (std::uncaught_exceptions() == 0) host_.hold(0);
  }

 private:
  Host& host_;
};

struct Context : PlacementContext {
  using PlacementContext::PlacementContext;

  DraftSweeper drafts{host, registry, pool};
  Suspects suspects;
  /// By user, as of the last pass over the store in this term, with the values that runs have saved since.
  std::map<std::string, uint64_t> stored_bytes = registry.usage();
  std::map<std::string, CountedChunks> counted_chunks;
  uint64_t storage_questions = 0;  ///< See `StorageWatch`.
  /// Null for one that is just a record.
  std::function<Run*(RunId)> find_run;
};

}  // namespace loomsplit::coordinator
