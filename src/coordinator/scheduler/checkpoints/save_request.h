// The one answer to "is it saved?", and how long each who asks will wait for it.
#pragma once

#include <variant>

#include "coordinator/scheduler/checkpoints/exposure.h"

namespace loomsplit::coordinator {

/// A checkpoint may do without a second copy for so long, since a restart loads first and a newer one may come.
constexpr Duration kWeakenedFor = std::chrono::seconds(3);
/// Nobody waits longer for a quick checkpoint, even if the store is taking it.
constexpr Duration kLongestWaitForStore = std::chrono::minutes(10);
/// Half of the time for which a stopping machine stays.
constexpr Duration kLongestWaitForPartners = std::chrono::minutes(1);
/// Whoever wants a checkpoint taken waits for so long, and so many iterations more.
constexpr Duration kPatienceForAFreshOne = std::chrono::seconds(10);
constexpr int kIterationsToAFreshOne = 3;

constexpr Duration time_for_a_fresh_one(Duration iteration) {
  return kPatienceForAFreshOne + kIterationsToAFreshOne * iteration;
}

enum class Asker : uint8_t {
  start,  ///< A run needs the copy's memory.
  room,   ///< The holder has too little, or has been drained.
  restart,
  stopping_worker,
  stopping_service,  ///< A coordinator, storage node or voter.
  move,
  forced_move,
  move_by_store,  ///< Or a run that is set aside.
  status,
  durable_status,
};

/// What must be true of the work.
enum class Safety : uint8_t {
  spread,            ///< Partners have had it, though only this scheduler may know.
  recorded,          ///< Any scheduler would find it.
  outlasts_a_loss,   ///< That too, and it is held twice or stored.
  outlasts_leavers,  ///< It is held twice by workers that stay, or else stored.
  stored,
};

struct SaveTerms {
  Safety safety;
  /// Tries to store it go on until one fails after so long.
  Duration patience{};
  /// With other runs, so that some are stored even if there is no time for all.
  bool takes_turns = false;
};

constexpr SaveTerms terms_of(Asker asker) {
  using enum Safety;
  switch (asker) {
    case Asker::start:
      return {stored, std::chrono::seconds(30)};
    case Asker::stopping_worker:
      return {outlasts_leavers, protocol::kLeaversPatience, /*takes_turns=*/true};
    case Asker::stopping_service:
      return {stored, protocol::kLeaversPatience, /*takes_turns=*/true};
    case Asker::move:
      return {recorded};
    case Asker::forced_move:
      return {spread};
    case Asker::status:
      return {outlasts_a_loss};
    case Asker::room:
    case Asker::restart:
    case Asker::move_by_store:
    case Asker::durable_status:
      break;
  }
  return {stored};
}

struct SaveRequest {
  /// All that a paused attempt has done, which takes the latest checkpoint of each loop.
  struct Pause {};
  /// What the attempt had done by that age, for which checkpoints may have yet to be taken.
  struct Until {
    Duration age{};
    UnderWay under_way;
    Instant deadline;
  };

  Asker asker;
  Instant since;
  /// A later checkpoint will do for the one that is named.
  std::variant<runtime::CheckpointName, Pause, Until> work;
};

/// How the least safe piece of a quick checkpoint is held. A drained worker is no second holder.
enum class Holding : uint8_t { lost, once, twice_but_stopping, twice };

/// Where a run's checkpoints are at one moment.
struct Whereabouts {
  struct Quick {
    const QuickCheckpoint& checkpoint;
    Holding holding = Holding::lost;
    bool is_settled = false;  ///< It is neither a spare one, nor on its way to its first level.
    bool is_in_transfer = false;
    bool is_on_record = false;
  };
  /// Of the tries to give quick checkpoints to the store.
  struct Rounds {
    bool is_under_way = false;
    bool is_anothers_turn = false;
    Instant refused_at;
  };

  Instant now;
  const RunDetail& detail;
  std::vector<Quick> quick;
  std::vector<runtime::CheckpointName> being_written;
  std::vector<runtime::CheckpointName> being_recorded;  ///< Of the durable ones, as are the next.
  std::vector<runtime::CheckpointName> unrecorded;
  std::optional<runtime::CheckpointName> paused_at;
  Rounds rounds;
  bool cannot_record = false;
  bool may_hear_of_holders = false;
  /// Where other workers are a quicker way to safety than the store: for how long to await a fresh checkpoint there.
  std::optional<Duration> time_to_replace;

  /// It, or a later one, until that is on record.
  bool is_being_stored(const runtime::CheckpointName& name) const;
};

enum class Saved : uint8_t { yes, not_yet, given_up };

struct Verdict {
  enum class Step : uint8_t { none, store, take_fresh_one };

  Saved saved;
  Step step = Step::none;  ///< What would bring it nearer.
};

Verdict judge(const SaveRequest& request, const Whereabouts& whereabouts);

/// So long after a try has failed, the store is tried again for that asker.
Duration time_between_rounds(Asker asker);

}  // namespace loomsplit::coordinator
