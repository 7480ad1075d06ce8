// Where a run runs next. Starts, restarts, moves, drains and compiles ahead of a loss all ask here, and differ only in
// what they want. See journal/one-choice.md.
#pragma once

#include <variant>

#include "coordinator/scheduler/placement/lineup.h"
#include "coordinator/scheduler/plans/plan_cache.h"

namespace loomsplit::coordinator {

class Planner;

/// What a run would rather have again than the plan that is predicted to be best. Each includes those before it.
enum class Keeping : uint8_t {
  nothing,
  reserved,   ///< The lineup that it moves for.
  full_plan,  ///< The one that losses have made it leave or strain, once there are workers for all of it.
  last_plan,  ///< With spare workers in the place of lost or slow ones.
  strained,   ///< Without spares too, if another plan's loading would cost more than the strain.
};

/// What it takes if it can't have the best.
enum class Settling : uint8_t {
  never,
  half_as_wide,  ///< As its last attempt.
  anything,      ///< Any plan that fits. This needs no forecast.
};

struct Want {
  uint32_t most_workers = 0;
  uint32_t preferred_most = most_workers;  ///< It has more only if nothing narrower fits.
  SlotClass slot_class = SlotClass::restart;
  bool has_workers = false;  ///< They count as free of it. It can stay on them while a plan is compiled.
  Keeping keeping = Keeping::nothing;
  ForecastPtr forecast;
  bool is_hasty = false;    ///< A plan that has yet to be compiled needn't be tuned.
  bool is_hurried = false;  ///< It has waited for the compiler, and would rather have a compiled plan that is worse.
  Settling settling = Settling::never;
  bool heeds_lags = false;  ///< It can wait for a plan that is cut to them.
  /// If it waits for cores that others have claimed. Each candidate has its own share.
  std::optional<CoreNeed> cores;
};

/// That plan is needed first, or what it needs must be learnt.
struct Compile {
  partition::Target target;
  /// They are likely to have the room. Without any, the plan only shows whether its shape fits somewhere.
  std::vector<Worker*> workers;
  const partition::Prediction* expected = nullptr;  ///< In the `Want`'s forecast, if that has a placement like it.
  std::optional<double> to_beat;                    ///< If it is cut to lags: see `Planner::gains_by`.
};

struct Shortfall {
  enum class Of : uint8_t {
    forecast,
    allowance,  ///< Within `most_workers`.
    size,       ///< Too few workers would have the memory even if they were idle.
    room,
  };
  Of of = Of::forecast;
  Demand demand;
};

using Choice = std::variant<Lineup, Compile, Shortfall>;

/// The first of these that the run wants and that fits:
///
/// 1. what it is `keeping`, whose workers may have yet to free its last attempt's memory;
/// 2. the best of its forecast, if that is compiled, or one that is cut to its machines' lags;
/// 3. if it `is_hurried`, another compiled plan of half its width or more, or its own under strain;
/// 4. the best, to be compiled;
/// 5. what it is `settling` for.
///
/// It changes nothing, and so may be asked of any workers: those that a drain or a loss would leave, or absent ones.
Choice choose(const Want& want, const Planner& planner, const Placement& placement);

/// The workers that it takes, or would.
uint32_t width_of(const Choice& choice);
bool lacks(const Choice& choice, Shortfall::Of what);

}  // namespace loomsplit::coordinator
