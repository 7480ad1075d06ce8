#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <limits>
#include <tuple>

#include "plan/plan.h"
#include "runtime/wire.h"
#include "sim/findings.h"
#include "sim/truth.h"

namespace loomsplit::sim {

/// Judges the protocol of one attempt from outside: it sees packets and blocks, never an executor's own counts.
class Monitor {
 public:
  Monitor(const plan::Plan& plan, const Truth& truth);

  void sent(plan::Rank to, ByteView packet);
  /// For the first copy of a packet.
  void delivered(plan::Rank to, ByteView packet);
  void block_started(plan::Rank rank, plan::FrameId frame, plan::TaskId task, const Path& path);
  /// The worker claims to have finished all iterations before the checkpoint's.
  void checkpoint_reached(plan::Rank rank, const runtime::CheckpointName& name);

  /// Holds at any time: iterations in flight against the window, and tags against `Frame::max_steps`.
  void check_bounds(Coverage& coverage) const;
  /// Holds at the end of a run whose blocks were watched.
  void check_all_blocks_ran() const;

 private:
  /// Counts the events that the monitor has seen.
  using Moment = int64_t;
  using StepId = uint32_t;
  static constexpr StepId kRootStep = 0;
  static constexpr Moment kNever = std::numeric_limits<Moment>::max();

  struct Span {
    Moment from = kNever;
    Moment until = -1;

    void include(Moment moment) { *this = {std::min(from, moment), std::max(until, moment)}; }
  };

  /// One iteration of one instance.
  struct Step {
    LoopId loop = 0;
    Span flight;             ///< From the first sign of its `go` to the last of its blocks, nested ones included.
    std::vector<Span> held;  ///< For each worker: while it has, or is being sent, something under this tag.
  };

  /// What is known of an instance.
  struct Site {
    const Instance* instance = nullptr;  ///< Null if it comes after the program's first failure.
    int64_t released = 0;
    absl::flat_hash_map<plan::Rank, int64_t> promised;  ///< The iteration below which a worker has finished.
  };

  StepId step_of(StepId parent, LoopId loop, int64_t iteration);
  StepId step_at(const Path& path);
  /// The step that the instance with this ordinal belongs to, if the truth reaches that far.
  std::optional<StepId> parent_of(plan::FrameId frame, uint64_t ordinal) const;
  void saw_value(plan::Rank to, const runtime::wire::Value& value);
  void saw_decision(const runtime::wire::Decision& decision);
  void release(StepId parent, LoopId loop, int64_t below);
  const plan::Frame& frame_of(plan::Rank rank, plan::FrameId frame) const;
  static int64_t most_at_once(const std::vector<Span>& spans);

  const plan::Plan& plan_;
  const Truth& truth_;
  Moment now_ = 0;
  std::vector<Step> steps_{1};
  absl::flat_hash_map<std::tuple<StepId, LoopId, int64_t>, StepId> step_ids_;
  std::map<std::pair<StepId, LoopId>, Site> sites_;
  std::vector<std::vector<StepId>> parents_;  ///< By loop and ordinal.
  absl::flat_hash_set<std::tuple<plan::Rank, StepId, plan::TaskId>> ran_;
};

}  // namespace loomsplit::sim
