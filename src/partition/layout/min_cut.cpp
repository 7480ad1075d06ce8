#include "partition/layout/min_cut.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/boykov_kolmogorov_max_flow.hpp>

namespace loomsplit::partition {
namespace {

using Arc = boost::adjacency_list_traits<boost::vecS, boost::vecS, boost::directedS>::edge_descriptor;

struct Flow {
  double capacity = 0;
  double residual = 0;
  Arc reverse;
};

using Network = boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property, Flow>;

}  // namespace

void BinaryChoices::add_costs(size_t a, size_t b, const std::array<std::array<double, 2>, 2>& costs) {
  cost_of_yes_[a] += costs[1][0] - costs[0][0];
  cost_of_yes_[b] += costs[1][1] - costs[1][0];
  const double of_differing = costs[0][1] + costs[1][0] - costs[0][0] - costs[1][1];
  if (of_differing > 0) links_.push_back({a, b, of_differing});
}

std::vector<bool> BinaryChoices::solve() const {
  const size_t count = cost_of_yes_.size(), yes = count, no = count + 1;
  Network network(count + 2);
  const auto connect = [&](size_t from, size_t to, double capacity) {
    const Arc forward = add_edge(from, to, {capacity}, network).first;
    network[forward].reverse = add_edge(to, from, {.reverse = forward}, network).first;
  };
  for (size_t choice = 0; choice < count; ++choice) {
    if (cost_of_yes_[choice] < 0) connect(yes, choice, -cost_of_yes_[choice]);
    if (cost_of_yes_[choice] > 0) connect(choice, no, cost_of_yes_[choice]);
  }
  for (const Link& link : links_) connect(link.yes, link.no, link.cost);

  std::vector<boost::default_color_type> sides(count + 2);
  boykov_kolmogorov_max_flow(network, get(&Flow::capacity, network), get(&Flow::residual, network),
                             get(&Flow::reverse, network), sides.data(), get(boost::vertex_index, network), yes, no);
  std::vector<bool> answers(count);
  for (size_t choice = 0; choice < count; ++choice) answers[choice] = sides[choice] == sides[yes];
  return answers;
}

}  // namespace loomsplit::partition
