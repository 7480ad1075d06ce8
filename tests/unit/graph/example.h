#pragma once

#include <gmock/gmock.h>

#include "base/error.h"
#include "graph/builder.h"

namespace loomsplit {

inline auto is_rejected(const std::string& cause) { return testing::ThrowsMessage<Error>(testing::HasSubstr(cause)); }

/// Has every kind of structure. Its output needs neither the second carried value nor the branch's first result.
inline Graph example_graph() {
  GraphBuilder b;
  const NodeId x = b.input("x", {DType::float64, {3}});
  const NodeId limit = b.input("limit", {DType::int64, {}});
  b.input("unused", {DType::boolean, {}});
  b.describe_matrix({"limit", 7, true});
  b.set_source("solver.py:12");
  b.set_device(1);
  const auto state = b.begin_loop({b.scalar(int64_t{0}), x, x}, "solve", 4);
  b.describe_state(R"({"kind":"tuple"})");
  b.begin_body(b.op(Op::less, {state[0], limit}));
  const NodeId picked = b.op(Op::take, {state[2], state[0]}, {0});
  b.emit("picked", picked);
  b.begin_branch(b.op(Op::greater, {picked, b.scalar(0.5)}));
  b.begin_else({b.op(Op::exp, {state[1]}), b.op(Op::slice, {state[2]}, {2, -1, 3})});
  const auto chosen = b.end_branch({b.op(Op::mul, {x, b.scalar(7.0)}), state[2]});
  const auto results = b.end_loop({b.op(Op::add, {state[0], b.scalar(int64_t{1})}), chosen[0], chosen[1]});
  b.output("y", results[2]);
  return b.finish();
}

}  // namespace loomsplit
