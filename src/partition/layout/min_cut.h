#pragma once

#include <array>
#include <cstddef>
#include <vector>

namespace loomsplit::partition {

/// Yes-or-no choices with costs for each and for pairs.
class BinaryChoices {
 public:
  explicit BinaryChoices(size_t count) : cost_of_yes_(count) {}

  void add_cost_of_yes(size_t choice, double cost) { cost_of_yes_[choice] += cost; }
  /// `costs[x][y]` is for the answers `x` to `a` and `y` to `b`.
  void add_costs(size_t a, size_t b, const std::array<std::array<double, 2>, 2>& costs);

  /// By a minimum cut. It is the cheapest if no pair gains from differing.
  std::vector<bool> solve() const;

 private:
  struct Link {
    size_t no = 0, yes = 0;
    double cost = 0;
  };

  /// Gives a first flow along each link, which moves each choice's cost on to later ones. In a long chain, each would
  /// otherwise need a path of its own to the end.
  std::vector<double> pass_costs_on(std::vector<double>& costs) const;

  std::vector<double> cost_of_yes_;
  std::vector<Link> links_;
};

}  // namespace loomsplit::partition
