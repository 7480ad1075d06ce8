// What the compiler learns from indices that are known before the run.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "partition/layout/known_values.h"

namespace loomsplit::partition {

/// Neighbouring indices.
struct Run {
  int64_t begin = 0;
  int64_t end = 0;

  int64_t size() const { return end - begin; }
  auto operator<=>(const Run&) const = default;
};

/// Ascending, and apart from one another.
using Runs = std::vector<Run>;
int64_t size_of(const Runs& runs);
/// `run` lies after all of them.
void append(Runs& runs, Run run);

/// For each row of a result, the rows of an operand that it reads, in compressed form: a row has some entries, and
/// each entry names a target. The indices of `take`, the ids of `segment_sum` and a matrix's pattern all fit this.
class Pattern {
 public:
  using Indices = std::variant<std::span<const int32_t>, std::span<const int64_t>>;

  /// Each gives nothing if an index is out of range, or counts from the end.
  static std::unique_ptr<Pattern> of_lookups(Indices indices, int64_t rows, int64_t targets);
  static std::unique_ptr<Pattern> of_matrix(Indices starts, Indices columns, int64_t targets);
  /// The targets are the positions in `ids`.
  static std::unique_ptr<Pattern> of_segments(std::span<const int64_t> ids, int64_t rows);

  int64_t rows() const { return rows_; }
  int64_t entries() const { return entries_of({0, rows_}).size(); }
  Run entries_of(Run rows) const { return {start_of(rows.begin), start_of(rows.end)}; }
  /// Whether entry `i` names target `i`, as it does for sorted ids.
  bool is_in_order() const { return in_order_; }
  const Runs& targets_of(Run rows) const;
  Runs targets_of_entries(const Runs& entries) const;
  /// Of all the entries.
  Indices targets() const { return targets_; }

 private:
  int64_t start_of(int64_t row) const { return starts_.empty() ? row * width_ : starts_[row]; }

  int64_t rows_ = 0;
  int64_t width_ = 0;  ///< The entries of every row, if there are no `starts_`.
  std::vector<int64_t> starts_;
  Indices targets_;
  std::vector<int64_t> owned_targets_;
  bool in_order_ = false;
  mutable std::map<Run, Runs> found_;
};

/// Operations with the same indices share a pattern.
class Patterns {
 public:
  Patterns(const Graph& graph, const KnownInputs& inputs) : graph_(graph), values_(graph, inputs) {}

  /// Null unless the node has indices that are known, and all in range.
  const Pattern* of(NodeId id);

 private:
  std::unique_ptr<Pattern> inspect(const Node& node, int64_t size);

  const Graph& graph_;
  KnownValues values_;
  std::map<std::tuple<bool, absl::InlinedVector<NodeId, 2>, int64_t>, std::unique_ptr<Pattern>> by_indices_;
  std::map<NodeId, const Pattern*> by_node_;  ///< Expansion changes a node's operands.
};

}  // namespace loomsplit::partition
