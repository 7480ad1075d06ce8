// What the scheduler says to a worker, in order, over the channel that the worker opened.
#pragma once

#include <cereal/types/set.hpp>
#include <map>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "files/manifest.h"
#include "net/address.h"
#include "partition/route_choices.h"
#include "plan/plan.h"
#include "protocol/build.h"
#include "protocol/common.h"
#include "runtime/records.h"
#include "store/digest.h"
#include "store/excerpt.h"

namespace loomsplit::protocol {

/// The elected scheduler's answer to `Hello`. Any other coordinator closes the channel instead.
struct Welcome {
  uint64_t epoch = 0;                ///< Grows with each election.
  std::string build = this_build();  ///< If the worker's differs, it hasn't joined.
  /// Of those that it claimed: each will get `Adopt` or `EndAttempt`. The worker ends all its others at once.
  std::vector<AttemptId> kept;

  void serialize(auto& archive) { archive(epoch, build, kept); }
};

struct SchedulerHeartbeat {
  /// It hasn't heard this worker lately. The worker then calls the other coordinators, so that they can tell it whether
  /// the fault is its own.
  bool misses_worker = false;
  /// A coordinator or storage node has lately been let go, so the scheduler may end with no fault.
  bool others_stop = false;
  /// The cluster is so large that each machine's first worker should speak for those with nothing to say.
  bool hears_machines = false;
  bool is_flooded = false;  ///< See `kSilenceInAFlood`.

  void serialize(auto& archive) { archive(misses_worker, others_stop, hears_machines, is_flooded); }
};

struct Peer {
  plan::Rank rank = 0;
  WorkerId id;
  uint64_t incarnation = 0;
  std::string machine;
  net::Address address;
  uint32_t place = 0;
  uint8_t berth = 0;

  void serialize(auto& archive) { archive(rank, id, incarnation, machine, address, place, berth); }
};

/// Lets a worker read or write one copy on another's shelf. See passes.h.
struct ShelfPass {
  net::Address address;
  std::string holder;  ///< The name in the certificate of the machine that must answer there.
  store::Digest seal{};

  void serialize(auto& archive) { archive(address, holder, seal); }
};

/// Pieces that are read from workers' memory.
struct HeldPieces {
  CopyId copy;
  uint64_t bytes = 0;
  std::vector<ShelfPass> shelves;  ///< The likeliest to answer first.
  std::vector<runtime::SavedPiece> pieces;

  void serialize(auto& archive) { archive(copy, bytes, shelves, pieces); }
};

/// One of the two lists has at least the pieces that overlap what this worker carries.
struct ResumePoint {
  runtime::CheckpointName name;
  std::vector<SavedPieces> parts;
  std::vector<HeldPieces> held;

  void serialize(auto& archive) { archive(name, parts, held); }
};

/// Names a plan as a team of that size links it.
inline store::Digest key_of_linked(const store::Digest& plan_key, uint32_t team) {
  return store::digest_of(Bytes(plan_key.begin(), plan_key.end()) + std::to_string(team));
}

/// The worker starts at once. Peers' packets may reach it before this does.
struct TimelineNames {
  std::vector<std::string> loops;
  std::vector<std::string> strings;  ///< See `Graph::strings`.

  void serialize(auto& archive) { archive(loops, strings); }
};

struct StartAttempt {
  AttemptId attempt;
  store::Digest plan_key{};                   ///< Names the worker's plan, for its cache.
  Bytes plan;                                 ///< Left out if the worker probably has it; it answers `NeedPlan` if not.
  std::optional<store::Excerpt> stored_plan;  ///< In place of `plan`, if the run's plans are large.
  std::vector<Peer> peers;                    ///< For each of `WorkerPlan::peers`.
  std::map<uint32_t, store::Excerpt> inputs;  ///< By `ArrayRange::array`. Each covers what this worker reads.
  std::vector<ResumePoint> resumes;
  std::optional<Duration> checkpoint_every;
  std::optional<TimelineNames> timeline;
  uint32_t local_rank = 0;  ///< Among the attempt's `local_count` workers on this worker's machine, with lenders.
  uint32_t local_count = 1;
  bool logs = false;                     ///< Each worker keeps sending its frontier, for the log or for states.
  std::map<LoopId, Duration> intervals;  ///< For loops that this worker leads, in place of `checkpoint_every`.
  std::set<NodeId> saves;                ///< This worker's `emit`s whose values go to the store.
  Charter charter;
  uint64_t max_logged_bytes = UINT64_MAX;  ///< These two are the plan's `Target`'s.
  uint64_t log_backlog_bytes = partition::Target().log_backlog_bytes();
  std::map<LoopId, runtime::ExtraMarks> extra_marks;  ///< For loops that this worker leads.
  files::WorkerFiles files;                           ///< These inputs are not among the others.
  uint32_t team = 1;                                  ///< After a loss, it may be smaller than the plan's.

  void for_each_blob(const auto& visit) {
    if (stored_plan) visit(stored_plan->blob);
    for (auto& [array, excerpt] : inputs) visit(excerpt.blob);
    for (ResumePoint& point : resumes) {
      for (SavedPieces& part : point.parts) visit(part.blob);
    }
  }

  void serialize(auto& archive) {
    archive(attempt, plan_key, plan, stored_plan, peers, inputs, resumes, checkpoint_every, timeline, local_rank,
            local_count, logs, intervals, charter, saves, max_logged_bytes, log_backlog_bytes, extra_marks, files,
            team);
    for_each_blob([&](store::Blob& blob) { blob.serialize_seals(archive); });
  }
};

/// To each worker of a team but its head, who runs the rank on all their cores and memory. The lender hears only
/// `EndAttempt` after this, and says nothing of the attempt but to claim its seat from a later scheduler.
struct Lend {
  AttemptId attempt;
  store::Digest plan_key{};
  Charter charter;

  void serialize(auto& archive) { archive(attempt, plan_key, charter); }
};

/// The worker's caches leave so much free, for the copies of teams' checkpoints that its neighbours hold.
struct LeaveRoom {
  uint64_t bytes = 0;

  void serialize(auto& archive) { archive(bytes); }
};

/// That process has gone silent, and keeps memory that this worker lent it. `HeadGone` answers, if it has ended.
struct KillHead {
  int32_t pid = 0;
  bool only_if_paused = true;  ///< One that runs may be about to join again, as a cut heals.

  void serialize(auto& archive) { archive(pid, only_if_paused); }
};

/// The attempt is now this scheduler's. The worker repeats all that may not have been saved, and then reports as usual.
struct Adopt {
  AttemptId attempt;
  /// Of each one's loop, the scheduler needs no logged value from before it, in that instance or an earlier one.
  std::vector<runtime::CheckpointName> kept;

  void serialize(auto& archive) { archive(attempt, kept); }
};

/// The answer to each `Logged` that has values: the worker may send so many more of their `logged_bytes`.
struct LogHeard {
  AttemptId attempt;
  uint64_t bytes = 0;

  void serialize(auto& archive) { archive(attempt, bytes); }
};

/// The worker needn't keep the logged values up to these marks, or any if the log is truncated.
struct LogSaved {
  AttemptId attempt;
  LogMarks marks;
  uint64_t entries = 0;  ///< How many logged and saved values are durable, at least.
  bool truncated = false;

  void serialize(auto& archive) { archive(attempt, marks, entries, truncated); }
};

/// The attempt is over, whatever its outcome. The worker forgets it.
struct EndAttempt {
  AttemptId attempt;
  bool restarts = false;  ///< The run's next attempt is about to begin, and may give the worker the same part.

  void serialize(auto& archive) { archive(attempt, restarts); }
};

/// To a loop's leader, once every participant has sent its `CheckpointPart` and the checkpoint is recorded or given up.
struct CheckpointSettled {
  AttemptId attempt;
  LoopId loop = 0;
  std::optional<Duration> interval;  ///< From that checkpoint to the next, unless it was a spare one.

  void serialize(auto& archive) { archive(attempt, loop, interval); }
};

/// To leaders: each loop takes a checkpoint as soon as it can.
struct CheckpointsWanted {
  AttemptId attempt;

  void serialize(auto& archive) { archive(attempt); }
};

/// To a loop's leader: its next checkpoint has become cheaper than when the interval was set.
struct CheckpointsSpaced {
  AttemptId attempt;
  LoopId loop = 0;
  Duration interval{};

  void serialize(auto& archive) { archive(attempt, loop, interval); }
};

/// A paused attempt keeps its state and computes nothing. Losing the scheduler also ends a pause.
struct PauseAttempt {
  AttemptId attempt;
  bool is_paused = true;

  void serialize(auto& archive) { archive(attempt, is_paused); }
};

/// Has the worker write a copy that it holds to a partner's shelf or, if there is none, to the store.
struct SpreadCopy {
  CopyId copy;
  store::Claim claim = store::kNoClaim;  ///< It also tells the answer from those to earlier orders.
  std::optional<ShelfPass> partner;
  Duration burst{};  ///< For which one write to the partner may hold up the run's own packets.

  void serialize(auto& archive) { archive(copy, claim, partner, burst); }
};

struct DropCopy {
  CopyId copy;

  void serialize(auto& archive) { archive(copy); }
};

/// An operation failed at this moment. The worker sends its frontier once that is past it.
struct FailureFound {
  AttemptId attempt;
  plan::Moment moment;

  void serialize(auto& archive) { archive(attempt, moment); }
};

/// The worker answers at once, which shows how long so many bytes take.
struct LinkProbe {
  Bytes padding;

  void serialize(auto& archive) { archive(padding); }
};

/// So long after `TimeRoutes`, all concerned give up on it.
constexpr Duration kLongestRouteTrial = std::chrono::seconds(30);

/// Goes to one worker on each of many machines. They time each route together, and rank 0 answers with `RoutesTimed`.
/// One without routes calls that off.
struct TimeRoutes {
  AttemptId trial;  ///< Of no run.
  plan::Rank rank = 0;
  std::vector<Peer> peers;
  std::vector<partition::RouteSteps> routes;

  void serialize(auto& archive) { archive(trial, rank, peers, routes); }
};

/// Goes to one worker on each machine, which dials the others and the storage nodes, and answers with `RollCalled`.
struct CallRoll {
  uint32_t number = 0;
  std::vector<net::Address> machines;

  void serialize(auto& archive) { archive(number, machines); }
};

/// Goes to one worker on each machine while a run waits for a user's storage. It answers with `StorageTried`.
struct TryStorage {
  uint64_t run = 0;
  uint64_t number = 0;
  files::Access access;
  Storage storage;

  void serialize(auto& archive) { archive(run, number, access, storage); }
};

struct LeaveAnswer {
  bool is_needed = false;  ///< Checkpoints that it holds are on their way to the store.

  void serialize(auto& archive) { archive(is_needed); }
};

/// In place of a `Welcome`, while another machine of the worker's name serves.
struct NameTaken {
  void serialize(auto&) {}
};

using ToWorker =
    std::variant<Welcome, SchedulerHeartbeat, StartAttempt, EndAttempt, CheckpointSettled, FailureFound, LinkProbe,
                 CheckpointsWanted, SpreadCopy, DropCopy, Adopt, LogSaved, LogHeard, TimeRoutes, CallRoll, LeaveAnswer,
                 NameTaken, CheckpointsSpaced, PauseAttempt, Lend, LeaveRoom, TryStorage, KillHead>;

}  // namespace loomsplit::protocol
