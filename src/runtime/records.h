// What an executor tells the world about a run.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "graph/graph.h"
#include "plan/order.h"

namespace loomsplit::runtime {

/// Names the fact "the instance of `loop` at `path` had this state before `iteration`", true in every attempt.
struct CheckpointName {
  LoopId loop = 0;
  Path path;
  int64_t iteration = 0;

  /// Whether that place lies in an iteration that resuming from here skips.
  bool skips(const Path& place) const {
    const size_t depth = path.size();
    return place.size() > depth && std::equal(path.begin(), path.end(), place.begin()) && place[depth].loop == loop &&
           place[depth].iteration < iteration;
  }

  auto operator<=>(const CheckpointName&) const = default;
  void serialize(auto& archive) { archive(loop, path, iteration); }
};

/// When a loop's leader marks a checkpoint before its interval is over.
struct ExtraMarks {
  /// For a loop that another follows: an instance that has unsaved work of that much marks its exit.
  Duration exit_after = Duration::max();
  /// For one in a row that no group covers: so does any, once the row's unsaved work adds up to this.
  Duration row_allowance = Duration::max();
  /// If iterations are too long for a cancel to wait for one, spare checkpoints are marked, at least this far apart.
  Duration spare_after = Duration::max();

  void serialize(auto& archive) { archive(exit_after, row_allowance, spare_after); }
};

/// An operation that failed. Only the earliest counts: later ones may have read the zeros that stand for its result.
struct Fault {
  NodeId node = 0;  ///< In `Plan::graph`.
  Path path;
  std::string cause;
  plan::Moment moment;

  void serialize(auto& archive) { archive(node, path, cause, moment); }
};

/// One worker's view of one loop in one attempt.
struct LoopStats {
  LoopId loop = 0;
  uint64_t instances = 0;      ///< Those that it has left, with all their iterations finished.
  uint64_t iterations = 0;     ///< Those that it has finished, over all instances.
  uint64_t digest = 0;         ///< A hash of the instances' trip counts, in order.
  int64_t iteration = 0;       ///< How far the latest instance has come, counting iterations skipped by a resume.
  uint32_t max_in_flight = 0;  ///< Counted by the leader, and added up over the tracks; 0 elsewhere.

  void serialize(auto& archive) { archive(loop, instances, iterations, digest, iteration, max_in_flight); }
};

/// The finished instances of one loop, in some stretch of a run.
struct LoopTally {
  LoopId loop = 0;
  uint64_t instances = 0;
  uint64_t iterations = 0;
  int64_t trips = 0;  ///< Of the last.

  void serialize(auto& archive) { archive(loop, instances, iterations, trips); }
};
/// In the loops' order.
using Tally = std::vector<LoopTally>;

inline void add_to(Tally& tally, const LoopTally& later) {
  const auto place = std::ranges::lower_bound(tally, later.loop, {}, &LoopTally::loop);
  if (place == tally.end() || place->loop != later.loop) return void(tally.insert(place, later));
  *place = {later.loop, place->instances + later.instances, place->iterations + later.iterations, later.trips};
}

inline void add_to(Tally& tally, const Tally& later) {
  for (const LoopTally& one : later) add_to(tally, one);
}

struct Stats {
  std::vector<LoopStats> loops;
  uint64_t data_messages = 0;
  uint64_t control_messages = 0;  ///< Packets that carried no value.
  uint64_t received_messages = 0;
  uint64_t tasks = 0;
  uint64_t peak_memory_bytes = 0;
  /// For each of `loops`, what `tasks` was after its latest. One more than `tasks` if it has one that is under way, or
  /// that waits only for the processor.
  std::vector<uint64_t> latest_tasks;

  void serialize(auto& archive) {
    archive(loops, data_messages, control_messages, received_messages, tasks, peak_memory_bytes, latest_tasks);
  }
};

}  // namespace loomsplit::runtime
