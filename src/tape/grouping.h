// Decides which of a block's operations are views, which are fused, and with which others.
#pragma once

#include <span>

#include "tape/tape.h"

namespace loomsplit::tape {

/// An index in `Values`.
using ValueId = uint32_t;

enum class Role : uint8_t {
  given,  ///< An input or a constant.
  view,   ///< Its readers read its operands instead.
  fused,  ///< Elementwise, or a sum that ends a group.
  call,   ///< Left to its kernel.
};

constexpr bool is_sum(Op op) { return op == Op::sum || op == Op::partial_sum; }

struct Value {
  static constexpr ValueId kNone = UINT32_MAX;

  const Node* node = nullptr;
  NodeId id = 0;
  Role role = Role::given;
  bool stored = false;  ///< Something outside its group reads it.
  /// A group runs in the place of its last member, which all the others feed.
  ValueId root = kNone;
  ValueId first_member = kNone;  ///< Set on a root.
  ValueId next_member = kNone;
  uint32_t first_operand = 0;
  uint32_t uses = 0;
};

/// The block's inputs in order, then its operations and constants, each after its operands.
class Values {
 public:
  static constexpr size_t kLargestGroup = 1024;

  Values(const Graph& graph, const Block& block);

  size_t size() const { return values_.size(); }
  const Value& operator[](ValueId value) const { return values_[value]; }
  std::span<const ValueId> operands(ValueId value) const {
    return std::span(operands_).subspan(values_[value].first_operand, values_[value].node->operands.size());
  }
  std::span<const ValueId> outputs() const { return outputs_; }

 private:
  Role role_of(ValueId value) const;
  void form_groups();
  void join_siblings();

  std::vector<Value> values_;
  std::vector<ValueId> operands_;
  std::vector<ValueId> outputs_;
};

}  // namespace loomsplit::tape
