// The one place where a loop's decisions are made: it keeps the window, and marks checkpoints.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/time.h"
#include "plan/checkpoint_limits.h"
#include "plan/plan.h"
#include "runtime/step.h"
#include "runtime/wire.h"

namespace loomsplit::runtime {

/// The loops of one frame that this worker leads, in one iteration of that frame.
struct Row {
  uint64_t instance = 0;  ///< Of those loops.
  Duration unsaved{};     ///< The work of those that have exited.
};

/// When a loop's leader marks checkpoints. The tracks of a frame share this.
struct Marking {
  std::optional<Duration> every;
  bool open = false;      ///< A checkpoint is marked, and not yet settled.
  bool wanted = false;    ///< The next is due, whatever the time.
  bool is_spare = false;  ///< Of the open one.
  ExtraMarks extra;
  Row* row = nullptr;  ///< If it has an allowance.
  /// Over all the loops that this worker leads.
  std::shared_ptr<uint32_t> open_in_all = std::make_shared<uint32_t>();

  bool may_open() const { return !open && *open_in_all < plan::kMostOpenCheckpoints; }
  void settle() { *open_in_all -= std::exchange(open, false) ? 1 : 0; }
};

class LinkedPlan;

/// With checkpoints on: the most iterations that the loop's leader releases ahead, however quick the last ones were.
uint32_t most_ahead(const LinkedPlan& plan, const plan::Frame& frame);

class Leader {
 public:
  Leader(const plan::Frame& frame, Marking& marking, uint32_t most_ahead = UINT32_MAX);

  void enter(Tag first, bool resumed, Instant now);

  /// For an instance that makes so many trips from the start, and isn't yet entered: the next decision, if the window
  /// allows one.
  const wire::Decision* foresee(uint64_t instance, int64_t trips, uint64_t progress);

  /// Whether a `go` would keep within the window, given how many iterations all participants have finished.
  bool may_release(uint64_t progress) const { return progress >= decision_.wanted; }

  /// Whether an `exit` waits for that too. A group's would otherwise be decided before its work, and its time unknown.
  bool exit_awaits_progress() const { return is_timed_group_; }

  /// Whether an `exit` should wait for the instance's last checkpoint to be settled, so that it can be marked too.
  bool holds_exit(Instant now);

  /// Decides the next round: `go` if the predicate holds, else `exit`.
  const wire::Decision& decide(bool predicate, uint64_t progress, Instant now);

  /// Whether the next decision would mark a checkpoint, whatever its predicate.
  bool is_mark_due(Instant now) const;
  /// So many more predicates have held, and their iterations are finished.
  void note_stay(int64_t iterations, uint64_t progress, Instant now);

  uint32_t max_in_flight() const { return max_in_flight_; }

 private:
  void begin(Tag first);
  const wire::Decision& settle(bool predicate, uint64_t progress);
  Duration unsaved_work(Instant now) const;
  bool exhausts_row(Duration unsaved) const;
  bool saves_exit(Duration unsaved) const;
  bool wants_spare(Duration unsaved, Instant now) const;
  void mark_if_due(bool exits, Instant now);
  void mark(bool is_spare, Instant now);
  void pace(uint64_t progress, Instant now);

  uint32_t window_;
  uint32_t least_limit_;
  uint32_t most_limit_;
  uint32_t reserve_;
  bool is_group_;
  uint32_t whole_every_;  ///< Only after so many iterations, and at the exit, is the state that of the program.
  Marking& marking_;
  wire::Decision decision_;
  std::optional<uint64_t> begun_;  ///< The instance that `decision_` is about.
  uint32_t limit_;                 ///< The window, or less while iterations are long.
  uint32_t max_in_flight_ = 0;

  struct Reading {
    Instant at;
    uint64_t progress = 0;
  };
  /// Speed is measured from the older one: over a moment, two reports that arrive together would look very fast.
  Reading older_, newer_;
  Duration iteration_time_{};

  std::optional<Instant> entered_at_;
  bool comes_round_soon_ = false;  ///< So the loop around it has iterations shorter than an interval.
  bool is_timed_group_ = false;
  Instant saved_at_;
  Instant marked_at_;  ///< This and the next count spare checkpoints too.
  bool has_marked_ = false;
  Instant decided_at_;
  int64_t saved_iteration_ = 0;
  bool has_saved_ = false;
  std::optional<Instant> exit_held_since_;
};

}  // namespace loomsplit::runtime
