#pragma once

#include "coordinator/scheduler/placement/planner.h"

namespace loomsplit::coordinator {

/// One call of `choose`.
class Chooser {
 public:
  Chooser(const Want& want, const Planner& planner, const Placement& placement)
      : want_(want), planner_(planner), placement_(placement) {}

  Choice choose() const;

 private:
  using Workers = std::vector<Worker*>;
  /// One of the forecast's candidates, on the cluster as it is now.
  struct Offer {
    Demand demand;
    const partition::Prediction* expected = nullptr;
    Workers holders;  ///< Workers that hold the run's inputs, if they are as good as any others.
  };
  enum class Counting : uint8_t { free_memory, all_memory };
  struct Shapes {
    std::optional<Lineup> lineup;
    std::optional<partition::Target> missing;  ///< Its plan may fit, and would be better.
  };

  std::optional<Lineup> kept() const;
  bool is_worth_its_strain(const Lineup& lineup) const;
  std::optional<Lineup> own_with_room() const;
  std::optional<Lineup> nearly_as_good() const;

  // These are in chooser_offers.cpp.
  Choice best() const;
  Offer cheapest() const;
  double others_waiting() const;
  double company() const;
  double seconds_with(const Offer& offer, uint32_t machines, size_t crowd) const;
  Workers fewer_than(const Demand& best) const;
  partition::Target target_on(const Workers& workers) const;

  // These are in chooser_lags.cpp. `even` is the plan that the workers would have otherwise, if that is compiled.
  std::optional<Choice> cut_to_lags(const Offer& offer, const Workers& workers, const PlanPtr& even) const;
  /// For a plan that may have been cut for other machines, or for lags that have changed.
  Lineup suited_to_lags(const Lineup& lineup) const;
  bool repays_own_cuts(const Offer& offer, const PlanPtr& even, double gain) const;

  // These are in chooser_shapes.cpp.
  Choice any_shape(const Shortfall& of_best) const;
  Shapes search_shapes(size_t most_workers, Counting counting) const;
  std::vector<PlanPtr> compiled_plans() const;
  std::vector<Team> seats(const Needs& needs, Counting counting) const;
  std::optional<Lineup> line_up(const PlanPtr& plan, Counting counting) const;

  const Want& want_;
  const Planner& planner_;
  const Placement& placement_;
  PlacementContext& context_ = planner_.context_;
  const RunRecord& record_ = planner_.record();
  const std::optional<RunId> apart_from_ = want_.has_workers ? std::optional(record_.id) : std::nullopt;
};

}  // namespace loomsplit::coordinator
