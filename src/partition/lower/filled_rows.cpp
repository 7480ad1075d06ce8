#include "partition/lower/filled_rows.h"

#include <algorithm>
#include <cstring>

#include "graph/window.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr int64_t kLargestNumber = 1 << 20;

/// An index that is never negative, and at most `counter + offset`.
struct Bound {
  std::optional<NodeId> counter;
  int64_t offset = 0;
  int64_t least = 0;
};

class Survey {
 public:
  explicit Survey(const Graph& graph) : graph_(graph) {}

  FilledRows rows_of(NodeId id) {
    const Node& node = graph_[id];
    if (++steps_ > int{kMostTraced}) return all_of(id);
    if (is_zero(id)) return {};
    if (node.op == Op::param) return rows_of_state(id);
    if (is_update(node)) return after_update(id, rows_of(node.operands[0]));
    if (node.op == Op::pad && is_zero(node.operands[1])) return {rows_in(id) - padding_along(node, 0).after};
    int64_t rows = rows_in(id);
    if (node.op == Op::concatenate && axis_of(node) == 0) {
      for (size_t k = node.operands.size(); k-- > 0 && is_zero(node.operands[k]);) rows -= rows_in(node.operands[k]);
    }
    return {rows};
  }

 private:
  static bool is_update(const Node& node) { return is_scatter(node.op) || node.op == Op::dynamic_update_slice; }
  int64_t rows_in(NodeId id) const { return graph_[id].type.shape[0]; }
  FilledRows all_of(NodeId id) const { return {rows_in(id)}; }

  bool is_zero(NodeId id) const {
    while (graph_[id].op == Op::reshape || graph_[id].op == Op::broadcast || graph_[id].op == Op::slice)
      id = graph_[id].operands[0];
    const Node& node = graph_[id];
    return is_embedded(node) && !cutout_of(node) &&
           constant_bytes(graph_, node).find_first_not_of('\0') == ByteView::npos;
  }

  std::optional<int64_t> number_in(NodeId id) const {
    const Node& node = graph_[id];
    if (node.op != Op::constant || node.type.elements() != 1 || cutout_of(node) || !is_index(node.type.dtype)) {
      return std::nullopt;
    }
    const auto read = [&](auto number) -> int64_t {
      std::memcpy(&number, constant_bytes(graph_, node).data(), sizeof number);
      return number;
    };
    const int64_t number = node.type.dtype == DType::int32 ? read(int32_t{}) : read(int64_t{});
    return number >= -kLargestNumber && number <= kLargestNumber ? std::optional(number) : std::nullopt;
  }

  /// Of an operation on two integers, the one that isn't a constant and the one that is.
  std::optional<std::pair<NodeId, int64_t>> with_number(const Node& node) const {
    for (size_t k = 0; k < 2; ++k) {
      if (const auto number = number_in(node.operands[k])) return std::pair(node.operands[1 - k], *number);
    }
    return std::nullopt;
  }

  /// What a param grows by in each iteration, if it does.
  std::optional<int64_t> step_of(NodeId param) const {
    const Node& next = graph_[sources_of(graph_, param).front()];
    const auto sum = next.op == Op::add ? with_number(next) : std::nullopt;
    return sum && sum->first == param && sum->second > 0 ? std::optional(sum->second) : std::nullopt;
  }

  /// An index that isn't clipped fails the run before its counter can overflow. One that is must be wide.
  std::optional<Bound> bound_of(NodeId id, bool is_clipped = false) {
    const Node& node = graph_[id];
    if (const auto number = number_in(id)) return Bound{{}, *number, *number};
    if (++steps_ > int{kMostTraced} || node.type.elements() != 1 || !is_index(node.type.dtype) ||
        (is_clipped && node.type.dtype != DType::int64)) {
      return std::nullopt;
    }
    if (node.op == Op::param) {
      const auto start = number_in(sources_of(graph_, id).back());
      return start && step_of(id) ? std::optional(Bound{id, 0, *start}) : std::nullopt;
    }
    const bool keeps_naturals = node.op == Op::reshape || (node.op == Op::cast && node.type.dtype == DType::int64) ||
                                (node.op == Op::ravel_index && node.operands.size() == 1);
    if (keeps_naturals) return natural(bound_of(node.operands[0], is_clipped));
    const bool has_rule = node.op == Op::add || node.op == Op::minimum || node.op == Op::maximum;
    const auto parts = has_rule ? with_number(node) : std::nullopt;
    std::optional<Bound> bound = parts ? bound_of(parts->first, is_clipped || node.op == Op::minimum) : std::nullopt;
    if (!bound) return std::nullopt;
    const int64_t number = parts->second;
    if (node.op == Op::maximum) return number <= bound->least ? bound : std::nullopt;
    if (node.op == Op::minimum) return Bound{bound->counter, bound->offset, std::min(bound->least, number)};
    return Bound{bound->counter, bound->offset + number, bound->least + number};
  }
  static std::optional<Bound> natural(std::optional<Bound> bound) {
    return bound && bound->least >= 0 ? bound : std::nullopt;
  }

  FilledRows after_update(NodeId id, FilledRows rows) {
    const Node& node = graph_[id];
    int64_t written = 1;
    if (is_scatter(node.op)) {
      if (indexed_axes(node) != 1 || band_of(node.op, node.attrs, node.type.shape.size())) return all_of(id);
    } else {
      const WindowAxis window = window_of(graph_, node)[0];
      if (window.shift != 0) return all_of(id);
      written = window.span;
    }
    const auto place = natural(bound_of(is_scatter(node.op) ? node.operands[1] : start_of(node, 0)));
    if (!place || (rows.counter && place->counter && rows.counter != place->counter)) return all_of(id);
    const int64_t end = place->offset + written;
    if (!place->counter) return {std::max(rows.least, end), rows.counter, rows.past_counter};
    return {rows.least, place->counter, rows.counter ? std::max(rows.past_counter, end) : end};
  }

  /// The loop's own counter only grows, so the last iteration's bound covers those before it.
  FilledRows rows_of_state(NodeId param) {
    const auto sources = sources_of(graph_, param);
    FilledRows rows = rows_of(sources.back());
    if (rows.counter) return all_of(param);
    for (NodeId next = sources.front(); next != param; next = graph_[next].operands[0]) {
      if (!is_update(graph_[next])) return all_of(param);
      rows = after_update(next, rows);
    }
    if (!rows.counter) return rows;
    if (graph_[*rows.counter].region != graph_[param].region) return all_of(param);
    rows.past_counter -= *step_of(*rows.counter);
    return rows;
  }

  const Graph& graph_;
  int steps_ = 0;
};

}  // namespace

FilledRows filled_rows_of(const Graph& graph, NodeId array) { return Survey(graph).rows_of(array); }

}  // namespace loomsplit::partition
