#pragma once

#include <cmath>

#include "coordinator/scheduler/placement/planner.h"
#include "coordinator/scheduler/runs/attempt.h"
#include "coordinator/scheduler/runs/lag_watch.h"
#include "coordinator/scheduler/runs/stragglers.h"

namespace loomsplit::coordinator {

/// Measures an attempt while it executes under this scheduler, to tell whether it would do better elsewhere.
class Stint {
 public:
  /// `requester` is stopped when the stint ends.
  Stint(Context& context, Planner& planner, const Attempt& attempt, const Slots::Booking& booking, Requester requester)
      : context_(context),
        planner_(planner),
        attempt_(attempt),
        crew_(booking.workers()),
        teams_(booking.teams()),
        requester_(std::move(requester)) {}

  Duration age() const { return context_.now() - began_; }
  bool has_iterated() const { return iterations_ > 0; }
  /// What an iteration of any loop took lately, or has taken so far.
  Duration iteration() const { return std::max(iteration_, age() - counted_ - protocol::kHeartbeatPeriod); }

  /// Takes in what the workers have said, and notes a machine that holds them up. Returns whether to weigh a move.
  bool measure();
  /// Whether that was for more than its machines' lags.
  bool is_due() const { return is_due_; }
  void forget_lap() { timer_ = {}; }
  struct Destination {
    Lineup lineup;
    std::string reason;
  };
  /// After a lap: where the run should go, once that is compiled. It has no `cost` if it would have to begin again.
  std::optional<Destination> better_place(const Placement& placement, std::optional<Duration> cost);
  /// After a lap: the plan and the width that losses have cost it, if it should go back to them.
  std::optional<Lineup> way_back(const Placement& placement, Duration cost) const;
  bool is_strained() const { return strain_ > 1; }

  // These are in stint_lags.cpp.
  enum class Way : uint8_t { at_once, at_checkpoint };
  /// In seconds, beside starting again.
  struct Fares {
    double unsaved = 0;            ///< The work that leaving at once gives up.
    double reading = 0;            ///< The checkpoint that it would then resume from, if there is one.
    std::optional<double> moving;  ///< With a fresh one, if it may.
  };
  struct Recut {
    Destination to;
    Way way = Way::at_once;
  };
  bool knows_lags() const { return lags_.knows_all(); }
  /// Pieces that suit its machines' lags, once they are compiled, and if they repay the cheapest way there.
  std::optional<Recut> better_cuts(const Placement& placement, const Fares& fares);

 private:
  static constexpr std::string_view kForLags = "some machines are slow";

  struct Proposal {
    PlanPtr plan;
    std::vector<protocol::WorkerId> workers;
  };
  /// What the run could expect of a choice.
  struct Offer {
    const partition::Prediction& predicted;
    uint32_t width = 0;
    uint32_t machines = 0;
    size_t sharers = 0;
    double slowdown = 1;  ///< By its slowest machine.
    double lagging = 1;   ///< How many times more its machines' lags cost than the run's own do, if they cost more.
  };

  const RunRecord& record() const { return context_.registry.at(attempt_.id().run); }
  const partition::PlacementOption& chosen() const { return attempt_.plan().placement.chosen; }
  bool take_lap(Reading reading);
  double hindrance() const;
  void discount_strain(Lap& lap);
  bool is_on_grey_machine() const;
  double learn(const Lap& lap);
  Want want_to_move() const;
  void renew_outlook(const Placement& placement);
  std::optional<Offer> offer_of(const Choice& choice, const Placement& placement) const;
  std::string reason_to_move(const Offer& offer, std::optional<Duration> cost, uint32_t promising_laps);
  bool has_already(const Lineup& lineup) const;
  bool should_begin_again(const partition::Prediction& better) const;
  bool should_leave_makeshift(const partition::Prediction& better, Duration cost);
  double time_ratio(const Offer& offer) const;
  bool has_settled() const;

  bool watch_lags(const Reading& reading);
  double likely_seconds_left() const;
  double mean_iteration() const;
  uint32_t vain_recuts() const;
  std::optional<Way> way_to(double time, const partition::Prediction& predicted, const Fares& fares) const;
  void propose(const Compile& compile);
  std::optional<Lineup> take_proposal(const Placement& placement);
  std::optional<Lineup> lineup_for_lags(const Placement& placement, const Fares& fares);

  Context& context_;
  Planner& planner_;
  const Attempt& attempt_;
  const std::vector<Worker*> crew_;
  const std::vector<Team> teams_;
  const std::vector<Worker*> heads_ = heads_of(teams_);
  const double strain_ = strain_of(attempt_.plan(), teams_);
  const std::optional<double> unstrained_iteration_ = planner_.corrections.iteration_of(chosen());
  double slowed_by_strain_ = slowdown_by(strain_, attempt_.plan());  ///< As its best lap shows, once there is one.
  double best_strained_iteration_ = HUGE_VAL;
  const Requester requester_;
  const Instant began_ = context_.now();
  LapTimer timer_;
  StragglerWatch stragglers_{context_.pool, attempt_.plan(), heads_};
  uint64_t iterations_ = 0;      ///< Of every loop.
  Duration counted_{};           ///< The age when that last grew.
  Duration iteration_{};         ///< What each then took.
  uint32_t promising_laps_ = 0;  ///< In a row, after which another placement looked better.
  bool has_standby_ = false;     ///< A plan for the loss of a machine has been asked for.
  bool has_new_plan_ = false;    ///< One that it would move for has just been compiled.
  Duration sound_until_{};       ///< The age when none of its machines was last grey.
  Outlook outlook_;
  bool is_due_ = false;

  LagWatch lags_{context_.pool, attempt_.plan(), teams_};
  uint64_t main_iterations_ = 0;
  Duration lags_watched_until_{};
  double lost_to_lags_ = 0;          ///< In seconds, beyond what is tolerated.
  double least_lagging_ = HUGE_VAL;  ///< Of its laps: how many times longer they were for lags.
  std::optional<Proposal> proposal_;
  Instant next_proposal_;
};

}  // namespace loomsplit::coordinator
