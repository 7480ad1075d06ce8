#pragma once

#include <vector>

#include "partition/common/frame_index.h"
#include "partition/common/hardware.h"
#include "partition/predict/timetable.h"

namespace loomsplit::partition {

/// The nanoseconds for which a core or a port is occupied, by cause.
struct Load {
  double arithmetic = 0;
  double memory = 0;
  double messages = 0;
  double inner_loops = 0;
  double inner_waits = 0;  ///< An inner loop holds the core, idle. This is no part of the total.
  double work = 0;         ///< What `computing` would be with no team.
  double unshared = 0;     ///< What of `computing` a finer division might save.
  double in_tiles = 0;     ///< What of `computing` goes to whichever member is free.
  double plain = 0;        ///< `computing`, on a typical core with no cache.
  double in_arms = 0;      ///< What of that lies in a user's branches.

  double computing() const { return arithmetic + memory; }
  double total() const { return computing() + messages + inner_loops; }
};

/// In nanoseconds. The root frame makes one trip.
struct FrameTime {
  double trips = 1;
  double first = 0;             ///< Until the first iteration has ended everywhere.
  double period = 0;            ///< From one iteration to the next, once they are in their stride.
  std::vector<Load> loads;      ///< Of one iteration, by the resources of `Hardware`.
  double instances = 1;         ///< For each iteration of the parent frame.
  double meetings = 0;          ///< Of the team that has most in an iteration.
  double working_bytes = 0;     ///< That all workers go through again and again.
  std::vector<uint32_t> hands;  ///< By rank: the most members that share a statement.

  double instance() const { return first + (trips - 1) * period; }
};

/// Inner ones first.
std::vector<plan::FrameId> list_frames(const Graph& graph);

/// Plays each frame's tasks, packets and perhaps control. The times are by frame.
std::vector<FrameTime> time_frames(const plan::Plan& plan, const FrameIndex& index, const Hardware& hardware,
                                   bool with_control = true);

}  // namespace loomsplit::partition
