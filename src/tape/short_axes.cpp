#include "tape/short_axes.h"

#include <algorithm>

#include "kernels/families.h"

namespace loomsplit::tape {
namespace {

// What can be unrolled.
constexpr int64_t kMostComponents = 64, kMostTerms = 32, kMostProducts = 512;
/// Bounds the recursion that finds a component.
constexpr uint32_t kLongestChain = 200;

// What is worth unrolling for its own sake. Each element of a short last axis is loaded and stored alone.
constexpr int64_t kShortRow = 12, kShortReducedRow = 16, kShortProductRow = 7, kFewProducts = 128;
/// Stored components are written lane by lane, so a row that fills a vector is better left whole.
constexpr int64_t kShortSpreadRow = 7;
/// Each term of a wide product is a stream from memory, and the processor follows only so many.
constexpr int64_t kMostStreams = 12;

using kernels::product;

bool is_arg_reduction(Op op) { return op == Op::argmax || op == Op::argmin; }

ShortAxes unit_axes(const Shape& shape) {
  ShortAxes axes;
  for (size_t axis = 0; axis < shape.size(); ++axis) axes[axis] = shape[axis] == 1;
  return axes;
}

/// Gives the first choice of short axes that suits, trying those with fewer early axes first.
std::optional<ShortAxes> find_axes(const Shape& shape, auto suits) {
  const ShortAxes units = unit_axes(shape);
  for (unsigned bits = 0; bits < 1U << shape.size(); ++bits) {
    if ((ShortAxes(bits) & units) == units && suits(ShortAxes(bits))) return bits;
  }
  return std::nullopt;
}

/// The sizes of the runs of short axes and of others, by turns. The first and the last are of short ones.
Shape runs_of(const Shape& shape, ShortAxes axes) {
  Shape runs = {1};
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    if (shape[axis] == 1) continue;
    if (axes[axis] != (runs.size() % 2 == 1)) runs.push_back(1);
    runs.back() *= shape[axis];
  }
  if (runs.size() % 2 == 0) runs.push_back(1);
  return runs;
}

/// The axes of size 1, and as many last axes as hold no more than this.
ShortAxes last_axes(const Shape& shape, int64_t most_elements) {
  ShortAxes axes = unit_axes(shape);
  for (size_t axis = shape.size(); axis-- > 0 && (most_elements /= shape[axis]) > 0;) axes[axis] = true;
  return axes;
}

/// The last axes, up to one that is worth running along. With too many components, only those of a short row.
ShortAxes axes_after_a_long_one(const Shape& shape) {
  const ShortAxes row = last_axes(shape, kShortRow);
  if (row == unit_axes(shape)) return row;
  ShortAxes axes = row;
  for (size_t axis = shape.size(); axis-- > 0 && shape[axis] <= kShortReducedRow;) axes[axis] = true;
  return runs_of(shape, axes).back() <= kMostComponents ? axes : row;
}

int64_t short_row(const Shape& shape, int64_t most_elements) {
  return runs_of(shape, last_axes(shape, most_elements)).back();
}

class Chooser {
 public:
  Chooser(const Listing& listing, int64_t least_domain) : listing_(listing), least_domain_(least_domain) {}

  std::vector<Unrolling> run() && {
    for (ValueId value = listing_.disposable.size(); value < listing_.size(); ++value) {
      if (listing_.type(value).elements() < least_domain_ || !has_components(value)) continue;
      std::optional<ShortAxes> axes = chosen_.empty() ? std::nullopt : following_an_operand(value);
      if (!axes) axes = for_its_own_sake(value);
      if (!axes || !can_unroll(value, *axes)) continue;
      chosen_.resize(listing_.size());
      chosen_[value].axes = axes;
    }
    if (!chosen_.empty()) follow_readers();
    return std::move(chosen_);
  }

 private:
  const Shape& shape_of(ValueId value) const { return listing_.type(value).shape; }
  const Shape& operand_shape(ValueId value, size_t operand = 0) const {
    return shape_of(listing_.operands(value)[operand]);
  }
  int64_t terms_of(ValueId reduction) const { return product(operand_shape(reduction)) / product(shape_of(reduction)); }
  /// Of a `matmul`, at one point of its domain.
  int64_t products_of(ValueId value, ShortAxes axes) const {
    return operand_shape(value).back() * product(shape_of(value)) / product(domain_of(shape_of(value), axes));
  }

  bool has_components(ValueId value) const {
    const Node& node = listing_.node(value);
    const auto fits = [&](ValueId array) { return fits_a_view(listing_.type(array)); };
    if (listing_.is_input(value) || !fits(value) || !std::ranges::all_of(listing_.operands(value), fits)) return false;
    switch (node.op) {
      case Op::reshape:
      case Op::transpose:
      case Op::broadcast:
      case Op::slice:
      case Op::concatenate:
      case Op::pad:
        return true;
      case Op::matmul:
        return operand_shape(value).back() <= kMostTerms;
      default:
        if (is_reduction(node.op) || is_arg_reduction(node.op)) return terms_of(value) <= kMostTerms;
        return is_elementwise(node.op) && node.op != Op::add_n && !can_fail(node.op, node.type.dtype);
    }
  }

  bool can_unroll(ValueId value, ShortAxes axes) const {
    const Shape domain = domain_of(shape_of(value), axes);
    if (product(domain) < least_domain_ || product(shape_of(value)) > kMostComponents * product(domain)) return false;
    if (listing_.node(value).op == Op::matmul && products_of(value, axes) > kMostProducts) return false;
    for (size_t k = 0; k < listing_.operands(value).size(); ++k) {
      if (!reading_of(listing_, value, axes, k)) return false;
    }
    return true;
  }

  /// The operand's short axes, if the operation reads it at each point of its domain.
  std::optional<ShortAxes> axes_read(ValueId value, ShortAxes axes, size_t operand) const {
    const std::optional<OperandAccess> reading = reading_of(listing_, value, axes, operand);
    if (!reading || reading->domain != domain_of(shape_of(value), axes)) return std::nullopt;
    return reading->axes;
  }

  /// An operation that reads components is unrolled too, unless it would widen them to rows that vectors fit.
  std::optional<ShortAxes> following_an_operand(ValueId value) const {
    const auto operands = listing_.operands(value);
    for (size_t k = 0; k < std::min<size_t>(operands.size(), kMostComponents); ++k) {
      const std::optional<ShortAxes> own = chosen_[operands[k]].axes;
      if (!own) continue;
      const int64_t longest = std::max(kShortRow, runs_of(shape_of(operands[k]), *own).back());
      const auto found = find_axes(shape_of(value), [&](ShortAxes axes) {
        return axes_read(value, axes, k) == own && runs_of(shape_of(value), axes).back() <= longest &&
               can_unroll(value, axes);
      });
      if (found) return found;
    }
    return std::nullopt;
  }

  /// Whether a loop of this block makes it.
  bool is_computed(ValueId value) const {
    const Op op = listing_.node(value).op;
    if (listing_.is_input(value)) return false;
    if (op == Op::reshape) return is_computed(listing_.operands(value)[0]);
    return is_elementwise(op) || (!is_movement(op) && !chosen_.empty() && chosen_[value].axes);
  }

  /// Whether the loops that make its parts should write them in their places, or its rows are too short to copy.
  bool is_worth_stacking(ValueId value) const {
    const Op op = listing_.node(value).op;
    if (op == Op::reshape || op == Op::slice || product(operand_shape(value)) == 1) return false;
    if (op == Op::concatenate &&
        std::ranges::all_of(listing_.operands(value), [&](ValueId part) { return is_computed(part); })) {
      return true;
    }
    return short_row(shape_of(value), kShortRow) > 1 ||
           (op == Op::transpose && short_row(operand_shape(value), kShortRow) > 1);
  }

  std::optional<ShortAxes> for_a_product(ValueId value) const {
    const Shape& shape = shape_of(value);
    const size_t rows = shape.size() - 2, columns = shape.size() - 1;
    ShortAxes axes = unit_axes(shape);
    axes[rows] = shape[rows] <= kMostTerms;
    axes[columns] = shape[columns] <= kShortProductRow;
    const bool is_wide = axes[rows] && shape[columns] > kMostTerms && operand_shape(value).back() <= kMostStreams;
    const bool is_narrow = axes[columns] && operand_shape(value).back() <= kShortReducedRow;
    if (!(is_wide || is_narrow) || products_of(value, axes) > kFewProducts) return std::nullopt;
    return axes;
  }

  std::optional<ShortAxes> for_its_own_sake(ValueId value) const {
    const Node& node = listing_.node(value);
    const Shape& shape = node.type.shape;
    if (node.op == Op::matmul) return for_a_product(value);
    const ShortAxes last = axes_after_a_long_one(shape);
    if (is_reduction(node.op) || is_arg_reduction(node.op)) {
      const bool reduces_last_axis = std::ranges::count(node.attrs, operand_shape(value).size() - 1) > 0;
      const int64_t most = is_reduction(node.op) && reduces_last_axis ? kShortReducedRow : kMostTerms;
      return terms_of(value) <= most ? std::optional(last) : std::nullopt;
    }
    if (is_elementwise(node.op)) {
      const auto is_spread = [&](ValueId operand) {
        return product(shape_of(operand)) > 1 && product(shape_of(operand)) < product(shape);
      };
      const bool has_short_rows = short_row(shape, kShortSpreadRow) > 1;
      return has_short_rows && std::ranges::any_of(listing_.operands(value), is_spread) ? std::optional(last)
                                                                                        : std::nullopt;
    }
    if (node.op == Op::slice)
      return short_row(operand_shape(value), kShortRow) > 1 ? std::optional(last) : std::nullopt;
    if (!is_worth_stacking(value)) return std::nullopt;
    return find_axes(shape, [&](ShortAxes axes) { return (axes & last) == last && can_unroll(value, axes); });
  }

  /// Going backwards, unrolls what is only read by components, and leaves views whole if nothing reads them so.
  void follow_readers() {
    struct Readers {
      std::optional<ShortAxes> axes;
      bool need_whole = false;
      uint32_t chain = 0;
    };
    std::vector<Readers> readers(listing_.size());
    for (const ValueId output : listing_.outputs) readers[output].need_whole = true;
    for (ValueId value = listing_.size(); value-- > 0;) {
      auto& [axes, is_stacked] = chosen_[value];
      const Readers own = readers[value];
      if (!axes && own.axes && !own.need_whole && has_components(value) && can_unroll(value, *own.axes))
        axes = own.axes;
      is_stacked = own.need_whole || own.axes != axes || own.chain > kLongestChain;
      if (axes && is_stacked && is_movement(listing_.node(value).op) && !is_worth_stacking(value)) axes.reset();
      const auto operands = listing_.operands(value);
      for (size_t k = 0; k < operands.size(); ++k) {
        Readers& others = readers[operands[k]];
        const std::optional<ShortAxes> read = axes ? axes_read(value, *axes, k) : std::nullopt;
        others.need_whole |= !read || (others.axes && others.axes != read);
        others.axes = read;
        others.chain = std::max(others.chain, is_stacked ? 1 : own.chain + 1);
      }
    }
  }

  const Listing& listing_;
  int64_t least_domain_;
  std::vector<Unrolling> chosen_;
};

}  // namespace

Shape domain_of(const Shape& shape, ShortAxes axes) {
  Shape domain;
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    if (!axes[axis]) domain.push_back(shape[axis]);
  }
  return domain;
}

AxisMap axis_map(const Listing& listing, ValueId value, size_t operand) {
  const Node& node = listing.node(value);
  const size_t rank = listing.type(listing.operands(value)[operand]).shape.size(), result_rank = node.type.shape.size();
  AxisMap map(rank);
  if (is_reduction(node.op) || is_arg_reduction(node.op)) {
    for (size_t axis = 0, kept = 0; axis < rank; ++axis) {
      if (std::ranges::count(node.attrs, axis) == 0) map[axis] = kept++;
    }
  } else if (node.op == Op::transpose) {
    for (size_t axis = 0; axis < rank; ++axis) map[permutation_of(node)[axis]] = axis;
  } else {
    for (size_t axis = 0; axis < rank; ++axis) map[axis] = result_rank - rank + axis;
    if (node.op == Op::matmul) map[rank - 1 - operand].reset();
  }
  return map;
}

std::optional<OperandAccess> reading_of(const Listing& listing, ValueId value, ShortAxes axes, size_t operand) {
  const Node& node = listing.node(value);
  const Shape &result = node.type.shape, &shape = listing.type(listing.operands(value)[operand]).shape;
  if (node.op == Op::reshape) {
    const Shape runs = runs_of(result, axes);
    const auto own = find_axes(shape, [&](ShortAxes some) { return runs_of(shape, some) == runs; });
    return own ? std::optional(OperandAccess{*own, domain_of(result, axes)}) : std::nullopt;
  }
  const bool broadcasts = is_elementwise(node.op) || node.op == Op::broadcast || node.op == Op::matmul;
  const AxisMap map = axis_map(listing, value, operand);
  OperandAccess reading;
  Shape along_result(result.size(), 1);
  for (size_t axis = 0, least = 0; axis < shape.size(); ++axis) {
    const bool is_in_domain = map[axis] && !axes[*map[axis]];
    reading.axes[axis] = !is_in_domain || shape[axis] == 1;
    if (!is_in_domain) continue;
    const bool is_moved = (!broadcasts && shape[axis] != result[*map[axis]]) ||
                          (node.op == Op::slice && slice_along(node, axis).step != 1);
    if (is_moved || *map[axis] < least) return std::nullopt;
    least = *map[axis];
    along_result[least] = shape[axis];
  }
  reading.domain = domain_of(along_result, axes);
  return reading;
}

std::vector<Unrolling> choose_unrolling(const Listing& listing, int64_t least_domain) {
  return Chooser(listing, least_domain).run();
}

}  // namespace loomsplit::tape
