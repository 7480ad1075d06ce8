// An operation seen as a nest of loops, its factors, which tells the compiler how it may be divided among workers.
#pragma once

#include <optional>
#include <vector>

#include "graph/graph.h"

namespace loomsplit {

/// An axis that holds several arrays end to end may be dealt out once for each, in up to this many laps.
constexpr int64_t kMostLaps = 32;

struct Factor {
  int64_t extent = 1;
  bool divisible = false;  ///< Pieces keep the operation's bits, and the first to fail has its error.
  int64_t granule = 1;     ///< Pieces start at multiples of this.
  int64_t least = 1;       ///< No piece is shorter.
  bool in_turn = false;    ///< It isn't divisible, unless each piece goes on from the sums of the one before.
  bool is_exact = false;   ///< And those sums are the same in any order, so no piece need wait for another's turn.
};

/// Index `i` of a factor reads an operand's axis near `offset + i * scale`. It is exactly there, unless the operation
/// only moves data.
struct Tie {
  size_t factor = 0;
  int64_t offset = 0;
  double scale = 1;
  /// Indices decide what is read. The axis has the factor's entries, or is what they name: see `Pattern`.
  enum class Through : uint8_t { nothing, entries, targets } through = Through::nothing;
};

/// For each axis of an operand. Every piece of the operation reads all of an axis that has no tie.
using Ties = absl::InlinedVector<std::optional<Tie>, 4>;

struct Factors {
  absl::InlinedVector<Factor, 4> factors;  ///< The result's axes, and then those that the operation reduces.
  std::vector<Ties> operands;
  bool has_pattern = false;  ///< Each piece is sent just the rows or terms that the indices call for.

  const Factor& operator[](size_t factor) const { return factors[factor]; }
  size_t size() const { return factors.size(); }
};

/// By the operation's layout rule.
Factors factors_of(const Graph& graph, const Node& node, bool has_pattern = false);

/// The factors of a value that is just one of `sources` others of its shape, as a loop's param is.
Factors factors_of_choice(const Shape& shape, size_t sources);

/// Axes of a reshape's operand and of its result that hold the same elements. Axes of extent 1 are in no group.
struct ReshapeGroup {
  Shape from, to;  ///< The axes' numbers.
  int64_t elements = 1;
};
std::vector<ReshapeGroup> groups_of(const Shape& from, const Shape& to);

/// One axis of each group is tied: the first, or a longer one that the axes before it repeat up to `most_laps` times.
Factors factors_of_reshape(const Shape& from, const Shape& to, int64_t most_laps);

/// Whether so many points are few enough for every tile of a grid to go through all: fewer than a halo would have.
inline bool are_few_in(int64_t points, const Shape& grid) {
  return grid.size() > 1 && points <= Type{.shape = grid}.elements() / std::max<int64_t>(grid[0], 256);
}

/// The first axis whose extent is over 1, or the rank if there is none.
size_t outermost_axis(const Shape& shape);

}  // namespace loomsplit
