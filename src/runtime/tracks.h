#pragma once

#include <cstdint>
#include <deque>

#include "runtime/frame_runner.h"

namespace loomsplit::runtime {

/// One frame on one worker. It numbers the frame's instances, and deals them out in turn to its tracks. A track runs
/// one instance after another within its own share of the window; most frames have a single track.
class Tracks {
 public:
  Tracks(Context& context, const LinkedFrame& linked);

  /// Says whether a step of the parent frame contains an instance: it doesn't if `parent` is null.
  void resolve_site(uint64_t parent_ordinal, Step* parent);

  FrameRunner& track_of(uint64_t instance) { return tracks_[instance % tracks_.size()]; }

  /// The frontier in the instance that this step of the parent frame holds, if that is under way.
  std::optional<plan::Moment> frontier_within(const Step& parent) const;

  /// Of an instance that is under way.
  const Instance& instance_at(const Path& path) const;
  Marking& marking() { return marking_; }
  LoopStats stats() const;
  uint64_t latest_task() const;

 private:
  struct Site {
    bool known = false;
    Step* parent = nullptr;
  };

  Marking marking_;
  std::deque<FrameRunner> tracks_;
  std::deque<Site> sites_;
  uint64_t first_site_ = 0;
  uint64_t instances_ = 0;
};

}  // namespace loomsplit::runtime
