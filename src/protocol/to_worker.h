// What the scheduler says to a worker, in order, over the channel that the worker opened.
#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "net/address.h"
#include "plan/plan.h"
#include "protocol/build.h"
#include "protocol/common.h"
#include "runtime/records.h"
#include "store/excerpt.h"

namespace loomsplit::protocol {

/// The elected scheduler's answer to `Hello`. Any other coordinator closes the channel instead.
struct Welcome {
  uint64_t epoch = 0;                ///< Grows with each election.
  std::string build = this_build();  ///< If the worker's differs, it hasn't joined.

  void serialize(auto& archive) { archive(epoch, build); }
};

struct SchedulerHeartbeat {
  void serialize(auto& /*archive*/) {}
};

struct Peer {
  plan::Rank rank = 0;
  WorkerId id;
  uint64_t incarnation = 0;
  std::string machine;
  net::Address address;
  uint32_t place = 0;

  void serialize(auto& archive) { archive(rank, id, incarnation, machine, address, place); }
};

struct ResumePoint {
  runtime::CheckpointName name;
  std::vector<SavedPieces> parts;  ///< At least the pieces that overlap what this worker carries.

  void serialize(auto& archive) { archive(name, parts); }
};

/// The worker starts at once. Peers' packets may reach it before this does.
struct StartAttempt {
  AttemptId attempt;
  store::Digest plan_key{};                   ///< Names the worker's plan, for its cache.
  Bytes plan;                                 ///< Left out if the worker probably has it; it answers `NeedPlan` if not.
  std::optional<store::Excerpt> stored_plan;  ///< In place of `plan`, if the run's plans are large.
  std::vector<Peer> peers;                    ///< For each of `WorkerPlan::peers`.
  std::map<uint32_t, store::Excerpt> inputs;  ///< By `ArrayRange::array`. Each covers what this worker reads.
  std::vector<ResumePoint> resumes;
  std::optional<Duration> checkpoint_every;
  bool timeline = false;
  uint32_t seat = 0;  ///< Among the attempt's `seats` workers on this worker's machine.
  uint32_t seats = 1;
  bool logs = false;  ///< Some worker logs values, so each keeps sending its frontier.

  void serialize(auto& archive) {
    archive(attempt, plan_key, plan, stored_plan, peers, inputs, resumes, checkpoint_every, timeline, seat, seats,
            logs);
  }
};

/// The attempt is over, whatever its outcome. The worker forgets it.
struct EndAttempt {
  AttemptId attempt;

  void serialize(auto& archive) { archive(attempt); }
};

/// To a loop's leader, once every participant has sent its `CheckpointPart` and the checkpoint is recorded or given up.
struct CheckpointSettled {
  AttemptId attempt;
  LoopId loop = 0;

  void serialize(auto& archive) { archive(attempt, loop); }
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

using ToWorker =
    std::variant<Welcome, SchedulerHeartbeat, StartAttempt, EndAttempt, CheckpointSettled, FailureFound, LinkProbe>;

}  // namespace loomsplit::protocol
