#include "partition/layout/min_cut.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/boykov_kolmogorov_max_flow.hpp>
#include <numeric>

namespace loomsplit::partition {
namespace {

constexpr size_t kLongChain = 2000;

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

std::vector<double> BinaryChoices::pass_costs_on(std::vector<double>& costs) const {
  std::vector<double> flows(links_.size());
  const auto add_flow = [&](size_t index, double wanted) {
    const Link& link = links_[index];
    const double flow = std::clamp(wanted, -flows[index], link.cost - flows[index]);
    flows[index] = std::clamp(flows[index] + flow, 0.0, link.cost);
    costs[link.yes] += flow;
    costs[link.no] -= flow;
  };
  std::vector<size_t> order(links_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return std::min(links_[index].no, links_[index].yes); });
  for (const size_t index : order) add_flow(index, links_[index].cost / 2);
  for (const size_t index : order) {
    const Link& link = links_[index];
    add_flow(index, link.yes < link.no ? -costs[link.yes] : costs[link.no]);
  }
  return flows;
}

std::vector<bool> BinaryChoices::solve() const {
  const size_t count = cost_of_yes_.size(), yes = count, no = count + 1;
  Network network(count + 2);
  const auto connect = [&](size_t from, size_t to, double capacity, double back = 0) {
    const Arc forward = add_edge(from, to, {capacity}, network).first;
    network[forward].reverse = add_edge(to, from, {.capacity = back, .reverse = forward}, network).first;
  };
  std::vector<double> costs = cost_of_yes_;
  const std::vector<double> flows = count >= kLongChain ? pass_costs_on(costs) : std::vector<double>(links_.size());
  for (size_t choice = 0; choice < count; ++choice) {
    if (costs[choice] < 0) connect(yes, choice, -costs[choice]);
    if (costs[choice] > 0) connect(choice, no, costs[choice]);
  }
  for (size_t index = 0; index < links_.size(); ++index)
    connect(links_[index].yes, links_[index].no, links_[index].cost - flows[index], flows[index]);

  std::vector<boost::default_color_type> sides(count + 2);
  boykov_kolmogorov_max_flow(network, get(&Flow::capacity, network), get(&Flow::residual, network),
                             get(&Flow::reverse, network), sides.data(), get(boost::vertex_index, network), yes, no);
  std::vector<bool> answers(count);
  for (size_t choice = 0; choice < count; ++choice) answers[choice] = sides[choice] == sides[yes];
  return answers;
}

}  // namespace loomsplit::partition
