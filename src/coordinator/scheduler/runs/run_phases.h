// What a run has in each phase of its life, and in no other.
//
//     Waiting ─▶ Compiling ─▶ Numbering ─▶ Executing ─▶ Storing ─▶ Ended
//        ▲                        Adopting ─┘  │ ▲                   ▲
//        └───────────────────────────────── Stopping ────────────────┘
//
// A setback leads from any phase with workers back to `Waiting`, and a run can end in any.
#pragma once

#include <variant>

#include "coordinator/scheduler/runs/adoption.h"
#include "coordinator/scheduler/runs/stint.h"

namespace loomsplit::coordinator {

namespace phase {

/// The phases in which the run fetches what it needs, one thing at a time.
struct Preparing {
  enum class Awaited : uint8_t { nothing, document, forecast, plan, store_check, store, storage, roll_call };

  Awaited awaited = Awaited::nothing;
  std::optional<Instant> not_before;
  std::string reason;

  bool is_ready() const { return awaited == Awaited::nothing && !not_before; }
};

struct Waiting : Preparing {};

/// For the workers of an attempt that has lost its scheduler.
struct Adopting : Preparing {
  std::unique_ptr<Adoption> adoption;
  bool has_sought_plan = false;  ///< In the store.
};

/// It has workers, and waits for their plan. Then it may wait while the checkpoints that it pushes out are stored.
struct Compiling {
  Slots::Booking booking;
  bool is_makeshift = false;
  PlanPtr plan;
  Instant planned_at;
};

/// The phases that have an attempt.
struct Attempting {
  Slots::Booking booking;
  std::unique_ptr<Attempt> attempt;
};

/// No worker hears of the attempt until its number is durable.
struct Numbering : Attempting {};

/// The phases in which workers compute.
struct Working : Attempting {
  std::unique_ptr<Stint> stint;
  Instant stays_until;                            ///< After a move that was called off, or had nowhere to go.
  std::optional<protocol::LogSaved> log_receipt;  ///< For the workers, once the log that it speaks of is saved.
  std::optional<Instant> hinders_collection_since;
  std::optional<Instant> drained_since;
  std::optional<Instant> awaits_plan_since;  ///< The one that it would leave a drained worker for.
  Instant next_look;                         ///< For a place to do so.
  bool has_notice = false;                   ///< A worker is stopping, so any checkpoint is better than staying.
  bool has_missed_notice = false;            ///< None came, or none could be saved.
};

struct Executing : Working {};

struct Stop {
  /// A move or setting aside is called off at its deadline. The others then go ahead.
  enum class Purpose : uint8_t { move, set_aside, time_limit, ended };

  Purpose purpose = Purpose::move;
  std::string reason;
  Instant began;
  Instant deadline;
  std::optional<Instant> paused_at;  ///< It has its checkpoint, and keeps its workers until that is safe.
  std::optional<LoopId> awaited;     ///< The last checkpoint wouldn't do, as this loop had none.

  bool is_voluntary() const { return purpose <= Purpose::set_aside; }
};

/// It computes on until a checkpoint leaves nothing unsaved. A cancelled run is on record as ended meanwhile, or as
/// queued if it has been resumed. Its attempt can still be adopted, for the sake of that checkpoint.
struct Stopping : Working {
  Stop stop;
};

/// Its outcome is on its way to the store.
struct Storing {
  Instant since;
  /// Workers that keep their finished parts until the result is durable.
  std::vector<std::pair<ChannelId, protocol::AttemptId>> finishers;
  bool is_publishing = false;
  std::string publishing_trouble;
  std::optional<Instant> first_cancel;
};

struct Ended {
  Instant next_fetch;  ///< Of its detail, which it needs only if workers turn out to hold its checkpoints.
};

}  // namespace phase

using Phase = std::variant<phase::Waiting, phase::Adopting, phase::Compiling, phase::Numbering, phase::Executing,
                           phase::Stopping, phase::Storing, phase::Ended>;

}  // namespace loomsplit::coordinator
