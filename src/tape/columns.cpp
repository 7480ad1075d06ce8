#include "tape/columns.h"

#include <utility>

#include "graph/sum_order.h"

namespace loomsplit::tape {

void for_each_run(const Formula& formula, absl::FunctionRef<void(const Run&)> visit) {
  for (const Instruction& step : formula.instructions) {
    if (step.store != Instruction::kNone) visit({step.store, step.out, 0, formula.length, step.store_step, true});
    if (step.uniform != Instruction::kNone)
      visit({step.operands[step.uniform], step.dtype_of(step.uniform), 0, formula.length, 0});
    for (size_t index = step.operands[0]; step.op == Instruction::kLoad && index < step.operands[1]; ++index) {
      const Segment& segment = formula.segments[index];
      visit({segment.argument, step.out, segment.begin, segment.end - segment.begin, segment.step});
    }
  }
  if (formula.reduces())
    visit({formula.totals, formula.instructions.back().out, 0, leaves_of(formula.length, formula.leaf), 1, true});
}

Formula columns_of(const Formula& whole, int64_t first, int64_t end, absl::FunctionRef<void(uint16_t, int64_t)> skip) {
  Formula part = whole;
  part.length = end - first;
  part.segments.clear();
  for (Instruction& step : part.instructions) {
    if (step.store != Instruction::kNone) skip(step.store, first * step.store_step * size_of(step.out));
    if (step.op != Instruction::kLoad) continue;
    for (size_t index = std::exchange(step.operands[0], part.segments.size()); index < step.operands[1]; ++index) {
      const Segment& segment = whole.segments[index];
      const int64_t from = std::max(segment.begin, first), to = std::min(segment.end, end);
      if (from >= to) continue;
      skip(segment.argument, (from - segment.begin) * segment.step * size_of(step.out));
      part.segments.push_back({from - first, to - first, to == from + 1 ? 0 : segment.step, segment.argument});
    }
    step.operands[1] = part.segments.size();
  }
  if (part.reduces()) skip(part.totals, first / part.leaf * size_of(part.instructions.back().out));
  return part;
}

}  // namespace loomsplit::tape
