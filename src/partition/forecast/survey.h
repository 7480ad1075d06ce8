#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <tuple>
#include <vector>

#include "graph/graph.h"

namespace loomsplit::partition::forecast {

/// A wrong role could cost time, but changes no bit.
struct Role {
  enum class Kind : uint8_t {
    outside,  ///< It is the same in all iterations.
    param,
    condition,  ///< An operation of the condition. It stays there.
    field,      ///< An operation on the arrays, or on their halos.
    total,      ///< A sum of a field, or what is made from such sums alone.
    scalar,     ///< What else is made without a field.
    late,       ///< It may fail, or logs, or follows a third sum or another late node. It is never copied.
  };

  Kind kind = Kind::outside;
  uint8_t level = 0;  ///< How many sums, one after another, it needs in its iteration.
  bool is_array = false;
  uint16_t depth = 0;  ///< Of the longest chain of operations that ends in it.

  bool is(Kind some, uint8_t some_level) const { return kind == some && level == some_level; }
  bool is_in_body() const { return kind > Kind::condition; }
};
using Kind = Role::Kind;

/// What an operation computes, and where.
using OperationKey = std::tuple<Op, Attrs, Operands, Rank>;

/// The roles of one loop's nodes, and *drafts* of further operations. A draft has the id that it would get if all were
/// added to the graph in turn.
class Survey {
 public:
  /// There is none unless the body has two sums in a row, and no loop or branch.
  static std::optional<Survey> of(const Graph& graph, LoopId loop);

  const Graph& graph() const { return *graph_; }
  LoopId loop_id() const { return loop_; }
  const Loop& loop() const { return graph_->loops[loop_]; }
  const Region& body() const { return graph_->regions[loop().body]; }
  NodeId next_of(NodeId param) const;

  /// `draft` invalidates the reference.
  const Node& operator[](NodeId id) const { return id < first_draft_ ? (*graph_)[id] : drafts_[id - first_draft_]; }
  Role role_of(NodeId id) const;
  /// Whether it makes a total from a field.
  bool is_sum(NodeId id) const;

  /// An operation on the worker of `like`. Asking twice gives the same one.
  NodeId draft(NodeId like, Op op, Operands operands, Attrs attrs = {});
  const std::vector<Node>& drafts() const { return drafts_; }

 private:
  Survey(const Graph& graph, LoopId loop) : graph_(&graph), loop_(loop), first_draft_(graph.nodes.size()) {}

  Role derive_role(const Node& node) const;
  bool shrinks(const Node& node) const;

  const Graph* graph_;
  LoopId loop_;
  NodeId first_draft_;
  absl::flat_hash_map<NodeId, Role> roles_;
  std::vector<Node> drafts_;
  absl::flat_hash_map<OperationKey, NodeId> drafted_;
};

/// The operation that gives the accumulators of a long float `sum` or `matmul`, from the same operands.
std::optional<std::pair<Op, Attrs>> unrounded_form(const Node& node, const Shape& first, const Shape& last);

}  // namespace loomsplit::partition::forecast
