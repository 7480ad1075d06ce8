#include "coordinator/scheduler/plans/effort.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

constexpr double kMemorySeconds = 2;
/// Below this, even the busiest worker mostly waits: for messages, or for a processor.
constexpr float kBusyShare = 0.5F;
constexpr float kClearLead = 1.25F;

}  // namespace

void EffortHistory::update(const protocol::Effort& total) {
  const double elapsed = total.elapsed - total_.elapsed;
  if (!(elapsed > 0)) return;
  const double kept = std::exp(-elapsed / kMemorySeconds);
  recent_ = {recent_.computing * kept + total.computing - total_.computing, recent_.elapsed * kept + elapsed};
  total_ = total;
}

float EffortHistory::share_of(const protocol::Effort& effort) {
  const double share = effort.computing / effort.elapsed;
  return share > 0 ? static_cast<float>(std::min(share, 1.0)) : 0;
}

std::optional<size_t> find_bottleneck(std::span<const float> shares) {
  if (shares.size() < 2) return std::nullopt;
  const auto busiest = std::ranges::max_element(shares);
  std::vector<float> sorted(shares.begin(), shares.end());
  std::ranges::sort(sorted);
  const float median_of_others = sorted[(sorted.size() - 1) / 2];
  if (*busiest < kBusyShare || *busiest < kClearLead * median_of_others) return std::nullopt;
  return busiest - shares.begin();
}

}  // namespace loomsplit::coordinator
