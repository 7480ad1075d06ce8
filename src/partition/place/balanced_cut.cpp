#include "partition/place/balanced_cut.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/float_environment.h"
#include "partition/place/metis/process.h"

namespace loomsplit::partition {
namespace {

/// METIS adds weights up in 32 bits.
std::vector<int32_t> scaled(const std::vector<double>& weights, int32_t least) {
  const double scale = 1e8 / (std::accumulate(weights.begin(), weights.end(), 0.0) + 1);
  std::vector<int32_t> result;
  result.reserve(weights.size());
  for (const double weight : weights) result.push_back(least + static_cast<int32_t>(weight * scale));
  return result;
}

/// A vertex heavier than a part's share fills one part all the same, but would make METIS leave others empty.
void cap_at_a_share(std::vector<double>& work, size_t parts) {
  std::vector<double> heaviest(parts);
  std::ranges::partial_sort_copy(work, heaviest, std::greater{});
  double rest = std::accumulate(work.begin(), work.end(), 0.0);
  for (auto next = heaviest.begin(); parts > 1 && *next > rest / static_cast<double>(parts); --parts) rest -= *next++;
  for (double& weight : work) weight = std::min(weight, rest / static_cast<double>(parts));
}

}  // namespace

std::vector<int32_t> balanced_cut(WeightedGraph graph, int32_t parts) {
  const auto count = std::ssize(graph.work);
  require(parts >= 2 && parts <= count, "{} vertices can't be cut into {} parts", count, parts);
  const StandardFloatEnvironment environment;
  cap_at_a_share(graph.work, parts);
  return metis::cut(graph.starts, graph.neighbours, scaled(graph.work, 1), scaled(graph.ties, 1), parts);
}

}  // namespace loomsplit::partition
