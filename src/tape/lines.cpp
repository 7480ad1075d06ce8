#include "tape/lines.h"

#include <algorithm>

namespace loomsplit::tape {

std::vector<LineShare> share_among_lines(const Graph& graph, std::vector<Ingredient> ingredients) {
  std::ranges::sort(ingredients, {},
                    [&](const Ingredient& one) { return std::tuple(one.origin, graph[one.node].source, one.cost); });
  std::vector<LineShare> lines;
  for (auto first = ingredients.begin(), end = first; first != ingredients.end(); first = end) {
    double total = 0;
    for (; end != ingredients.end() && end->origin == first->origin; ++end) total += end->cost;
    for (const auto& [origin, node, cost] : std::ranges::subrange(first, end)) {
      if (lines.empty() || lines.back().origin != origin || lines.back().source != graph[node].source)
        lines.push_back({origin, graph[node].source});
      lines.back().share += static_cast<float>(cost / total);
    }
  }
  return lines;
}

std::span<const LineShare> lines_of(const Tape& tape, NodeId origin) {
  return std::ranges::equal_range(tape.lines, origin, {}, &LineShare::origin);
}

}  // namespace loomsplit::tape
