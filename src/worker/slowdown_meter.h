#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace loomsplit::worker {

/// Tells how much an attempt slows down while its checkpoints are copied elsewhere, from the tasks that it runs here.
/// Thread-safe.
class SlowdownMeter {
 public:
  struct Progress {
    double tasks = 0;
    double seconds = 0;
  };

  /// The total so far, about ten times a second.
  void note(Instant now, uint64_t tasks) {
    const std::lock_guard lock(mutex_);
    const Progress step{static_cast<double>(tasks - tasks_), noted_ ? to_seconds(now - *noted_) : 0};
    noted_ = now;
    tasks_ = tasks;
    Progress& total = transfers_ > 0 ? disturbed_ : calm_;
    const double kept = transfers_ > 0 ? 1 : std::exp(-step.seconds / kRememberedSeconds);
    total = {total.tasks * kept + step.tasks, total.seconds * kept + step.seconds};
  }

  /// Transfers may overlap. Give each one's result to `end`.
  Progress begin() {
    const std::lock_guard lock(mutex_);
    ++transfers_;
    return disturbed_;
  }

  /// The share of the transfer's time that the attempt lost. It is all of it, if too little has been seen to tell.
  double end(const Progress& begun) {
    const std::lock_guard lock(mutex_);
    --transfers_;
    const double seconds = disturbed_.seconds - begun.seconds;
    if (seconds < kLeastSeconds || calm_.seconds < kLeastSeconds || calm_.tasks == 0) return 1;
    return std::clamp(1 - (disturbed_.tasks - begun.tasks) / seconds / (calm_.tasks / calm_.seconds), kLeastShare, 1.0);
  }

 private:
  static constexpr double kRememberedSeconds = 5;
  static constexpr double kLeastSeconds = 0.25;
  /// Links and disks are others' too, so a transfer is never free.
  static constexpr double kLeastShare = 0.2;

  std::mutex mutex_;
  std::optional<Instant> noted_;
  uint64_t tasks_ = 0;
  int transfers_ = 0;
  Progress calm_, disturbed_;
};

}  // namespace loomsplit::worker
