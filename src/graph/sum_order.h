// The order in which float sums add their terms. It is part of every graph's meaning:
// see docs/researchers/arithmetic.md.
//
// A long sum is cut into leaves. Each leaf is summed in floating point, and the leaves' sums go into an accumulator
// that ignores their order. A piece of a sum is a box that starts at multiples of the leaf, and ends at one or at the
// array's end. For any cut into pieces, `round_sum(merge_sums(partial_sum(piece)...))` has the bits of the whole `sum`.
// The same holds for `partial_matmul` and pieces of the inner axis.
#pragma once

#include <optional>
#include <span>
#include <utility>

#include "base/rounding.h"
#include "graph/op.h"

namespace loomsplit {

/// Term i of a run goes to lane i modulo the lanes that fit in this many bytes. Lanes start at +0. At the end the
/// upper half of the lanes is added to the lower half until one is left.
constexpr int64_t kLaneBytes = 128;

/// A sum with more terms than this for each element of its result is long. No leaf has more.
constexpr int64_t kMostShortTerms = 2048;

/// The terms in a leaf of a long row or a long product.
constexpr int64_t kLeafLength = 512;

/// Where a run has several leaves, the length of each but the last is a multiple of this.
constexpr int64_t kLeafMultiple = 64;

/// The last extent of an array of accumulators.
constexpr int64_t kAccumulatorWords = 5;

inline Type accumulators_for(Shape sums) {
  sums.push_back(kAccumulatorWords);
  return {DType::int64, sums};
}

constexpr int64_t leaves_of(int64_t length, int64_t leaf) { return divide_up(length, leaf); }

/// Given the trailing axes that a short sum reduces, the length of the rows that it sums first. The rows' sums are
/// then summed as a run. Keeping long rows apart lets a fused stencil sum each row as it goes.
constexpr int64_t summed_row_length(std::span<const int64_t> extents) {
  constexpr int64_t kShortestRow = 128;
  int64_t length = 1;
  for (size_t axis = extents.size(); axis > 0 && length < kShortestRow; --axis) length *= extents[axis - 1];
  return length;
}

/// The attributes of `partial_sum`.
struct SumLeaves {
  int64_t axis = 0;   ///< A leaf has one index of each axis before this one.
  int64_t terms = 1;  ///< In a full leaf.
  /// A leaf is a run of the elements of `axis` and all later axes. Otherwise it lies along `axis` alone, and is summed
  /// in index order.
  bool is_run = true;
  Attrs axes;  ///< Those that are summed.

  /// Nothing for a short sum.
  static std::optional<SumLeaves> of_sum(const Shape& terms, const Attrs& axes);
  static SumLeaves from(const Attrs& attrs) {
    return {attrs[0], attrs[1], attrs[2] != 0, {attrs.begin() + 3, attrs.end()}};
  }
  Attrs attrs() const;
  bool sums(int64_t some_axis) const;
};

/// The leaf's extent along each axis of the operand, 1 for those that are kept. Nothing for a short sum.
std::optional<Shape> leaf_of_sum(const Shape& terms, const Attrs& axes);
/// The leaf's extent along the inner axis of a `matmul`. Nothing for a short one.
std::optional<int64_t> leaf_of_product(const Shape& a, const Shape& b);

/// Whether float terms are added to their places by a `tally`, and if so the leaf's extent along the first axis of the
/// indices. Each leaf is added into a table of zeros in index order, and the tables go into accumulators.
std::optional<int64_t> leaf_of_tally(const Shape& indices, int64_t places, bool indices_are_computed);

/// The operation and its attributes for every piece of a long `sum`, `matmul` or `tally`, from its whole operands.
std::pair<Op, Attrs> partial_of(Op op, const Attrs& attrs, const Shape& first, const Shape& last);
Attrs partial_sum_attrs(const Shape& whole, const Attrs& axes);
Attrs partial_matmul_attrs(const Shape& whole_a, const Shape& whole_b);

}  // namespace loomsplit
