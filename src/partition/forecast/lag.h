#pragma once

#include <map>
#include <set>

#include "partition/forecast/survey.h"

namespace loomsplit::partition::forecast {

/// Arrays of the state that an even iteration leaves as they were. The next one works out their updates as it reads
/// them, from the rest of the state and a few scalars. That saves storing them, and reading those that only accumulate.
struct Lag {
  /// It needs a loop on one worker, whose condition, checks and logs read no array. All the tail's results must lag.
  static std::optional<Lag> of(const Survey& survey, const std::set<NodeId>& head, const std::set<NodeId>& from_tail);

  std::map<NodeId, NodeId> lagging;  ///< Their params, by their next values.
  std::map<NodeId, NodeId> current;  ///< The same for the other arrays.
  std::set<NodeId> scalars;          ///< Of the iteration before, which the updates read.
};

}  // namespace loomsplit::partition::forecast
