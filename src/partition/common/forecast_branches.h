// The branches that forecast/forecasts.h puts in a loop's body. It has one of each of the first three kinds, in this
// order.
#pragma once

#include <optional>

#include "graph/graph.h"

namespace loomsplit::partition {

struct ForecastBranch {
  enum class Kind : uint8_t {
    primed,    ///< If true, the head's results are those that the last iteration left. If not, it runs the head.
    trusting,  ///< Runs the middle. If true, it goes on to the tail and the next head, with the guesses.
    right,     ///< If true, it keeps what was done with the guesses. If not, it runs the tail and the next head.
    // With these, arrays lag: see forecast/lag.h.
    odd,      ///< Its period is 2.
    lagging,  ///< Within an arm of the second or third. If true, it leaves those arrays as they were.
    ending,   ///< If true, they catch up at once, since there is no next iteration.
  };

  Kind kind = Kind::primed;
  int64_t percent_true = 100;  ///< As expected.
  size_t sure_results = 0;     ///< Those after so many may rest on a guess.

  /// Nothing for any other node.
  static std::optional<ForecastBranch> of(const Node& node) {
    const Attrs& attrs = node.attrs;
    if (node.op != Op::branch || attrs.size() < 4) return std::nullopt;
    return ForecastBranch{static_cast<Kind>(attrs[1]), attrs[2], static_cast<size_t>(attrs[3])};
  }
  Attrs attrs(int64_t branch_id) const {
    return {branch_id, static_cast<int64_t>(kind), percent_true, static_cast<int64_t>(sure_results)};
  }
};

}  // namespace loomsplit::partition
