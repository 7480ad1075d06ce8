// Chooses the operations to unroll, and along which axes.
//
// A vector register is no use along an axis of 3. So such an array is treated as separate components, one for each
// index of its short axes. The other axes are its domain. An operation that does the same at each point of the domain
// becomes elementwise operations on components, whatever it does along the short axes.
#pragma once

#include <bitset>

#include "tape/listing.h"
#include "tape/view.h"

namespace loomsplit::tape {

/// Always includes the axes of size 1.
using ShortAxes = std::bitset<kViewRank>;

/// The extents of the other axes.
Shape domain_of(const Shape& shape, ShortAxes axes);

/// For each axis of an operand, the axis of the result that it runs along. Nothing for one that is reduced.
using AxisMap = absl::InlinedVector<std::optional<size_t>, kViewRank>;
/// For any operation that can be unrolled but `reshape`.
AxisMap axis_map(const Listing& listing, ValueId value, size_t operand);

/// How an unrolled operation reads an operand.
struct OperandAccess {
  ShortAxes axes;
  Shape domain;  ///< The reader's, but with 1 where the operand is broadcast.
};
/// Nothing if the operation doesn't keep the points of its domain apart.
std::optional<OperandAccess> reading_of(const Listing& listing, ValueId value, ShortAxes axes, size_t operand);

struct Unrolling {
  std::optional<ShortAxes> axes;  ///< Set if it is unrolled.
  bool is_stacked = false;        ///< Its readers read it as one array.
};
/// For each value. Empty if none is unrolled.
std::vector<Unrolling> choose_unrolling(const Listing& listing, int64_t least_domain);

}  // namespace loomsplit::tape
