// Targets, and graphs of strips, for the tests of what the passes achieve.
#pragma once

#include <functional>
#include <numeric>

#include "graph/builder.h"
#include "graph/prune.h"
#include "partition/target.h"

namespace loomsplit::partition {

using Values = GraphBuilder::Values;

constexpr int64_t kWidth = 1024;

inline Target one_machine(size_t workers) { return {.machines = std::vector<uint32_t>(workers)}; }

inline Target distant_machines(size_t workers) {
  Target target{.machines = std::vector<uint32_t>(workers), .between_machines{.latency_us = 1000, .message_us = 10}};
  std::iota(target.machines.begin(), target.machines.end(), 0);
  return target;
}

/// Writes graphs over one strip of an input for each device.
class Strips : public GraphBuilder {
 public:
  explicit Strips(int devices, bool pinned = true) : devices_(devices), pinned_(pinned) {
    const NodeId whole = input("x", {DType::float64, {devices * kWidth}});
    initial = map([&](int d) { return op(Op::slice, {whole}, {d * kWidth, 1, kWidth}); });
  }

  Values map(const std::function<NodeId(int)>& make) {
    Values values;
    for (int d = 0; d < devices_; ++d) {
      if (pinned_) set_device(d);
      values.push_back(make(d));
    }
    if (pinned_) set_device(0);
    return values;
  }

  NodeId norm(const Values& parts) {
    const Values sums = map([&](int d) { return op(Op::sum, {op(Op::mul, {parts[d], parts[d]})}, {0}); });
    return op(Op::add_n, {sums.begin(), sums.end()});
  }

  /// Ten iterations of `body`.
  Graph counted(const std::function<Values(const Values&)>& body) {
    Values state = initial;
    state.push_back(scalar(int64_t{0}));
    state = begin_loop(state);
    begin_body(op(Op::less, {state.back(), scalar(int64_t{10})}));
    Values next = body(state);
    next.push_back(op(Op::add, {state.back(), scalar(int64_t{1})}));
    const Values results = end_loop(next);
    output("x", op(Op::concatenate, {results.begin(), results.end() - 1}, {0}));
    return prune(finish());
  }

  Values initial;

 private:
  int devices_;
  bool pinned_;
};

}  // namespace loomsplit::partition
