// Decides which of a block's operations are views, which are fused, and with which others.
#pragma once

#include "tape/listing.h"

namespace loomsplit::tape {

enum class Role : uint8_t {
  given,  ///< An input, a constant, or what strips make.
  view,   ///< Its readers read its operands instead.
  fused,  ///< A member of a group, which is one loop.
  call,   ///< Left to its kernel, or strips.
};

/// What a loop may end in, other than an elementwise operation.
enum class Ending : uint8_t { none, reduction, stack, placement };

struct Value {
  const Node* node = nullptr;
  Role role = Role::given;
  Ending ending = Ending::none;
  bool stored = false;           ///< Something outside its group reads it.
  bool has_random_bits = false;  ///< It is made from `threefry` by elementwise operations on 64 bits.
  /// A group runs in the place of its last member, which all the others feed.
  ValueId root = kNoValue;
  ValueId first_member = kNoValue;  ///< Set on a root.
  ValueId next_member = kNoValue;
  uint32_t uses = 0;
};

class Grouping {
 public:
  static constexpr size_t kLargestGroup = 1024;
  /// A group runs at its last member's place, so a long sum would otherwise hold all its terms at once.
  static constexpr uint32_t kMostKeptAlive = 8;

  /// In a pipeline, a loop that joined another would be done in that one's rim too.
  explicit Grouping(const Listing& listing, bool joins_siblings = true);

  const Value& operator[](ValueId value) const { return values_[value]; }
  /// In order, ending with the root.
  void for_each_member(ValueId root, auto visit) const {
    for (ValueId member = values_[root].first_member; member != kNoValue; member = values_[member].next_member)
      visit(member);
  }

 private:
  std::span<const ValueId> operands(ValueId value) const { return listing_.operands(value); }
  Ending ending_of(ValueId value) const;
  bool reads_in_step(ValueId value, size_t operand) const;
  bool narrows_random_bits(ValueId value) const;
  Role role_of(ValueId value) const;
  void form_groups();
  void join_siblings();

  const Listing& listing_;
  std::vector<Value> values_;
};

}  // namespace loomsplit::tape
