#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "graph/graph.h"

namespace loomsplit {

/// Builds a valid graph, in program order. A call that would spoil it throws `ErrorKind::invalid`.
///
///     const auto state = b.begin_loop({b.scalar(int64_t{0})}, "count");
///     b.begin_body(b.op(Op::less, {state[0], limit}));
///     const auto results = b.end_loop({b.op(Op::add, {state[0], b.scalar(int64_t{1})})});
class GraphBuilder {
 public:
  using Values = std::vector<NodeId>;

  /// Pins the kernels and `emit`s that follow. Nodes that only give structure are never pinned.
  void set_device(int64_t device);
  void unpin() { device_ = kUnpinned; }
  int32_t device() const { return static_cast<int32_t>(device_); }
  /// The user's "file:line" for the nodes that follow.
  void set_source(std::string_view place) { source_ = intern(place); }

  NodeId input(std::string_view name, const Type& type);
  void describe_matrix(MatrixInput matrix) { graph_.matrices.push_back(std::move(matrix)); }
  /// Equal constants share one node, which every region sees.
  NodeId constant(const Type& type, ByteView data);
  NodeId scalar(double value) { return scalar(DType::float64, &value); }
  NodeId scalar(float value) { return scalar(DType::float32, &value); }
  NodeId scalar(int64_t value) { return scalar(DType::int64, &value); }
  NodeId scalar(int32_t value) { return scalar(DType::int32, &value); }
  NodeId scalar(bool value) { return scalar(DType::boolean, &value); }

  /// Any operation that has a kernel.
  NodeId op(Op op, Operands operands, Attrs attrs = {});
  NodeId check(NodeId condition, std::string_view message);
  NodeId emit(std::string_view name, NodeId value);
  NodeId save(std::string_view name, NodeId value);
  /// For the innermost open loop: see `Loop::structure`.
  void describe_state(std::string_view structure);

  /// Opens the condition, and gives the params. A name that is taken gets a suffix: "cg", "cg_2".
  Values begin_loop(const Values& initial, std::string_view name = "loop", int64_t window = 32);
  void begin_body(NodeId predicate);
  /// Gives the open loop one more param. `initial` must come from outside it.
  NodeId add_state(NodeId initial);
  Values end_loop(const Values& next);

  /// Opens the arm for true.
  void begin_branch(NodeId predicate);
  void begin_else(const Values& results_if_true);
  /// Opens the arm for true again, while `results` adds to it and gives its new results.
  void amend_if_true(const std::function<Values()>& results);
  Values end_branch(const Values& results_if_false);

  /// Discards the innermost open loop or branch. Only after this, or after adding out of order, does `finish` renumber.
  void abandon();

  /// How many loops and branches are open.
  size_t depth() const { return open_.size() - 1; }
  /// How many of them the value lies in.
  size_t depth_of(NodeId value) const;
  /// Calls `add`, whose nodes go before all but the outermost `depth` open loops and branches.
  void add_outside(const std::function<void()>& add, size_t depth = 0);

  void output(std::string_view name, NodeId value);

  /// Whether the value depends on a loop, a branch or an input of floats.
  bool is_computed(NodeId value) const;
  /// Throws unless `value` may be used here.
  void expect_visible(NodeId value) const;
  Type type_of(NodeId value) const { return graph_.nodes.at(value).type; }
  /// So far. What has been abandoned is still there to be read.
  const Graph& graph() const { return graph_; }

  /// Leaves the builder empty. Maps lose their unused results: see `map_results.h`.
  Graph finish();

 private:
  NodeId scalar(DType dtype, const void* value);
  /// Whether the next operation may read the value.
  bool sees(NodeId value) const;
  uint32_t intern(std::string_view text);
  NodeId add_node(Op op, Type type, Operands operands, Attrs attrs);
  RegionId add_region(NodeId owner);
  void enter(RegionId region);
  void leave(const Values& results);
  /// The index of the loop or branch that owns the current region.
  size_t innermost(Op op) const;
  Values add_results(NodeId owner, const Values& like);
  std::string unused_loop_name(std::string_view name);

  Graph graph_;
  Device device_ = kUnpinned;
  uint32_t source_ = 0;
  std::vector<RegionId> open_{kRootRegion};  ///< The current region is last.
  std::vector<bool> is_open_{true};          ///< By region.
  Values leaves_;                            ///< Inputs and constants, which will open the root region.
  bool has_garbage_ = false;
  absl::flat_hash_map<std::string, uint32_t> strings_{{"", 0}};
  absl::flat_hash_map<size_t, Values> constants_by_hash_;
  absl::flat_hash_set<std::string> loop_names_;
  absl::flat_hash_map<std::string, int> last_suffix_;
};

}  // namespace loomsplit
