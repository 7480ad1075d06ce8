// Typed views of attributes. A node keeps them as a list of numbers, as the graph file does. Only the shape rules and
// this file know what each place in that list means. A view of the wrong operation throws `ErrorKind::internal`.
#pragma once

#include <optional>
#include <span>

#include "graph/block_factors.h"
#include "graph/box_runs.h"
#include "graph/graph.h"

namespace loomsplit {

/// The operation and attributes of a node, or of a kernel's signature.
class Attributed {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  Attributed(const auto& owner) : op_(owner.op), attrs_(owner.attrs) {}

  std::span<const int64_t> of(auto... ops) const { return provided(((op_ == ops) || ...)); }
  std::span<const int64_t> of_family(bool (*is_member)(Op)) const { return provided(is_member(op_)); }

 private:
  std::span<const int64_t> provided(bool fits) const {
    if (!fits) [[unlikely]] {
      refuse();
    }
    return attrs_;
  }
  [[noreturn]] void refuse() const;

  Op op_;
  std::span<const int64_t> attrs_;
};

// Structure.

/// Of a loop or a param.
inline LoopId loop_id_of(Attributed node) { return node.of(Op::loop, Op::param)[0]; }
inline uint32_t branch_id_of(Attributed node) { return node.of(Op::branch)[0]; }
/// A param's among its loop's params, or a result's among its owner's results.
inline size_t position_of(const Node& node) {
  return Attributed(node).of(Op::param, Op::result)[node.op == Op::param ? 1 : 0];
}
/// An `emit`'s name or a `check`'s message, in `Graph::strings`.
inline uint32_t string_of(Attributed node) { return node.of(Op::emit, Op::check)[0]; }
/// The partitioner's `check` of a piece has a second operand: where the piece starts, row-major, in an array of this
/// shape.
inline std::span<const int64_t> checked_shape(Attributed node) { return node.of(Op::check).subspan(1); }
/// Whether it is the `emit` of an `ls.save`.
inline bool is_save(const Node& node) { return node.op == Op::emit && node.attrs.size() > 1; }
/// The partitioner may divide a save into pieces, which follow one another and tile the whole.
struct SavedBox {
  Shape whole;
  Box box;
};
SavedBox saved_box_of(const Graph& graph, const Node& save);
Attrs save_attrs(uint32_t name, const SavedBox& piece);
/// In `Graph::inputs` or `Graph::constants`.
inline uint32_t array_of(Attributed node) { return node.of(Op::input, Op::constant)[0]; }
/// Where an input or constant node starts in its array, in bytes. It is 0 but in the partitioner.
inline int64_t load_offset(const Node& node) {
  const auto attrs = Attributed(node).of(Op::input, Op::constant);
  return attrs.size() > 1 ? attrs[1] : 0;
}
inline Attrs load_attrs(uint32_t array, int64_t offset) { return {array, offset}; }
/// Set if an input or constant node skips bytes of its array. It counts from `load_offset`.
std::optional<Cutout> cutout_of(const Node& node);
void set_cutout(Node& node, const Shape& outer);

/// Which elements of a loop's state, as the user wrote it, a param holds. The boxes of a position, less its mirrors,
/// tile its value.
struct StatePart {
  uint32_t position = 0;
  Box box;
  bool mirror = false;  ///< A copy of what others save.
  /// With more than one row, the param stacks this box of several values along a new first axis. With none, it
  /// holds nothing of the user's, and a restart makes it zeros.
  uint32_t rows = 1;
  std::vector<uint32_t> later_positions;  ///< Of the rows after the first.

  StatePart row(uint32_t index) const { return {index == 0 ? position : later_positions[index - 1], box, mirror}; }
  bool operator==(const StatePart&) const = default;
  void serialize(auto& archive) { archive(position, box, mirror, rows, later_positions); }
};
/// The whole value at the param's own position, unless the partitioner has called `set_part`.
StatePart part_of(const Node& param);
/// Also gives the param its shape.
void set_part(Node& param, LoopId loop, size_t position_in_loop, const StatePart& part);

// Kernels.

inline size_t axis_of(Attributed node) {
  return node.of(Op::argmax, Op::argmin, Op::cumsum, Op::concatenate, Op::take, Op::pick, Op::unpack_rows,
                 Op::take_along_axis, Op::sort, Op::argsort)[0];
}
/// Ascending.
inline std::span<const int64_t> reduced_axes(Attributed node) { return node.of_family(is_reduction); }
inline std::span<const int64_t> hinted_axes(Attributed node) { return node.of(Op::shard); }
/// The operation with which an `all_reduce` combines its terms.
inline Op combiner_of(Attributed node) { return static_cast<Op>(node.of(Op::all_reduce)[0]); }
inline Attrs all_reduce_attrs(Op combiner) { return {static_cast<int64_t>(combiner)}; }
/// For each axis of the result, the operand's.
inline std::span<const int64_t> permutation_of(Attributed node) { return node.of(Op::transpose); }
/// How many leading axes a scatter's places index.
inline size_t indexed_axes(Attributed node) { return node.of_family(is_scatter)[0]; }
struct TallyForm {
  int64_t places = 0;
  int64_t leaf = 1;       ///< Its extent along the first axis of the indices: see `leaf_of_tally`.
  bool from_end = false;  ///< Whether a negative index counts from the end.
};
inline TallyForm tally_of(Attributed node) {
  const auto attrs = node.of(Op::tally, Op::partial_tally);
  return {attrs[0], attrs[1], attrs[2] != 0};
}
struct SparseDiagonal {
  int64_t offset = 0;
  int64_t columns = 0;
};
inline SparseDiagonal diagonal_of(Attributed node) {
  const auto attrs = node.of(Op::sparse_diagonal);
  return {attrs[0], attrs[1]};
}
inline int64_t first_own_column(Attributed node) { return node.of(Op::interior_product)[1]; }
/// The shape in which a `ravel_index` counts.
inline std::span<const int64_t> raveled_shape(const Node& node) {
  return Attributed(node).of(Op::ravel_index).first(node.operands.size());
}
/// The compiler may have a `ravel_index` check the indices of another operation, by that one's rules and in its name.
inline Attrs index_check_attrs(int64_t size, Op checked) { return {size, static_cast<int64_t>(checked)}; }
inline Op checked_by(Attributed ravel, size_t operands) {
  const auto attrs = ravel.of(Op::ravel_index);
  return attrs.size() > operands ? static_cast<Op>(attrs.back()) : Op::ravel_index;
}

/// The compiler may give a `take` or a scatter just a band of the array that it
/// indexes. Indices still count in the whole. Outside the band nothing is written, and reading gives the zero that
/// adding leaves no trace of.
struct Band {
  size_t axis = 0;
  int64_t first = 0;
  int64_t whole_extent = 0;
};
std::optional<Band> band_of(Op op, const Attrs& attrs, size_t rank);
Attrs with_band(Attrs attrs, const Band& band);

struct TriangleForm {
  bool lower = false;
  bool unit_diagonal = false;
};
inline TriangleForm triangle_of(Attributed node) {
  const auto attrs = node.of(Op::solve_triangular);
  return {attrs[0] != 0, attrs[1] != 0};
}

inline Factorization factorization_of(Attributed node) {
  return static_cast<Factorization>(node.of(Op::block_factors)[0]);
}

struct Padding {
  int64_t before = 0;
  int64_t after = 0;
};
inline Padding padding_along(Attributed node, size_t axis) {
  const auto attrs = node.of(Op::pad);
  return {attrs[2 * axis], attrs[2 * axis + 1]};
}
Attrs pad_attrs(std::span<const Padding> axes);
/// Those that widen a box to one around it.
Attrs pad_attrs(const Box& inner, const Box& outer);

/// The indices that a slice takes along one axis.
struct Progression {
  int64_t start = 0;
  int64_t step = 1;
  int64_t count = 0;

  int64_t at(int64_t index) const { return start + index * step; }
  bool is_unbroken() const { return step == 1 || count <= 1; }
};
using Progressions = absl::InlinedVector<Progression, 4>;

inline Progression slice_along(Attributed node, size_t axis) {
  const auto attrs = node.of(Op::slice);
  return {attrs[3 * axis], attrs[3 * axis + 1], attrs[3 * axis + 2]};
}
Progressions progressions_of(Attributed slice);
Progressions progressions_of(const Box& box);
/// What a slice takes of its operand, unless it skips or reverses elements.
std::optional<Box> box_of_slice(Attributed slice);
Attrs slice_attrs(std::span<const Progression> axes);
inline Attrs slice_attrs(const Box& box) { return slice_attrs(progressions_of(box)); }

inline size_t transformed_axis(Attributed node) { return node.of_family(is_fourier)[0]; }

}  // namespace loomsplit
