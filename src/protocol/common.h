// Names and timeouts that the scheduler and the workers share.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "partition/target.h"
#include "plan/plan.h"
#include "runtime/records.h"
#include "runtime/restore.h"
#include "store/blob.h"
#include "store/grace.h"

namespace loomsplit::protocol {

/// Between a worker and the scheduler, both ways, and along the edges of every running plan.
constexpr std::chrono::milliseconds kHeartbeatPeriod{500};
/// Silence for this long is a failure. Time for which the listener itself was paused doesn't count.
constexpr std::chrono::milliseconds kSilenceTimeout{3000};
/// In its place, between a worker and a scheduler whose link many writers have filled.
constexpr std::chrono::seconds kSilenceInAFlood{30};
/// A worker for which another speaks leaves out at most so many heartbeats in a row, so that its channel is tested.
constexpr int64_t kMostRests = 20;
/// A machine that can't be dialled within this time counts as out of reach.
constexpr std::chrono::milliseconds kRollCallTime{1000};
/// A worker that has had no scheduler for this long drops its attempts.
constexpr std::chrono::seconds kOrphanTimeout{30};
/// A process that has been told to stop waits this long for a scheduler that is silent or lost.
constexpr std::chrono::seconds kLeaversPatience{20};
/// By a worker that has room for them, for later runs.
constexpr std::chrono::minutes kInputsKeptFor{10};

/// A larger logged value travels in pieces, so that heartbeats and other attempts' messages pass between them.
constexpr size_t kLogPieceBytes = 256 << 10;

/// Stable across restarts of the process, such as "node-a/3".
using WorkerId = std::string;

/// Never used twice: the number is agreed in etcd before any worker hears of it.
struct AttemptId {
  uint64_t run = 0;
  uint32_t number = 0;
  /// A worker that runs several of its ranks has a part for each, and this counts them in rank order.
  uint8_t berth = 0;

  AttemptId whole() const { return {run, number}; }
  auto operator<=>(const AttemptId&) const = default;
  void serialize(auto& archive) { archive(run, number, berth); }
};

/// The attempt that a message is about, if any.
template <class... Messages>
std::optional<AttemptId> attempt_of(const std::variant<Messages...>& message) {
  return std::visit(
      [](const auto& content) -> std::optional<AttemptId> {
        if constexpr (requires { content.attempt; }) return content.attempt;
        return std::nullopt;
      },
      message);
}

/// All that it takes to tell of a loop's progress, beside its leader's counts.
struct LedLoop {
  std::string name;
  uint32_t window = 0;
  runtime::LoopTally skipped;

  void serialize(auto& archive) { archive(name, window, skipped); }
};

/// What a worker keeps of an attempt's start, for a later scheduler that adopts it.
struct Charter {
  plan::Rank rank = 0;
  uint64_t memory_bytes = 0;                     ///< This worker's share of its team's.
  uint32_t seat = 0;                             ///< Its place among all the attempt's workers.
  uint32_t heads_seat = 0;                       ///< That of the worker who runs the rank.
  std::optional<partition::Target> target;       ///< What the plan was compiled for. Only rank 0 has these three.
  std::vector<runtime::CheckpointName> resumed;  ///< The checkpoints that the attempt began from.
  std::vector<runtime::Tally> resumed_inner;     ///< For each of those: the loops within what it skips.
  std::vector<LedLoop> loops;                    ///< Those that the rank leads.

  void serialize(auto& archive) {
    archive(rank, memory_bytes, seat, heads_seat, target, resumed, resumed_inner, loops);
  }
};

/// For each `emit`, the path of its last value among some.
using LogMarks = std::map<NodeId, Path>;

/// The pieces of one checkpoint that one worker saved, end to end.
struct SavedPieces {
  store::Blob blob;
  std::vector<runtime::SavedPiece> pieces;

  void serialize(auto& archive) { archive(blob, pieces); }
};

/// Names the pieces of one checkpoint that one worker took, end to end. They stay in its memory, and perhaps in a
/// partner's, until the scheduler has them dropped. So they outlive their attempt.
struct CopyId {
  AttemptId attempt;
  runtime::CheckpointName name;
  plan::Rank rank = 0;

  auto operator<=>(const CopyId&) const = default;
  void serialize(auto& archive) { archive(attempt, name, rank); }
};

/// What an attempt couldn't use, for an outage that may pass.
struct Storage {
  std::string name;  ///< For people, such as "the folder /data/ada".
  std::string path;  ///< Of a user's file there, unless it is for a chunk.
  std::optional<store::ChunkRef> chunk;

  void serialize(auto& archive) { archive(name, path, chunk); }
};

/// A stretch of an attempt, counted from when the worker heard of that.
struct Span {
  Duration from{};
  Duration to{};

  void serialize(auto& archive) { archive(from, to); }
};

}  // namespace loomsplit::protocol
