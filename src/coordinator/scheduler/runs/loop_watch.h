// Tells from one rank's counts which loops it is in, and which of those stand still.
#pragma once

#include "coordinator/scheduler/records/compiled.h"

namespace loomsplit::coordinator {

class LoopWatch {
 public:
  struct Loop {
    uint64_t instances = 0, iterations = 0;
    std::optional<Duration> since;  ///< When its present instance was first seen to iterate.
    Duration moved_at{};            ///< Of itself, or of a loop inside it.
    Duration longest_step{};
    Duration worked_at{};  ///< When it, or a loop inside it, last moved or had a task.
    Duration idle{};       ///< Since then, while the rank did nothing, or went on with other loops.

    /// As when it waits for an earlier loop. It can then take no checkpoint.
    bool stands() const;
    /// What to expect of an iteration. Until one has been timed, all the time up to the end of the first.
    Duration step() const { return longest_step > Duration{} ? longest_step : moved_at; }
  };

  /// `age` is the attempt's. An instance that is seen for the first time counts as under way `from` then.
  void update(const CompiledPlan& plan, const runtime::Stats& stats, Duration age, Duration from);
  void note_pulse(bool is_working, uint64_t tasks, Duration age);
  const std::vector<Loop>& loops() const { return loops_; }

 private:
  std::vector<Loop> loops_;  ///< The user's.
  uint64_t tasks_at_update_ = 0;
  uint64_t tasks_ = 0;  ///< These two are the last pulse's.
  Duration age_{};
};

}  // namespace loomsplit::coordinator
