// Compiles for the restarts that a silence is about to cause, while the scheduler still waits to be sure of it.
#pragma once

#include <deque>

#include "coordinator/scheduler/runs/run.h"

namespace loomsplit::coordinator {

/// It decides nothing. If the silence ends, the plans are abandoned or stay in the cache.
class Foresight {
 public:
  explicit Foresight(Context& context) : context_(context) {}

  /// Call it a few times a second.
  void review(const std::vector<Run*>& running);

 private:
  Context& context_;
  /// Of the latest reviews, so that a compile outlasts the attempt until the restart asks for it too.
  std::deque<CancelScope> scopes_;
};

}  // namespace loomsplit::coordinator
