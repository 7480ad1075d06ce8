#pragma once

#include <map>
#include <set>

#include "partition/forecast/lag.h"

namespace loomsplit::partition::forecast {

/// A value of the head as a worker has it.
using Holding = std::pair<NodeId, Rank>;

/// What passes between the head, the middle and the tail. It names the survey's nodes and drafts.
struct Schedule {
  /// There is none if the next head needs something that can't be foretold, or that is late.
  static std::optional<Schedule> of(Survey& survey);

  std::set<NodeId> head;  ///< With the params and outer values that it reads.
  /// What the head leaves for the rest of its iteration: totals, and halos as they have arrived.
  std::set<Holding> held;
  /// The head's other fields that the rest reads. They are held too if `stores_fields`, and otherwise made again.
  std::set<NodeId> passed;
  bool stores_fields = false;
  std::optional<Lag> lag;

  std::set<NodeId> from_middle, from_tail;  ///< What is read after each.
  std::map<NodeId, NodeId> guesses;         ///< For all that the tail and the next head need of the second sums.
  std::vector<NodeId> checked;              ///< If the guesses of these are right, so are all.
  std::set<NodeId> foretold;                ///< See `Foreteller::foretold`.
  Rank judge = 0;                           ///< The worker that compares them.

  bool has_exchange_within = false;  ///< A halo has to arrive in the midst of the pass, and so cuts it in two.
  bool guess_travels = false;        ///< It is itself a sum over workers.
  double misses = 0;                 ///< The share of guesses that the price expects to be wrong.
};

/// A reader takes it straight from its operands.
bool is_view(const Node& node);

}  // namespace loomsplit::partition::forecast
