#include "partition/place/balanced_cut.h"

#include <metis.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <numeric>

#include "base/error.h"

namespace loomsplit::partition {
namespace {

/// METIS adds weights up in 32 bits.
std::vector<idx_t> scaled(const std::vector<double>& weights, idx_t least) {
  const double scale = 1e8 / (std::accumulate(weights.begin(), weights.end(), 0.0) + 1);
  std::vector<idx_t> result;
  result.reserve(weights.size());
  for (const double weight : weights) result.push_back(least + static_cast<idx_t>(weight * scale));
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
  auto count = static_cast<idx_t>(graph.work.size());
  require(parts >= 2 && parts <= count, "{} vertices can't be cut into {} parts", count, parts);
  cap_at_a_share(graph.work, parts);
  std::vector<idx_t> vertex_weights = scaled(graph.work, 1);
  std::vector<idx_t> edge_weights = scaled(graph.ties, 1);
  std::vector<idx_t> part(count);
  idx_t constraints = 1;
  idx_t cut_weight = 0;
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_UFACTOR] = 50;
  static std::mutex metis;  // Its random state is global.
  const std::lock_guard lock(metis);
  const int status =
      METIS_PartGraphKway(&count, &constraints, graph.starts.data(), graph.neighbours.data(), vertex_weights.data(),
                          nullptr, edge_weights.empty() ? nullptr : edge_weights.data(), &parts, nullptr, nullptr,
                          options.data(), &cut_weight, part.data());
  ensure(status == METIS_OK, "METIS failed with status {}", status);
  return part;
}

}  // namespace loomsplit::partition
