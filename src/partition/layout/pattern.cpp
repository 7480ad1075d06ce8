#include "partition/layout/pattern.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "graph/attributes.h"
#include "graph/factors.h"

namespace loomsplit::partition {
namespace {

/// This loop has no branch, so it vectorises.
std::pair<int64_t, int64_t> least_and_most(auto indices) {
  using Index = typename decltype(indices)::value_type;
  Index least = std::numeric_limits<Index>::max(), most = std::numeric_limits<Index>::min();
  for (const Index index : indices) least = std::min(least, index), most = std::max(most, index);
  return {least, most};
}

bool all_below(const Pattern::Indices& indices, int64_t size) {
  const auto [least, most] = std::visit([](auto all) { return least_and_most(all); }, indices);
  return least >= 0 && most < size;
}

int64_t count_of(const Pattern::Indices& indices) {
  return std::visit([](auto all) { return std::ssize(all); }, indices);
}

/// Of the indices that some runs of entries hold. A byte for each target is quicker to set than a bit.
Runs distinct(auto indices, const Runs& entries) {
  int64_t least = INT64_MAX, most = -1;
  for (const Run run : entries) {
    const auto [low, high] = least_and_most(indices.subspan(run.begin, run.size()));
    least = std::min(least, low), most = std::max(most, high);
  }
  if (most < least) return {};
  std::vector<uint8_t> named(most - least + 1);
  for (const Run run : entries) {
    for (const int64_t index : indices.subspan(run.begin, run.size())) named[index - least] = 1;
  }
  Runs runs;
  for (int64_t index = least; index <= most; ++index) {
    if (named[index - least] != 0) append(runs, {index, index + 1});
  }
  return runs;
}

template <class Index>
std::span<const Index> as_span(ByteView data) {
  return {reinterpret_cast<const Index*>(data.data()), data.size() / sizeof(Index)};
}

}  // namespace

int64_t size_of(const Runs& runs) {
  return std::transform_reduce(runs.begin(), runs.end(), int64_t{0}, std::plus{}, std::mem_fn(&Run::size));
}

void append(Runs& runs, Run run) {
  if (run.size() == 0) return;
  if (runs.empty() || runs.back().end < run.begin) runs.push_back(run);
  runs.back().end = run.end;
}

std::unique_ptr<Pattern> Pattern::of_lookups(Indices indices, int64_t rows, int64_t targets) {
  if (!all_below(indices, targets)) return nullptr;
  auto pattern = std::make_unique<Pattern>();
  pattern->rows_ = rows;
  pattern->width_ = count_of(indices) / rows;
  pattern->targets_ = indices;
  return pattern;
}

std::unique_ptr<Pattern> Pattern::of_matrix(Indices starts, Indices columns, int64_t targets) {
  if (!all_below(starts, count_of(columns) + 1) || !all_below(columns, targets)) return nullptr;
  auto pattern = std::make_unique<Pattern>();
  pattern->rows_ = count_of(starts) - 1;
  std::visit([&](auto all) { pattern->starts_.assign(all.begin(), all.end()); }, starts);
  pattern->targets_ = columns;
  return std::ranges::is_sorted(pattern->starts_) ? std::move(pattern) : nullptr;
}

std::unique_ptr<Pattern> Pattern::of_segments(std::span<const int64_t> ids, int64_t rows) {
  if (!all_below(ids, rows)) return nullptr;
  auto pattern = std::make_unique<Pattern>();
  pattern->rows_ = rows;
  std::vector<int64_t>& starts = pattern->starts_;
  starts.resize(rows + 1);
  for (const int64_t id : ids) ++starts[id];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  pattern->owned_targets_.resize(ids.size());
  for (int64_t position = std::ssize(ids); position-- > 0;) pattern->owned_targets_[--starts[ids[position]]] = position;
  pattern->targets_ = std::span<const int64_t>(pattern->owned_targets_);
  pattern->in_order_ = std::ranges::is_sorted(ids);
  return pattern;
}

const Runs& Pattern::targets_of(Run rows) const {
  const auto [found, added] = found_.try_emplace(rows);
  if (added) found->second = targets_of_entries({entries_of(rows)});
  return found->second;
}

Runs Pattern::targets_of_entries(const Runs& entries) const {
  return std::visit([&](auto all) { return distinct(all, entries); }, targets_);
}

const Pattern* Patterns::of(NodeId id) {
  if (const auto found = by_node_.find(id); found != by_node_.end()) return found->second;
  const Node& node = graph_[id];
  const auto indices = index_operands(graph_, node);
  if (indices.empty()) return nullptr;
  const int64_t size = node.op == Op::take              ? graph_[node.operands[0]].type.shape[axis_of(node)]
                       : node.op == Op::spmv            ? graph_[node.operands[3]].type.shape[0]
                       : node.op == Op::sparse_diagonal ? diagonal_of(node).columns
                                                        : node.type.shape[0];
  const auto [entry, added] = by_indices_.try_emplace({node.op == Op::take, indices, size});
  if (added) entry->second = inspect(node, size);
  return by_node_[id] = entry->second.get();
}

std::unique_ptr<Pattern> Patterns::inspect(const Node& node, int64_t size) {
  std::vector<Pattern::Indices> known;
  for (const NodeId value : index_operands(graph_, node)) {
    const std::optional<ByteView> data = values_.find(value);
    if (!data) return nullptr;
    known.push_back(graph_[value].type.dtype == DType::int32 ? Pattern::Indices(as_span<int32_t>(*data))
                                                             : Pattern::Indices(as_span<int64_t>(*data)));
  }
  if (reads_sparse_matrix(node.op)) return Pattern::of_matrix(known[0], known[1], size);
  if (node.op != Op::take) return Pattern::of_segments(std::get<std::span<const int64_t>>(known[0]), size);
  const Shape& shape = graph_[node.operands[1]].type.shape;
  return Pattern::of_lookups(known[0], shape[outermost_axis(shape)], size);
}

}  // namespace loomsplit::partition
