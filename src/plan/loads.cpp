#include "plan/loads.h"

#include <algorithm>

namespace loomsplit::plan {

std::vector<ArrayRange> without_overlaps(std::vector<ArrayRange> ranges) {
  std::ranges::sort(ranges, {}, [](const ArrayRange& range) {
    return std::tuple(range.cutout.has_value(), range.array, range.offset);
  });
  std::vector<ArrayRange> apart;
  for (const ArrayRange& range : ranges) {
    if (apart.empty() || range.cutout || apart.back().array != range.array || apart.back().end() <= range.offset) {
      apart.push_back(range);
    } else {
      apart.back().bytes = std::max(apart.back().end(), range.end()) - apart.back().offset;
    }
  }
  return apart;
}

uint64_t loaded_bytes(const WorkerPlan& plan) {
  uint64_t bytes = 0;
  for (const ArrayRange& range : without_overlaps(plan.inputs)) bytes += range.bytes;
  for (const ConstantSlot& constant : plan.constants) bytes += constant.data.size();
  return bytes;
}

}  // namespace loomsplit::plan
