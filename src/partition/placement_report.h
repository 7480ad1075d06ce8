// Why a run has the workers that it has, for `explain` and for its status. It is stored with the run.
#pragma once

#include <string>
#include <vector>

#include "partition/candidates.h"
#include "partition/known_inputs.h"

namespace loomsplit::partition {

struct PlacementOption {
  uint32_t workers = 0;
  uint32_t machines = 0;
  Prediction prediction;
  bool compiled = true;
  bool fits = true;
  uint32_t team = 0;  ///< The workers of its largest, if that is known.

  void serialize(auto& archive) { archive(workers, machines, prediction, compiled, fits); }
};

/// The largest gather of one operation of one line.
struct GatherNote {
  std::string line;
  std::string operation;
  std::string loop;  ///< The innermost around it, if any.
  uint64_t bytes = 0;
  bool by_every_worker = false;

  void serialize(auto& archive) { archive(line, operation, loop, bytes, by_every_worker); }
};

struct PlacementReport {
  PlacementOption chosen;  ///< With no workers, if there has been no attempt.
  bool requested = false;  ///< The user gave `workers`.
  std::vector<PlacementOption> alternatives;
  std::vector<GatherNote> gathers;  ///< The largest few, those in loops first.

  void add_alternatives(std::span<const Candidate> candidates);
  void serialize(auto& archive) { archive(chosen, requested, alternatives, gathers); }
  /// They are stored after the rest.
  void serialize_teams(auto& archive) {
    archive(chosen.team);
    for (PlacementOption& option : alternatives) archive(option.team);
  }
};

/// With no alternatives yet.
PlacementReport report_placement(const plan::Plan& plan, const Target& target, const Prediction& prediction);

/// As `partition`. If it has weighed a plan with teams of another size, that becomes the `runner_up`.
plan::Plan partition_weighing_teams(const Graph& source, const Target& target, const KnownInputs& known,
                                    std::optional<PlacementOption>& runner_up);

}  // namespace loomsplit::partition
