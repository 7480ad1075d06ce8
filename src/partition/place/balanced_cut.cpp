#include "partition/place/balanced_cut.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <metis.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <numeric>

#include "base/error.h"
#include "base/file.h"
#include "base/float_environment.h"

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

/// METIS prints a complaint for each part that stays empty. Holding the stream also lets in one call at a time.
int without_output(const auto& call) {
  const Descriptor nowhere = open_file("/dev/null", O_WRONLY);
  flockfile(stdout);
  const Descriptor output(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0));
  const auto direct_to = [](const Descriptor& file) {
    std::fflush(stdout);
    dup2(file.get(), STDOUT_FILENO);
  };
  const absl::Cleanup restore = [&] {
    direct_to(output);
    funlockfile(stdout);
  };
  direct_to(nowhere);
  return call();
}

}  // namespace

std::vector<int32_t> balanced_cut(WeightedGraph graph, int32_t parts) {
  auto count = static_cast<idx_t>(graph.work.size());
  require(parts >= 2 && parts <= count, "{} vertices can't be cut into {} parts", count, parts);
  const StandardFloatEnvironment environment;
  cap_at_a_share(graph.work, parts);
  std::vector<idx_t> work = scaled(graph.work, 1), ties = scaled(graph.ties, 1), part(count);
  idx_t constraints = 1, cut_weight = 0, options[METIS_NOPTIONS];
  METIS_SetDefaultOptions(options);
  options[METIS_OPTION_UFACTOR] = 50;
  const int status = without_output([&] {
    return METIS_PartGraphKway(&count, &constraints, graph.starts.data(), graph.neighbours.data(), work.data(), nullptr,
                               ties.empty() ? nullptr : ties.data(), &parts, nullptr, nullptr, options, &cut_weight,
                               part.data());
  });
  ensure(status == METIS_OK, "METIS {} on a graph of {} vertices",
         status == METIS_ERROR_MEMORY ? "ran out of memory" : "failed", count);
  return part;
}

}  // namespace loomsplit::partition
