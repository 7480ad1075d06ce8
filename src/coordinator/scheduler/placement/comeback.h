#pragma once

#include "coordinator/scheduler/placement/context.h"
#include "coordinator/scheduler/placement/lineup.h"

namespace loomsplit::coordinator {

/// A restart waits no longer to learn what else has failed on a machine.
constexpr Duration kLongestDoubt = protocol::kHeartbeatPeriod + kTick;

/// Remembers who ran a run's plans, so that it can come back with one of those: the last, or the full one that losses
/// have made it leave. And who is to run the plan that it moves for.
class Comeback {
 public:
  Comeback(PlacementContext& context, RunId run) : context_(context), run_(run) {}
  Comeback(const Comeback&) = delete;
  ~Comeback() { release(); }

  /// An attempt begins.
  void note(const PlanPtr& plan, const std::vector<Team>& teams, bool is_makeshift);
  void forget_last() { last_.reset(); }
  void forget_full() { full_.reset(); }
  void forget() {
    last_ = full_ = std::nullopt;
    release();
  }

  /// Before a move stops its attempt. It lasts until the next attempt, or until the move is called off.
  void reserve(const Lineup& lineup);
  void release();
  PlanPtr reserved_plan() const { return reserved_ ? reserved_->plan : nullptr; }
  /// Exactly as it was reserved, if all its workers are there and will have the room.
  std::optional<Lineup> reserved_lineup(const Placement& placement, size_t allowance) const;

  /// The full plan if it can have that with no strain, or else the last. It has no more workers than `allowance`.
  std::optional<Lineup> lineup(const Placement& placement, size_t allowance) const;
  /// Whether many more workers have come since its full plan began. A restart is then a chance to widen.
  bool is_outgrown() const { return full_ && 4 * usable() > 5 * usable_when_full_; }
  PlanPtr last_plan() const { return last_ ? last_->plan : nullptr; }
  bool is_full(const PlanPtr& plan) const { return full_ && full_->plan == plan; }
  /// Null unless the last attempt has had to do with less.
  const CompiledPlan* missed_plan() const { return full_ && is_short_ ? full_->plan.get() : nullptr; }

  // These two are about the last attempt's workers that were lost since then.

  /// Their neighbours that have yet to show that they didn't go with them.
  std::vector<const Worker*> doubted(Instant since) const;
  /// Whether their machines are up, and about to start them again. A worker is waited for only once.
  bool expects_return(Instant since);

  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  std::optional<Lineup> redeal(const std::optional<Seating>& seating, const Placement& placement,
                               size_t allowance) const;
  std::vector<const Worker*> last_crew() const;
  size_t usable() const { return context_.pool.roster(context_.now())->workers.size(); }

  PlacementContext& context_;
  const RunId run_;
  std::optional<Seating> last_, full_;  ///< Each from before any strain, if there was such a time.
  std::optional<Seating> reserved_;
  bool is_reserved_a_makeshift_ = false;
  std::vector<protocol::WorkerId> crew_;
  size_t usable_when_full_ = 0;
  bool is_short_ = false;
  std::map<protocol::WorkerId, Instant> awaited_;
};

}  // namespace loomsplit::coordinator
