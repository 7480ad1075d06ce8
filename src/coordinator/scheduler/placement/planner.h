#pragma once

#include "coordinator/scheduler/placement/choice.h"
#include "coordinator/scheduler/placement/comeback.h"

namespace loomsplit::coordinator {

/// An attempt gets at least this long before it is moved or set aside.
constexpr Duration kShortestStint = std::chrono::seconds(3);
constexpr double kRestartSeconds = 0.5;
/// A run whose trips are a guess is taken to last so long, and beyond that for twice its age.
constexpr double kLeastLikelySeconds = 25;

/// How many times longer it takes on workers that have so many other runs.
double crowding(const partition::Prediction& prediction, size_t sharers);

/// A run's candidates among the first `width` workers of a cluster.
struct Outlook {
  std::shared_ptr<const partition::Target> cluster;
  uint32_t width = 0;
  ForecastPtr forecast;  ///< Null while they are being compiled.
};

/// Keeps what one run's plans, tries and attempts teach the next. `choose` goes by it.
class Planner {
 public:
  using Workers = std::vector<Worker*>;

  Planner(PlacementContext& context, RunId run, const Submission& submission, const GraphSurvey& graph);

  /// The most workers that the run could use, and may have.
  uint32_t wanted() const { return std::min(most_workers_, *context_.limits_of(record().user).max_workers); }
  bool chose_its_width() const { return has_own_width_ && !tries_fewer_workers_; }
  /// The first so many of those workers, with the run's own wishes. A size of team that is set already stands.
  partition::Target target_among(const partition::Target& workers, size_t width) const;
  /// The workers that candidates are drawn from. Slow machines are left out if that gains, though a run that
  /// chose its width begins with it.
  uint32_t widest(const Placement& placement) const;

  /// For a run that waits for workers. If its forecast is out of date, this drops it, and gives the next one's target.
  std::optional<partition::Target> renew_forecast(const Placement& placement);
  void set_forecast(ForecastPtr forecast, bool was_awaited);
  /// The run moves by what it says.
  void set_outlook(const Outlook& outlook) { outlook_ = outlook; }
  const ForecastPtr& forecast() const { return outlook_.forecast; }

  /// No workers are large enough for its best offer. Returns whether it had a preference left to give up.
  bool lower_demands(const Demand& demand, const Placement& placement);
  /// Once it had none: whether workers that this scheduler has yet to meet might bring the memory.
  bool may_fit_with_strangers(const Demand& demand) const;
  /// It moves to the tuned plan once that is compiled.
  bool restarts_in_haste() const { return last_plan.is_slow_to_tune && !record().has_just_moved(); }

  // These are in planner_ahead.cpp.
  /// Compiles it and learns what it needs, unless it `is_trying`. It may call `then` before it returns.
  void try_out(const Compile& compile, const Requester& requester, std::function<void()> then);
  bool is_trying() const { return (trying_ && !trying_->stop_requested()) || context_.now() < next_try_; }
  /// For workers that the run may soon be left with. Null until it has been requested and compiled.
  ForecastPtr forecast_on(const Placement& placement, bool is_hasty) const;
  void request_forecast(const Placement& placement, bool is_hasty, const Requester& requester,
                        std::function<void()> then) const;
  /// While it executes: compiles what it would need to restart in `placement`, or after the loss of a machine.
  void foresee_restart(const Placement& placement, const std::stop_token& stop) const;
  void compile_standby(const CompiledPlan& own, const Workers& crew, const Requester& requester) const;

  /// What a plan for that many workers was found to need on each, or 0.
  uint64_t needed_bytes(uint32_t width) const { return known_needs_.contains(width) ? known_needs_.at(width) : 0; }
  /// Returns whether that is news.
  bool note_need(const CompiledPlan& plan) {
    return known_needs_.insert_or_assign(plan.width(), plan.most_memory_bytes()).second;
  }
  /// Whether a plan that needs so much on each worker would let them keep the run's quick checkpoints.
  bool leaves_room_for_copies(uint64_t planned_bytes) const;
  /// Whether a lineup that is cut to lags fits, and has a shorter iteration than that. Pieces can't be cut anywhere.
  bool gains_by(const Lineup& lineup, double to_beat, const Placement& placement) const;
  /// What to multiply that placement's predicted time by.
  double correction(const partition::Prediction& predicted, uint32_t workers, uint32_t machines) const;
  /// What that placement should take, by the graph's latest runs if there are any.
  std::optional<double> timed_seconds(const partition::Prediction& predicted, uint32_t workers,
                                      uint32_t machines) const;
  CoreClaim claim_for(const partition::Prediction& predicted, uint32_t workers, uint32_t machines) const;
  /// Whether it has a forecast, and by that never needs cores.
  bool is_short() const;
  bool is_always_short() const;  ///< Its graph's last runs were.
  /// It has succeeded in its first attempt, or has turned out long there.
  void note_timing(const partition::PlacementOption& placement, const Timings::Run& run) const;

  struct LastPlan {
    std::optional<uint64_t> bytes;  ///< On each worker.
    bool is_slow_to_tune = false;
    bool is_makeshift = false;  ///< The run should move as soon as a proper one is compiled, if that pays.
  };

  /// Of its plans that are cut to lags.
  struct Recuts {
    bool is_futile = false;  ///< The one that it would have started with gained nothing.
    uint32_t attempt = 0;    ///< The last that ended for one, and its iteration then.
    double iteration = 0;
    uint32_t vain = 0;  ///< In a row, before that.
  };

  const Source source;
  const Holdings::Key holdings_key;
  LastPlan last_plan;
  Recuts recuts;
  Comeback comeback;
  std::set<uint32_t> forced_moves;  ///< The attempts that ended for workers that left, or came back.
  uint32_t maps_cut_short = 0;
  Duration longest_map_stall{};  ///< Of those that are over.
  Corrections corrections;
  /// Its width when a slow machine held it up, until it has been measured without one. Otherwise 0.
  uint32_t width_when_slowed = 0;

 private:
  friend class Chooser;

  /// Its forecast leaves out the workers that have less, since no plan fits them.
  struct MemoryFloor {
    uint64_t bytes = 0;
    uint64_t cluster_bytes = 0;  ///< Of all usable workers, when the first were left out.
  };

  const RunRecord& record() const { return context_.registry.at(run_); }
  double work_of(const partition::Prediction& predicted) const;
  bool keeps_forecast_for(uint32_t width) const;
  /// What a plan of that shape was found to need, or null.
  const Needs* tried(const partition::Target& target) const;
  void compile_standby_on(const Placement& survivors, const Requester& requester) const;
  partition::Target target_to_forecast(const partition::Target& cluster, uint32_t width, bool is_hasty) const;
  void start_search_again(MemoryFloor floor);

  PlacementContext& context_;
  const RunId run_;
  const uint32_t most_workers_;
  const bool has_own_width_;
  const std::optional<uint32_t> team_;
  Outlook outlook_;
  bool has_new_forecast_ = false;
  std::vector<Needs> tried_;               ///< One that couldn't be compiled has no ranks.
  std::optional<std::stop_token> trying_;  ///< The request for the next.
  Instant next_try_;

  /// Plans are made for the workers' memory, so what follows holds only while the same ones are usable.
  ProcessMark known_among_ = 0;
  std::map<uint32_t, uint64_t> known_needs_;  ///< By width.
  MemoryFloor floor_;
  bool tries_fewer_workers_ = false;
  bool needs_slow_machines_ = false;
};

}  // namespace loomsplit::coordinator
