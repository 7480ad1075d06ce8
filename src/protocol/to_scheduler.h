// What a worker says to the scheduler, in order. Its attempts outlive the channel: see replay_buffer.h.
#pragma once

#include <cereal/types/set.hpp>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "files/checksum.h"
#include "net/address.h"
#include "partition/target.h"
#include "plan/plan.h"
#include "protocol/build.h"
#include "protocol/common.h"
#include "runtime/profile.h"
#include "runtime/records.h"

namespace loomsplit::protocol {

/// The worker's part of an attempt that it has from an earlier scheduler, or an earlier channel.
struct AttemptClaim {
  AttemptId attempt;
  store::Digest plan_key{};
  Charter charter;
  uint64_t saved_entries = 0;  ///< From the last `LogSaved`.
  bool broken = false;         ///< It can't go on.

  void serialize(auto& archive) { archive(attempt, plan_key, charter, saved_entries, broken); }
};

struct Hello {
  WorkerId id;
  uint64_t incarnation = 0;  ///< Random for each process.
  std::string machine;
  int32_t pid = 0;
  net::Address address;  ///< Where peers reach it.
  uint64_t memory_bytes = 0;
  /// Workers of one machine share memory if this is the same for both, and not 0. Containers may differ in it.
  uint64_t local_domain = 1;
  uint32_t place = 0;  ///< Its index among the workers of its machine.
  /// Only the first worker of a machine measures it. The others give its cores.
  partition::MachineSpeed speed;
  std::string build = this_build();
  net::Address shelf;            ///< Where other workers write and read copies of checkpoints.
  std::string holder;            ///< The name in its certificate.
  store::Digest shelf_secret{};  ///< Random for each process. See passes.h.
  uint64_t supervisor = 0;       ///< Random for each start of its machine. It tells two machines of one name apart.
  net::Address file_desk;        ///< See file_errands.h.
  std::string rack;              ///< Machines that name the same one may fail together. It may be empty.
  std::vector<AttemptClaim> claims;
  bool waits_for_name = false;  ///< It has heard `NameTaken` since it last joined.

  /// The first two are the same in every build.
  void serialize(auto& archive) {
    archive(build, id, incarnation, machine, pid, address, memory_bytes, local_domain, place, speed, shelf, holder,
            shelf_secret, supervisor, file_desk, rack, claims, waits_for_name);
  }
};

/// Seconds since the attempt started on a worker, by its own clock, and how many of them it has spent computing.
struct Effort {
  double computing = 0;
  double elapsed = 0;

  void serialize(auto& archive) { archive(computing, elapsed); }
};

/// Seconds since the worker heard of the attempt. A stage that hasn't ended has come as far as `stored`, which is now.
struct Stages {
  double loaded = 0;
  double computed = 0;
  double stored = 0;

  void serialize(auto& archive) { archive(loaded, computed, stored); }
};

/// In each heartbeat, and by itself once a restarted attempt iterates.
struct AttemptPulse {
  AttemptId attempt;
  /// It is loading, storing, in a kernel that uses the processor, or moving bytes to or from a peer.
  /// An attempt in which no worker is working and no count moves is stuck.
  bool working = false;
  runtime::Stats stats;
  Effort effort;
  Duration age{};  ///< As in `Span`.
  Stages stages;
  Duration map_stall{};          ///< For how long it has been in a map that may not end, and has finished no row.
  Duration longest_map_stall{};  ///< Of those that are over.
  std::optional<runtime::Profile> profile;  ///< If there is a newer one.

  void serialize(auto& archive) {
    archive(attempt, working, stats, effort, age, stages, map_stall, longest_map_stall, profile);
  }
};

struct WorkerHeartbeat {
  std::vector<AttemptPulse> attempts;
  /// The compute thread has had work for `kSilenceTimeout`, yet neither took it nor ran a kernel.
  bool stuck = false;
  /// The typical round trip to workers on other machines or, before it has met any, to the scheduler.
  double round_trip_us = 0;
  double message_us = 0;  ///< What one more message to or from another machine adds. Zero until measured.
  /// These two foretell a fault, which may not come. The peers are named by their incarnations.
  bool falters = false;
  std::vector<uint64_t> quiet_peers;
  std::vector<uint64_t> lossy_peers;  ///< These three are as in `transport::LinkTroubles`.
  bool is_swamped = false;
  bool is_crowded = false;
  bool is_deaf = false;  ///< Nothing has come from the scheduler for `kSilenceTimeout`.
  float starved = 0;     ///< The share of its time for which the compute thread has lately waited for a core.
  /// From a machine's first worker, a byte for each place. Where that isn't 0, this stands for that worker's heartbeat.
  Bytes resting;

  void serialize(auto& archive) {
    archive(attempts, stuck, round_trip_us, message_us, falters, quiet_peers, lossy_peers, is_swamped, is_crowded,
            is_deaf, starved, resting);
  }
};

/// See `KillHead`.
struct HeadGone {
  int32_t pid = 0;

  void serialize(auto& archive) { archive(pid); }
};

struct NeedPlan {
  AttemptId attempt;

  void serialize(auto& archive) { archive(attempt); }
};

/// Sent by each participant of a loop, after the values that it logged in earlier iterations. If it has any pieces, a
/// `CopyHeld` came first.
struct CheckpointPart {
  AttemptId attempt;
  runtime::CheckpointName name;
  std::vector<runtime::SavedPiece> pieces;
  Duration pause{};      ///< For which it computed nothing, to copy them.
  Span span;             ///< Since it entered the instance: the work that the checkpoint skips.
  runtime::Tally inner;  ///< These two are as in `runtime::Reached`.
  bool is_spare = false;
  std::optional<runtime::Stats> stats;  ///< Since the attempt may end before the next pulse.

  void serialize(auto& archive) { archive(attempt, name, pieces, pause, span, inner, is_spare, stats); }
};

/// Sent when the worker gets a copy, and for each that it has when it joins.
struct CopyHeld {
  enum class State : uint8_t {
    taken,     ///< Just now, into memory that the attempt's plan includes.
    arriving,  ///< From a partner, so it can't be read yet.
    kept,
  };

  CopyId copy;
  uint64_t bytes = 0;
  State state = State::kept;
  uint32_t team = 1;  ///< The workers whose state it is.

  void serialize(auto& archive) { archive(copy, bytes, state, team); }
};

/// The answer to `SpreadCopy`.
struct CopySpread {
  enum class Outcome : uint8_t { done, failed, no_room };

  CopyId copy;
  store::Claim claim = store::kNoClaim;
  Outcome outcome = Outcome::failed;
  store::Blob blob;  ///< If it went to the store. Durable.
  Duration cost{};   ///< The time that the run lost to it, as far as this worker can tell.

  void serialize(auto& archive) {
    archive(copy, claim, outcome, blob, cost);
    blob.serialize_seals(archive);
  }
};

/// From a loop's leader, after `Adopt`: the other participants may repeat their parts of this one, which is over.
struct SettledBefore {
  AttemptId attempt;
  runtime::CheckpointName name;

  void serialize(auto& archive) { archive(attempt, name); }
};

/// Ends the answer to `Adopt`. Until then the scheduler doesn't know all the chunks that the worker has stored.
struct ReplayDone {
  AttemptId attempt;

  void serialize(auto& archive) { archive(attempt); }
};

/// Goes ahead of a message that names these chunks, if that has to wait behind logged values.
struct ChunksStored {
  AttemptId attempt;
  store::Blob chunks;

  void serialize(auto& archive) {
    archive(attempt, chunks);
    chunks.serialize_seals(archive);
  }
};

/// Of a larger value, a full log keeps no samples.
constexpr size_t kMaxSampledBytes = 4 << 10;

struct LoggedValue {
  NodeId node = 0;  ///< An `emit`.
  Path path;
  Bytes data;
  uint64_t offset = 0;     ///< Of `data` in the value. Its pieces come in order.
  bool left_out = false;   ///< It has no data, since it is larger than the whole log may be.
  bool is_stored = false;  ///< A piece of a saved value, whose data only names it. See `stored_piece`.
  uint32_t skipped = 0;    ///< Once the log is full: the values just before it that weren't sent.

  /// About what it takes in memory.
  size_t bytes() const { return sizeof *this + path.size() * sizeof(LoopIteration) + data.size(); }
  void serialize(auto& archive) { archive(node, path, data, offset, left_out, is_stored, skipped); }
};

struct Logged {
  AttemptId attempt;
  std::vector<LoggedValue> values;
  /// The worker has now told of all that it logs, or that fails on it, before this moment. It may repeat an old one.
  plan::Moment frontier;
  /// Once an operation has failed, since the run may end before the next pulse.
  std::optional<runtime::Stats> stats;

  void serialize(auto& archive) { archive(attempt, values, frontier, stats); }
};

/// The worker carries on, and sends its frontier once that is past the failure.
struct OperationFailed {
  AttemptId attempt;
  runtime::Fault fault;

  void serialize(auto& archive) { archive(attempt, fault); }
};

struct AttemptFinished {
  AttemptId attempt;
  std::vector<store::Blob> outputs;  ///< Durable. For each of `WorkerPlan::outputs`.
  runtime::Stats stats;
  store::Blob timeline;  ///< If asked for: Chrome trace events, each followed by a comma.
  Effort effort;
  Stages stages;
  std::map<uint32_t, files::BlockChecksums> checksums;  ///< Of what it wrote to files, by the output's number.
  runtime::Profile profile;

  void serialize(auto& archive) {
    archive(attempt, outputs, stats, timeline, effort, stages, checksums, profile);
    for (store::Blob& output : outputs) output.serialize_seals(archive);
    timeline.serialize_seals(archive);
  }
};

enum class FailureKind : uint8_t {
  peer_closed,            ///< See `peer`.
  peer_silent,            ///< See `peer`.
  checkpoint_unreadable,  ///< See `checkpoint`. The store has lost it, or no holder of a quick one gave it.
  store,                  ///< Inputs or a checkpoint couldn't be read, or outputs written.
  internal,
  not_adoptable,  ///< The answer to `Adopt`, if the worker can't repeat all that the scheduler has missed.
  store_full,
  out_of_memory,  ///< The system refused memory, or a thread.
  file,           ///< One of the user's own can't be used. See `files::Unusable`.
  storage,        ///< A user's folder, S3 or the site's store fails or is silent.
};

struct AttemptFailed {
  AttemptId attempt;
  FailureKind kind = FailureKind::internal;
  std::string message;
  plan::Rank peer = 0;
  runtime::CheckpointName checkpoint;
  bool is_lost = false;  ///< Every storage node has answered that it lacks a chunk.
  Storage storage;

  void serialize(auto& archive) { archive(attempt, kind, message, peer, checkpoint, is_lost, storage); }
};

/// The answer to `EndAttempt`, once the attempt computes no more and its memory is free.
struct AttemptGone {
  AttemptId attempt;

  void serialize(auto& archive) { archive(attempt); }
};

struct ProbeHeard {
  void serialize(auto& /*archive*/) {}
};

struct RoutesTimed {
  AttemptId trial;
  std::vector<double> seconds;  ///< Of one sum, for each route.

  void serialize(auto& archive) { archive(trial, seconds); }
};

struct RollCalled {
  uint32_t number = 0;
  std::set<uint32_t> unreached;  ///< Among `CallRoll::machines`.
  bool reaches_store = true;     ///< Enough of its nodes to write any chunk.

  void serialize(auto& archive) { archive(number, unreached, reaches_store); }
};

struct StorageTried {
  uint64_t run = 0;
  uint64_t number = 0;
  bool is_reached = false;

  void serialize(auto& archive) { archive(run, number, is_reached); }
};

/// From a worker that has been told to stop, until a `LeaveAnswer` lets it.
struct MayILeave {
  void serialize(auto& /*archive*/) {}
};

/// The same from the fourth voter's machine, on a channel that has had no `Hello`.
struct MayVoterLeave {
  uint64_t leaver = 0;  ///< Tells one stop from another.

  void serialize(auto& archive) { archive(leaver); }
};

using ToScheduler =
    std::variant<Hello, WorkerHeartbeat, NeedPlan, CheckpointPart, Logged, AttemptFinished, AttemptFailed,
                 OperationFailed, AttemptGone, ProbeHeard, CopyHeld, CopySpread, SettledBefore, ReplayDone, RoutesTimed,
                 AttemptPulse, RollCalled, MayILeave, ChunksStored, MayVoterLeave, StorageTried, HeadGone>;

/// Of the logged values in a message.
inline size_t logged_bytes(const ToScheduler& message) {
  size_t bytes = 0;
  if (const auto* logged = std::get_if<Logged>(&message)) {
    for (const LoggedValue& value : logged->values) bytes += value.bytes();
  }
  return bytes;
}

}  // namespace loomsplit::protocol
