#include "tape/grouping.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "graph/attributes.h"
#include "graph/sum_order.h"
#include "tape/interior.h"
#include "tape/view.h"

namespace loomsplit::tape {
namespace {

/// A loop would read a transposed array's elements one by one, and from as many cache lines.
bool keeps_rows(const Node& transpose) {
  const Shape& shape = transpose.type.shape;
  const auto permutation = permutation_of(transpose);
  int64_t last = -1, greatest = -1;
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    if (shape[axis] > 1) greatest = std::max(greatest, last = permutation[axis]);
  }
  return last == greatest;
}

/// The kernel does as well on scalars, and a loop that reads too many arrays defeats the cache.
bool is_worth_fusing(const Node& add_n) {
  constexpr size_t kMostTerms = 32;
  return add_n.type.elements() > 1 && add_n.operands.size() > 1 && add_n.operands.size() <= kMostTerms;
}

bool reduces_trailing_axes(const Node& reduction, const Type& terms) {
  return is_float(terms.dtype) && terms.elements() > reduction.type.elements() &&
         reduced_axes(reduction)[0] == std::ssize(reduction.type.shape);
}

bool sums_trailing_runs(const Node& partial_sum, const Type& terms) {
  const SumLeaves leaves = SumLeaves::from(partial_sum.attrs);
  const int64_t run = Type{.shape = {terms.shape.begin() + leaves.axis, terms.shape.end()}}.elements();
  return leaves.is_run && leaves.axes[0] + 1 == std::ssize(partial_sum.type.shape) &&
         (run <= leaves.terms || leaves.terms % kLeafMultiple == 0);
}

}  // namespace

Grouping::Grouping(const Listing& listing, bool joins_siblings) : listing_(listing) {
  values_.reserve(listing.size());
  for (ValueId value = 0; value < listing.size(); ++value) values_.push_back({&listing.node(value)});
  for (const ValueId output : listing.outputs) values_[output].stored = true;
  for (ValueId value = 0; value < listing.size(); ++value) {
    values_[value].role = role_of(value);
    values_[value].ending = ending_of(value);
    if (values_[value].ending != Ending::none) values_[value].role = Role::fused;
    const Node& node = *values_[value].node;
    values_[value].has_random_bits =
        values_[value].role == Role::fused && node.type.dtype == DType::int64 &&
        (node.op == Op::threefry ||
         std::ranges::any_of(operands(value), [&](ValueId operand) { return values_[operand].has_random_bits; }));
  }
  form_groups();
  if (joins_siblings) join_siblings();
}

Role Grouping::role_of(ValueId value) const {
  const Node& node = *values_[value].node;
  if (listing_[value].form == Form::strips) return Role::call;
  if (listing_.is_input(value) || !has_kernel(node.op)) return Role::given;
  if (listing_[value].form != Form::node) return Role::fused;
  const auto type_of = [&](ValueId operand) -> const Type& { return values_[operand].node->type; };
  if (!fits_a_view(node.type) || !std::ranges::all_of(operands(value), fits_a_view, type_of)) return Role::call;
  switch (node.op) {
    case Op::reshape:
    case Op::broadcast:
    case Op::pad:
    case Op::concatenate:
    case Op::slice:
      return Role::view;
    case Op::transpose:
      return keeps_rows(node) ? Role::view : Role::call;
    case Op::add_n:
      return is_worth_fusing(node) ? Role::fused : Role::call;
    default:
      return is_elementwise(node.op) && !can_fail(node.op, node.type.dtype) ? Role::fused : Role::call;
  }
}

Ending Grouping::ending_of(ValueId value) const {
  const Node& node = *values_[value].node;
  if (listing_[value].form == Form::stack) return Ending::stack;
  if (listing_[value].form != Form::node || values_[value].role == Role::given || is_elementwise(node.op))
    return Ending::none;
  const auto type_of = [&](ValueId operand) -> const Type& { return values_[operand].node->type; };
  if (!fits_a_view(node.type) || !std::ranges::all_of(operands(value), fits_a_view, type_of)) return Ending::none;
  switch (node.op) {
    case Op::sum:
    case Op::max:
    case Op::min:
      return reduces_trailing_axes(node, type_of(operands(value)[0])) ? Ending::reduction : Ending::none;
    case Op::partial_sum:
      return sums_trailing_runs(node, type_of(operands(value)[0])) ? Ending::reduction : Ending::none;
    case Op::pad:
    case Op::concatenate:
      if (!values_[value].stored) return Ending::none;  // It is no output, so it may stay a view.
      [[fallthrough]];
    case Op::dynamic_update_slice:
      return placement_of(listing_, value) ? Ending::placement : Ending::none;
    default:
      return Ending::none;
  }
}

/// Whether its loop reads this operand element for element.
bool Grouping::reads_in_step(ValueId value, size_t operand) const {
  const Value& reader = values_[value];
  if (reader.ending == Ending::placement) return operand == placement_of(listing_, value)->operand;
  return reader.role == Role::fused &&
         (reader.ending != Ending::none ||
          listing_.type(operands(value)[operand]).elements() == reader.node->type.elements());
}

/// A loop's lanes are as wide as its widest value. Storing this one costs little beside making its bits, and gives the
/// work after it twice the lanes.
bool Grouping::narrows_random_bits(ValueId value) const {
  const Node& node = *values_[value].node;
  return node.op == Op::cast && size_of(node.type.dtype) == 4 && values_[operands(value)[0]].has_random_bits;
}

/// Going backwards, an operation joins the first group to read it, if that reads it element for element. All its
/// other readers then run later, so groups form no cycle.
void Grouping::form_groups() {
  struct Readers {
    ValueId first = kNoValue;
    bool fusable = false;
    uint32_t members = 0;
    ValueId last = 0;
    uint32_t kept_alive = 0;  ///< Large arrays that are made after the group's first member, and wait for the group.
  };
  std::vector<Readers> readers(values_.size());
  for (ValueId id = values_.size(); id-- > 0;) {
    Value& value = values_[id];
    if (value.role == Role::given) continue;
    const bool may_join = value.role == Role::fused && value.ending == Ending::none && !narrows_random_bits(id);
    const auto has_room = [](const Readers& group) {
      return group.members < kLargestGroup && group.kept_alive < kMostKeptAlive;
    };
    const bool joins = may_join && readers[id].fusable && has_room(readers[readers[id].first]);
    value.root = joins ? readers[id].first : id;
    value.stored |= !joins;
    if (value.stored && value.role != Role::view && value.node->type.bytes() >= kLargeArrayBytes) {
      ++readers[readers[id].last].kept_alive;
    }
    value.next_member = std::exchange(values_[value.root].first_member, id);
    readers[value.root].members += value.node->op == Op::add_n ? operands(id).size() - 1 : 1;
    for (size_t k = 0; const ValueId operand : operands(id)) {
      ++values_[operand].uses;
      Readers& others = readers[operand];
      const bool fusable = reads_in_step(id, k++);
      if (others.first != kNoValue && others.first != value.root) values_[operand].stored = true;
      others.last = std::max(others.last, value.role == Role::view ? readers[id].last : value.root);
      if (value.root > others.first) continue;
      others.fusable = fusable && (value.root < others.first || others.fusable);
      others.first = value.root;
    }
  }
}

/// Two loops over one array become one, if nothing in the block reads what the first makes. It then runs in the
/// place of the second.
void Grouping::join_siblings() {
  constexpr int64_t kLeastElements = 256, kShortestRow = 64;
  constexpr size_t kMostMembers = 48;  // More would run out of registers, or of streams that the cache follows.
  absl::flat_hash_map<ValueId, ValueId> loaded_by;
  absl::flat_hash_map<ValueId, size_t> groups;  // The sizes of those that may join a later one, by root.
  for (ValueId root = 0; root < values_.size(); ++root) {
    Value& value = values_[root];
    if (is_indexed_update(value.node->op)) loaded_by.clear();  // A read that is put off would force it to copy.
    if (value.role != Role::fused || value.root != root) continue;
    const bool sums = value.ending == Ending::reduction;
    if (!sums && value.ending != Ending::none) continue;
    const Value& last = values_[sums ? operands(root)[0] : root];
    const Type& type = last.node->type;
    if (last.root != root || type.elements() < kLeastElements || type.shape.back() < kShortestRow) continue;

    size_t members = 0;
    absl::InlinedVector<ValueId, 8> loads;
    bool is_uniform = true;
    uint32_t uses = 0, own_uses = 0;
    for (ValueId member = value.first_member; member != kNoValue; member = values_[member].next_member) {
      ++members;
      uses += values_[member].uses;
      for (const ValueId operand : operands(member)) {
        const Value& read = values_[operand];
        is_uniform &= read.node->type.dtype == type.dtype;
        own_uses += read.root == root ? 1 : 0;
        if (read.root != root && read.node->type == type) loads.push_back(operand);
      }
    }
    if (!is_uniform) continue;
    for (const ValueId load : loads) {
      const auto sibling = loaded_by.find(load);
      const auto first = sibling == loaded_by.end() ? groups.end() : groups.find(sibling->second);
      if (first == groups.end() || first->second + members > kMostMembers) continue;
      const ValueId head = values_[first->first].first_member;
      for (ValueId member = head; member != kNoValue; member = values_[member].next_member) values_[member].root = root;
      values_[first->first].next_member = std::exchange(value.first_member, head);
      members += first->second;
      groups.erase(first);
    }
    if (sums || uses > own_uses) continue;
    groups[root] = members;
    for (const ValueId load : loads) loaded_by[load] = root;
  }
}

}  // namespace loomsplit::tape
