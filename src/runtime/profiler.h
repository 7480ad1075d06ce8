// Finds where an attempt's time goes, at next to no cost. The totals of computing and waiting are exact. They are
// divided among frames and lines by timing some runs of each block: all if it is long, and few if it is short.
#pragma once

#include <map>
#include <optional>
#include <random>

#include "plan/plan.h"
#include "runtime/profile.h"
#include "tape/stopwatch.h"

namespace loomsplit::runtime {

/// For the compute thread. Frames are named by their ids.
class Profiler {
 public:
  /// A block, or the stays of a frame.
  using Subject = uint32_t;

  /// The plan must outlive it.
  explicit Profiler(const plan::WorkerPlan& plan);
  /// Without this it tells no lines, and reads no clock of its own.
  void time_statements(uint32_t members);

  static Subject block(const plan::Task& task) { return task.target; }
  Subject stays(plan::FrameId frame) const { return plan_.tapes.size() + frame; }

  /// Counts a run, and says whether to time it, with this `stopwatch`, and then `record` it.
  bool is_due(Subject subject) { return --countdowns_[subject] == 0; }
  tape::Stopwatch* stopwatch() { return stopwatch_ ? &*stopwatch_ : nullptr; }
  void record(Subject subject, Duration time);

  /// A long block is always timed. Short ones may run meanwhile.
  void begin_long_block(const plan::Task& task, Instant now) { long_block_ = {block(task), now}; }
  tape::Stopwatch* long_stopwatch() { return long_stopwatch_ ? &*long_stopwatch_ : nullptr; }
  void end_long_block(Instant now);

  /// Of any kind. What no block took is divided by these counts.
  void count_task(plan::FrameId frame) { ++frames_[frame].tasks; }
  /// What the total has grown by was spent in that frame.
  void note_waiting(plan::FrameId frame, Duration total) {
    frames_[frame].waiting += total - std::exchange(waiting_, total);
  }
  void add_checkpoint(plan::FrameId frame, Duration pause) { frames_[frame].checkpoints += pause; }

  /// `busy` and `elapsed` are the totals of seconds. The first includes the checkpoints' pauses. `now` serves for a
  /// long block that is under way.
  Profile profile(double busy, double elapsed, Instant now) const;

 private:
  struct Frame {
    uint64_t tasks = 0;
    Duration waiting{}, checkpoints{};
  };
  struct Times {
    double seconds = 0;
    absl::flat_hash_map<NodeId, double> by_origin;

    void add(double more, const tape::Stopwatch::Times& statements);
  };
  struct Samples {
    Times times;        ///< Each timed run stands for those since the one before.
    uint64_t runs = 0;  ///< Until the last that was timed.
    uint32_t gap = 1;
    Times of_long_runs;
  };
  using Lines = std::map<std::pair<plan::FrameId, uint32_t>, double>;

  void add_lines(Subject subject, const Times& times, double factor, Lines& lines) const;

  const plan::WorkerPlan& plan_;
  std::vector<uint32_t> countdowns_;  ///< These two are by subject.
  std::vector<plan::FrameId> frame_of_;
  std::map<Subject, Samples> samples_;
  std::vector<Frame> frames_;
  Duration waiting_{};
  std::optional<std::pair<Subject, Instant>> long_block_;
  std::optional<tape::Stopwatch> stopwatch_, long_stopwatch_;
  std::minstd_rand jitter_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): it only keeps gaps out of step with a program.
};

}  // namespace loomsplit::runtime
