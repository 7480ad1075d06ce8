#include "tape/lines.h"

#include <algorithm>

namespace loomsplit::tape {

void share_among_lines(std::vector<LineShare>& costs) {
  std::ranges::sort(costs, {}, [](const LineShare& one) { return std::tuple(one.origin, one.source, one.share); });
  std::vector<LineShare> lines;
  for (auto first = costs.begin(), end = first; first != costs.end(); first = end) {
    float total = 0;
    for (; end != costs.end() && end->origin == first->origin; ++end) total += end->share;
    for (const auto& [origin, source, cost] : std::ranges::subrange(first, end)) {
      if (lines.empty() || lines.back().origin != origin || lines.back().source != source)
        lines.push_back({origin, source});
      lines.back().share += cost / total;
    }
  }
  costs = std::move(lines);
}

std::span<const LineShare> lines_of(const Tape& tape, NodeId origin) {
  return std::ranges::equal_range(tape.lines, origin, {}, &LineShare::origin);
}

}  // namespace loomsplit::tape
