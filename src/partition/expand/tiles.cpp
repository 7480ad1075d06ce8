#include "partition/expand/tiles.h"

namespace loomsplit::partition {

std::vector<Cell> cells_of(const Layout& layout, const Shape& extents) {
  std::vector<Cell> cells{{Box::whole(extents)}};
  for (const Division& division : layout) {
    const auto& [factor, stride, cuts, laps] = division;
    std::vector<Cell> finer;
    for (const Cell& cell : cells) {
      for (size_t part = 0; part + 1 < cuts.size(); ++part) {
        if (cuts[part] == cuts[part + 1]) continue;
        finer.push_back({cell.box, static_cast<Rank>(cell.rank + part % division.parts() * stride)});
        finer.back().box.set(factor, cuts[part], cuts[part + 1]);
      }
    }
    cells = std::move(finer);
  }
  return cells;
}

}  // namespace loomsplit::partition
