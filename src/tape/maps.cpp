#include "tape/maps.h"

#include <algorithm>

#include "graph/map_form.h"

namespace loomsplit::tape {

bool may_not_end(Op op, std::span<const int64_t> attrs) {
  if (op != Op::map) return false;
  const Graph body = MapForm(attrs).body();
  return std::ranges::any_of(body.nodes,
                             [](const Node& node) { return node.op == Op::loop || may_not_end(node.op, node.attrs); });
}

Length length_of(const Tape& tape) {
  Length length = Length::estimated;
  for_each_call(tape, [&](const KernelCall& call) {
    if (call.signature.op == Op::map && length != Length::endless)
      length = may_not_end(Op::map, call.signature.attrs) ? Length::endless : Length::unknown;
  });
  return length;
}

}  // namespace loomsplit::tape
