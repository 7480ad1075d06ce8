#include "graph/shape_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/error.h"
#include "graph/block_factors.h"
#include "graph/hub_sums.h"
#include "graph/lean_matmul.h"
#include "graph/limits.h"
#include "graph/map_form.h"
#include "graph/packed_matrix.h"
#include "graph/picked_slots.h"
#include "graph/rounding_rest.h"
#include "graph/sum_order.h"
#include "graph/window.h"

namespace loomsplit::shape_rules {
namespace {

using Extents = std::span<const int64_t>;

void expect_attrs(const Attrs& attrs, size_t count) {
  require(attrs.size() == count, "expected {} attributes, but got {}", count, attrs.size());
}

void expect_one_dtype(Types operands) {
  for (const Type* operand : operands) require(operand->dtype == operands[0]->dtype, "the dtypes differ");
}

void expect_indices(const Type& type) { require(type.dtype == DType::int64, "indices must be int64"); }

void expect_integers(const Type& type) { require(is_index(type.dtype), "indices must be int64 or int32"); }

size_t checked_axis(const Type& type, int64_t axis) {
  require(axis >= 0 && axis < std::ssize(type.shape), "there is no axis {}", axis);
  return axis;
}

size_t only_axis(const Type& type, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  return checked_axis(type, attrs[0]);
}

/// Bounded, so that sums of such sizes can't overflow.
int64_t checked_size(int64_t size) {
  require(size >= 0 && size <= limits::kMaxArrayBytes, "the size {} is out of range", size);
  return size;
}

void expect_flag(int64_t flag) { require(flag == 0 || flag == 1, "a flag must be 0 or 1, but is {}", flag); }

/// The length of an operand's row for each block.
int64_t block_extent(Types operands, size_t operand, size_t most_axes = 2) {
  const Shape& shape = operands[operand]->shape;
  require(shape.size() >= 2 && shape.size() <= most_axes && operands[0]->shape.size() == 2 &&
              shape[0] == operands[0]->shape[0],
          "each operand needs a row for each block");
  return shape[1];
}

BlockSize checked_size(BlockSize size) {
  require(size.rows > 0 && size.room >= 0 && std::max(size.rows, size.room) <= kMostInABlock,
          "a block can't have {} rows and {} entries", size.rows, size.room);
  return size;
}

/// The operands are a pattern and two arrays of floats.
void expect_blocks(Types operands, BlockSize size) {
  require(block_extent(operands, 0) == checked_size(size).pattern_words(), "the pattern is for other blocks");
  require(is_float(operands[1]->dtype), "the entries must be floats");
  expect_one_dtype(operands.last(2));
}

Shape broadcast_shapes(Extents a, Extents b) {
  if (a.size() < b.size()) std::swap(a, b);
  Shape shape(a.begin(), a.end());
  for (size_t i = 0; i < b.size(); ++i) {
    int64_t& extent = shape[a.size() - b.size() + i];
    require(extent == b[i] || extent == 1 || b[i] == 1, "the shapes don't broadcast");
    if (extent == 1) extent = b[i];
  }
  return shape;
}

void expect_same_but_for(size_t axis, const Shape& a, Shape b) {
  require(a.size() == b.size(), "the numbers of axes differ");
  b[axis] = a[axis];
  require(a == b, "the shapes may differ only along axis {}", axis);
}

/// A block of `sizes`, at computed `starts` in `whole`.
void expect_block(Op op, const Attrs& attrs, const Type& whole, const Shape& sizes, Types starts) {
  const size_t rank = whole.shape.size();
  require(starts.size() == rank && sizes.size() == rank, "each of the {} axes needs a start and a size", rank);
  for (size_t axis = 0; const WindowAxis& along : window_of(op, attrs, whole.shape, sizes)) {
    require(*starts[axis] == Type{DType::int64, {}}, "a start must be an int64 scalar");
    require(sizes[axis] >= 0 && along.span >= sizes[axis] && along.span <= checked_size(along.whole),
            "the size {} doesn't fit in axis {}", sizes[axis], axis);
    require(along.step > 0 && (sizes[axis] - 1) <= along.span / checked_size(along.step) &&
                along.shift >= -along.whole && along.shift <= along.whole,
            "the window doesn't fit in axis {}", axis);
    ++axis;
  }
}

void expect_accumulators(const Type& type) {
  require(!type.shape.empty() && type.shape.back() == kAccumulatorWords, "an accumulator has {} words",
          kAccumulatorWords);
}

/// With so many elements along its axis, and a new first axis for the two parts.
Type spectrum(Types operands, const Attrs& attrs, bool is_halved) {
  Type result = *operands[0];
  require(*operands.back() == result, "the parts must have one shape and dtype");
  int64_t& length = result.shape[only_axis(result, attrs)];
  require(length > 0 && length <= limits::kMaxTransformLength, "a transform can't have {} elements", length);
  if (is_halved) length = length / 2 + 1;
  result.shape.insert(result.shape.begin(), 2);
  return result;
}

int64_t checked_slots(int64_t slots) {
  require(slots > 0 && slots <= limits::kMaxSlots, "a row can't have {} slots", slots);
  return slots;
}

int64_t checked_block(int64_t side) {
  require(side > 0 && side <= 1024, "a block can't have a side of {}", side);
  return side;
}

/// The shape of the last operand, which has a row of entries for each slot.
const Shape& expect_entries(Types operands) {
  const Shape& b = operands.back()->shape;
  require(operands[1]->dtype == DType::float64 && operands.back()->dtype == DType::float64, "it needs float64 entries");
  require(b.size() == 4 && b[3] > 1 && b[1] <= INT32_MAX / 4 / std::max<int64_t>(b[2], 1),
          "each slot needs a row of entries");
  require(*operands[0] == Type{DType::int32, {b[0]}}, "each row needs an int32 count");
  return b;
}

}  // namespace

Type elementwise(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  expect_one_dtype(operands);
  Type result = *operands[0];
  for (const Type* operand : operands.subspan(1)) result.shape = broadcast_shapes(result.shape, operand->shape);
  return result;
}

Type predicate(Types operands, const Attrs& attrs) { return {DType::boolean, elementwise(operands, attrs).shape}; }

Type cast(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  require(attrs[0] >= 0 && attrs[0] < int64_t{kDTypeCount}, "there is no dtype number {}", attrs[0]);
  const auto dtype = static_cast<DType>(attrs[0]);
  require(!is_complex(dtype), "it can't give {}", name_of(dtype));
  return {dtype, operands[0]->shape};
}

Type bitcast(Types operands, const Attrs& attrs) {
  const Type result = cast(operands, attrs);
  const DType from = operands[0]->dtype;
  require(size_of(from) == size_of(result.dtype) && is_float(from) != is_float(result.dtype), "it can't give {}",
          name_of(result.dtype));
  return result;
}

Type complex_part(Types operands, const Attrs& attrs) {
  return {computed_as(operands[0]->dtype), elementwise(operands, attrs).shape};
}

Type complex(Types operands, const Attrs& attrs) {
  const Type parts = elementwise(operands, attrs);
  return {parts.dtype == DType::float64 ? DType::complex128 : DType::complex64, parts.shape};
}

Type where(Types operands, const Attrs& attrs) {
  require(operands[0]->dtype == DType::boolean, "the condition must be bool");
  const Type chosen = elementwise(operands.subspan(1), attrs);
  return {chosen.dtype, broadcast_shapes(operands[0]->shape, chosen.shape)};
}

Type add_n(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  for (const Type* term : operands) require(*term == *operands[0], "the terms must have one shape and dtype");
  return *operands[0];
}

Type add_rows(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  Type result = *operands[0];
  require(!result.shape.empty() && result.shape[0] > 0, "it needs a row");
  result.shape.erase(result.shape.begin());
  return result;
}

Type reduce(Types operands, const Attrs& attrs) {
  require(std::ranges::adjacent_find(attrs, std::greater_equal{}) == attrs.end(), "axes must ascend, and not repeat");
  Type result = *operands[0];
  for (auto axis = attrs.rbegin(); axis != attrs.rend(); ++axis) {
    result.shape.erase(result.shape.begin() + checked_axis(result, *axis));
  }
  return result;
}

Type reduce_nonempty(Types operands, const Attrs& attrs) {
  Type result = reduce(operands, attrs);
  for (const int64_t axis : attrs) require(operands[0]->shape[axis] > 0, "axis {} is empty", axis);
  return result;
}

Type arg_reduce(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  return {DType::int64, reduce_nonempty(operands, attrs).shape};
}

Type along_axis(Types operands, const Attrs& attrs) {
  only_axis(*operands[0], attrs);
  return *operands[0];
}

Type argsort(Types operands, const Attrs& attrs) { return {DType::int64, along_axis(operands, attrs).shape}; }

Type top_k(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  Shape shape = operands[0]->shape;
  require(!shape.empty(), "a scalar has no last axis");
  require(attrs[0] >= 0 && attrs[0] <= shape.back(), "k is {}, but must be from 0 to {}", attrs[0], shape.back());
  shape.back() = attrs[0];
  return {DType::int64, shape};
}

Type matmul(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  expect_one_dtype(operands);
  const Extents a = operands[0]->shape, b = operands[1]->shape;
  require(a.size() >= 2 && b.size() >= 2, "each operand needs two axes or more");
  require(a.back() == b[b.size() - 2], "the inner sizes {} and {} differ", a.back(), b[b.size() - 2]);
  Shape shape = broadcast_shapes(a.first(a.size() - 2), b.first(b.size() - 2));
  shape.insert(shape.end(), {a[a.size() - 2], b.back()});
  return {operands[0]->dtype, shape};
}

Type partial_sum(Types operands, const Attrs& attrs) {
  require(attrs.size() > 3, "expected more than 3 attributes, but got {}", attrs.size());
  const SumLeaves leaves = SumLeaves::from(attrs);
  const Shape &terms = operands[0]->shape, sums = reduce(operands, leaves.axes).shape;
  require(leaves.sums(leaves.axis), "the leaves lie along axis {}, which isn't summed", leaves.axis);
  require(leaves.terms > 0 && leaves.terms <= kMostShortTerms, "a leaf can't have {} terms", leaves.terms);
  for (int64_t axis = leaves.axis + 1; axis < std::ssize(terms); ++axis) {
    require(terms[axis] <= 1 || leaves.sums(axis) == leaves.is_run, "the leaves don't suit axis {}", axis);
  }
  return accumulators_for(sums);
}

Type partial_matmul(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const Shape sums = matmul(operands, {}).shape;
  require(attrs[0] == 0 || sums.back() <= 1, "a piece has more columns than the whole");
  return accumulators_for(sums);
}

Type lean_matmul(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, LeanProduct().attrs().size());
  const LeanProduct form = LeanProduct::from(attrs);
  const bool has_third = form.filling != LeanProduct::neither || form.is_scaled(operands.size());
  require(operands.size() == (has_third ? 3 : 2), "only a filling operand has a counter");
  std::array wide = {*operands[0], *operands[1]};
  if (LeanProduct::are_bytes(wide[0].dtype, wide[1].dtype)) wide[0].dtype = DType::int32;
  for (const int k : {0, 1}) {
    Shape& shape = wide[k].shape;
    if ((k == 0 ? form.is_transposed : form.is_second_transposed) && shape.size() > 1)
      std::swap(shape.back(), shape[shape.size() - 2]);
    if (LeanProduct::can_widen(wide[k].dtype)) wide[k].dtype = wide[1 - k].dtype;
  }
  const std::array<const Type*, 2> factors = {&wide[0], &wide[1]};
  return form.is_partial ? partial_matmul(factors, {form.has_runs}) : matmul(factors, {});
}

Type merge_sums(Types operands, const Attrs& attrs) {
  expect_accumulators(*operands[0]);
  return add_n(operands, attrs);
}

Type round_sum(Types operands, const Attrs& attrs) {
  expect_accumulators(*operands[0]);
  Type result = cast(operands, attrs == rounding_rest_attrs() ? Attrs{attrs[0]} : attrs);
  require(is_float(result.dtype) && !is_for_storage(result.dtype), "it can't give {}", name_of(result.dtype));
  result.shape.pop_back();
  return result;
}

Type all_reduce(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const auto is = [&](auto... ops) { return ((attrs[0] == static_cast<int64_t>(ops)) || ...); };
  require(is(Op::add_n, Op::merge_sums, Op::max, Op::min, Op::any, Op::all), "it can't combine terms in that way");
  if (is(Op::add_n, Op::merge_sums)) return infer_type(static_cast<Op>(attrs[0]), operands, {});
  infer_type(static_cast<Op>(attrs[0]), operands.first(1), {});
  return add_n(operands, {});
}

Type reshape(Types operands, const Attrs& attrs) {
  Type result{operands[0]->dtype, attrs};
  validate(result);
  if (result.elements() != operands[0]->elements()) {
    fail(ErrorKind::invalid, "{} has another number of elements", to_string(result));
  }
  return result;
}

Type shard(Types operands, const Attrs& attrs) {
  reduce(operands, attrs);
  return *operands[0];
}

Type transpose(Types operands, const Attrs& attrs) {
  Attrs axes(operands[0]->shape.size());
  std::iota(axes.begin(), axes.end(), 0);
  require(std::ranges::is_permutation(attrs, axes), "each of the {} axes must be named once", axes.size());
  Type result{operands[0]->dtype, {}};
  for (const int64_t axis : attrs) result.shape.push_back(operands[0]->shape[axis]);
  return result;
}

Type broadcast(Types operands, const Attrs& attrs) {
  require(broadcast_shapes(operands[0]->shape, attrs) == attrs, "it doesn't broadcast to [{}]", fmt::join(attrs, ","));
  return {operands[0]->dtype, attrs};
}

Type slice(Types operands, const Attrs& attrs) {
  Type result = *operands[0];
  expect_attrs(attrs, 3 * result.shape.size());
  for (size_t axis = 0; axis < result.shape.size(); ++axis) {
    const int64_t start = attrs[3 * axis], step = attrs[3 * axis + 1], count = attrs[3 * axis + 2];
    const int64_t extent = result.shape[axis], longest_step = std::max<int64_t>(extent, 1);
    require(step != 0 && step >= -longest_step && step <= longest_step, "the step {} is out of range", step);
    const bool fits =
        start >= 0 && count >= 0 &&
        (count == 0 ? start <= extent
                    : start < extent && count - 1 <= (step > 0 ? extent - 1 - start : start) / std::abs(step));
    require(fits, "{} elements from {} in steps of {} don't fit in axis {}", count, start, step, axis);
    result.shape[axis] = count;
  }
  return result;
}

Type concatenate(Types operands, const Attrs& attrs) {
  expect_one_dtype(operands);
  Type result = *operands[0];
  const size_t axis = only_axis(result, attrs);
  for (const Type* part : operands.subspan(1)) {
    expect_same_but_for(axis, result.shape, part->shape);
    result.shape[axis] = checked_size(result.shape[axis] + part->shape[axis]);
  }
  return result;
}

Type pad(Types operands, const Attrs& attrs) {
  Type result = *operands[0];
  expect_attrs(attrs, 2 * result.shape.size());
  require(*operands[1] == Type{result.dtype, {}}, "the fill must be a scalar of the array's dtype");
  for (size_t i = 0; i < attrs.size(); ++i) result.shape[i / 2] += checked_size(attrs[i]);
  return result;
}

Type iota(Types /*operands*/, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  return {DType::int64, attrs};
}

Type take(Types operands, const Attrs& attrs) {
  Type result = *operands[0];
  const size_t axis = only_axis(result, attrs);
  expect_integers(*operands[1]);
  const auto place = result.shape.erase(result.shape.begin() + axis);
  result.shape.insert(place, operands[1]->shape.begin(), operands[1]->shape.end());
  return result;
}

Type take_along_axis(Types operands, const Attrs& attrs) {
  expect_indices(*operands[1]);
  expect_same_but_for(only_axis(*operands[0], attrs), operands[0]->shape, operands[1]->shape);
  return {operands[0]->dtype, operands[1]->shape};
}

Type dynamic_slice(Types operands, const Attrs& attrs) {
  const size_t rank = operands[0]->shape.size();
  const bool is_piece = has_window(Op::dynamic_slice, attrs, rank);
  const Shape sizes(attrs.begin(), is_piece ? attrs.begin() + rank : attrs.end());
  expect_block(Op::dynamic_slice, attrs, *operands[0], sizes, operands.subspan(1));
  return {operands[0]->dtype, sizes};
}

Type dynamic_update_slice(Types operands, const Attrs& attrs) {
  expect_one_dtype(operands.first(2));
  if (!has_window(Op::dynamic_update_slice, attrs, operands[0]->shape.size())) expect_attrs(attrs, 0);
  expect_block(Op::dynamic_update_slice, attrs, *operands[0], operands[1]->shape, operands.subspan(2));
  return *operands[0];
}

Type segments(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  expect_integers(*operands[1]);
  Type result = *operands[0];
  require(!result.shape.empty() && operands[1]->shape == Shape{result.shape[0]}, "each row needs exactly one id");
  result.shape[0] = attrs[0];
  return result;
}

Type spmv(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  const Type &indptr = *operands[0], &indices = *operands[1], &data = *operands[2];
  for (const Type* operand : operands.first(3))
    require(operand->shape.size() == 1, "the matrix's arrays need one axis");
  Shape shape = operands[3]->shape;
  require(shape.size() == 1 || shape.size() == 2, "x must have one or two axes");
  expect_one_dtype(operands.first(2));
  expect_one_dtype(operands.last(2));
  require(data.dtype != DType::boolean, "the data can't be bool");
  require(indptr.shape[0] > 0, "indptr is empty, but needs one entry more than the matrix has rows");
  require(indices.shape == data.shape, "indices and data differ in length");
  shape[0] = indptr.shape[0] - 1;
  return {data.dtype, shape};
}

Type sparse_diagonal(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 2);
  require(attrs[0] >= -limits::kMaxArrayBytes && attrs[0] <= limits::kMaxArrayBytes, "there is no diagonal {}",
          attrs[0]);
  const Type x{operands[2]->dtype, {checked_size(attrs[1])}};
  return spmv(std::array{operands[0], operands[1], operands[2], &x}, {});
}

Type spmv_transposed(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  Type result = spmv(operands, {});
  require(result.shape[0] == operands[3]->shape[0], "x needs a row for each of the matrix's");
  result.shape[0] = attrs[0];
  return result;
}

Type edge_product(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  Type result = *operands[3];
  result.shape[0] = attrs[0];
  return result;
}

Type one_boolean(Types /*operands*/, const Attrs& /*attrs*/) { return {DType::boolean, {}}; }

Type open_sums(Types /*operands*/, const Attrs& attrs) { return OpenSums::from(attrs).type(); }

Type close_sums(Types /*operands*/, const Attrs& attrs) { return OpenSums::from(attrs).table; }

Type tally(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 3);
  const Extents terms = operands[0]->shape, places = operands[1]->shape;
  expect_integers(*operands[1]);
  require(!places.empty() && places.size() <= terms.size() && std::ranges::equal(places, terms.first(places.size())),
          "each term needs exactly one place");
  require(checked_size(attrs[1]) > 0, "a leaf can't be empty");
  Type result{operands[0]->dtype, {attrs[0]}};
  result.shape.insert(result.shape.end(), terms.begin() + std::ssize(places), terms.end());
  return result;
}

Type partial_tally(Types operands, const Attrs& attrs) { return accumulators_for(tally(operands, attrs).shape); }

Type mark_rows(Types /*operands*/, const Attrs& attrs) { return {DType::int64, {(attrs[2] - attrs[1]) / 64 + 1, 2}}; }

Type list_rows(Types /*operands*/, const Attrs& attrs) { return {DType::int32, {attrs[1]}}; }

Type renumber(Types operands, const Attrs& /*attrs*/) { return {DType::int32, operands[0]->shape}; }

Type find_terms(Types /*operands*/, const Attrs& attrs) { return {DType::int32, {attrs[3]}}; }

Type entry_rows(Types /*operands*/, const Attrs& attrs) { return {DType::int32, {attrs[1]}}; }

Type sort_entries(Types operands, const Attrs& attrs) {
  return {DType::int32, {attrs[2] + 1 + operands[0]->elements()}};
}

Type one_integer(Types /*operands*/, const Attrs& /*attrs*/) { return {DType::int64, {}}; }

Type nothing(Types /*operands*/, const Attrs& /*attrs*/) { return {DType::boolean, {0}}; }

Type as_stated(Types /*operands*/, const Attrs& attrs) {
  return {static_cast<DType>(attrs[0]), {attrs.begin() + 1, attrs.end()}};
}

Type route(Types /*operands*/, const Attrs& attrs) { return {static_cast<DType>(attrs[1]), {attrs[0]}}; }

Type as_first(Types operands, const Attrs& /*attrs*/) { return *operands[0]; }

Type words(Types /*operands*/, const Attrs& attrs) { return {DType::int64, {attrs[0]}}; }

Type pack_pattern(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 3);
  expect_one_dtype(operands);
  return {DType::int32, {packed_pattern_words(operands[0]->elements() - 1, operands[1]->elements())}};
}

Type pack_entries(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const DType dtype = operands[2]->dtype;
  const int64_t before = bytes_before_entries(operands[1]->elements() - 1) / static_cast<int64_t>(size_of(dtype));
  return {dtype, {before + operands[2]->elements()}};
}

Type interior_product(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 2);
  expect_one_dtype(operands.last(2));
  return {operands[1]->dtype, {checked_size(attrs[0])}};
}

Type boundary_product(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  expect_one_dtype(operands.last(4));
  return *operands[0];
}

Type ravel_index(Types operands, const Attrs& attrs) {
  if (attrs.size() != operands.size() + 1) expect_attrs(attrs, operands.size());
  validate(Type{DType::boolean, {attrs.begin(), attrs.begin() + std::ssize(operands)}});
  for (const Type* indices : operands) require(*indices == *operands[0], "the indices must have one shape and dtype");
  return *operands[0];
}

Type scatter(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const Type &x = *operands[0], &places = *operands[1];
  expect_integers(places);
  require(attrs[0] >= 0 && attrs[0] <= std::ssize(x.shape), "it can't index {} axes", attrs[0]);
  Type updates{x.dtype, places.shape};
  updates.shape.insert(updates.shape.end(), x.shape.begin() + attrs[0], x.shape.end());
  require(*operands[2] == updates, "the updates must be {}", to_string(updates));
  return x;
}

Type cholesky(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  const Shape& shape = operands[0]->shape;
  require(shape.size() >= 2 && shape.back() == shape[shape.size() - 2], "the matrix must be square");
  return *operands[0];
}

Type lu(Types operands, const Attrs& attrs) {
  Type result = cholesky(operands, attrs);
  ++result.shape.back();
  return result;
}

Type solve_triangular(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 2);
  for (const int64_t flag : attrs) expect_flag(flag);
  expect_one_dtype(operands);
  const Type a = cholesky(operands.first(1), {});
  expect_same_but_for(a.shape.size() - 1, a.shape, operands[1]->shape);
  return *operands[1];
}

Type qr(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  Type result = *operands[0];
  require(result.shape.size() >= 2, "a matrix needs two axes");
  require(attrs[0] >= 0 && attrs[0] <= result.shape[result.shape.size() - 2], "Q can't have {} columns", attrs[0]);
  result.shape.back() += attrs[0];
  return result;
}

Type lu_panel(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  Type result = *operands[0];
  require(result.shape.size() >= 2 && result.shape.back() <= result.shape.rbegin()[1], "the matrix must not be wide");
  ++result.shape.back();
  return result;
}

Type searchsorted(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  expect_flag(attrs[0]);
  expect_one_dtype(operands);
  require(operands[0]->shape.size() == 1, "the sorted array needs one axis");
  return {DType::int64, operands[1]->shape};
}

Type fft(Types operands, const Attrs& attrs) { return spectrum(operands, attrs, false); }

Type rfft(Types operands, const Attrs& attrs) { return spectrum(operands, attrs, true); }

Type irfft(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 2);
  const Type given = fft(operands, {attrs[0]});
  Type result = *operands[0];
  result.shape[attrs[0]] = attrs[1];
  require(rfft(std::array{&std::as_const(result)}, {attrs[0]}) == given, "the parts are those of another length");
  return result;
}

Type heaviest_columns(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const Shape& shape = operands[0]->shape;
  require(shape.size() == 2 && shape[1] > 0 && shape[1] <= INT32_MAX / 4, "each row needs a list of columns");
  require(*operands[1] == Type{DType::float64, shape}, "each column needs a float64 weight");
  return {DType::float64, {shape[0], 2, checked_slots(attrs[0])}};
}

Type find_slots(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  expect_one_dtype(operands);
  checked_slots(block_extent(operands, 0));
  block_extent(operands, 1, 3);
  require(operands[1]->shape.size() == 3, "each row needs lists of columns");
  return {DType::uint8, operands[1]->shape};
}

Type slot_product(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const Shape &a = operands[1]->shape, &b = operands.back()->shape;
  require(operands[1]->dtype == DType::float64 && operands.back()->dtype == DType::float64, "it needs float64 entries");
  require(a.size() == 4 && b.size() == 5 && a == Shape{b[0], a[1], b[1], b[2]}, "the factors don't fit together");
  require(*operands[0] == Type{DType::int32, {a[0]}}, "each row needs an int32 count");
  const bool has_one_slot = operands.size() == 3 && b[3] == 1 && attrs[0] == 1;
  require(has_one_slot || (operands.size() == 4 && *operands[2] == Type{DType::uint8, {b[0], b[1], b[3]}}),
          "each two blocks need exactly one slot");
  return {DType::float64, {a[0], a[1], checked_slots(attrs[0]), b[4]}};
}

Type merge_rows(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const Shape &a = operands[1]->shape, &b = expect_entries(operands);
  require(a.size() == 4 && a[0] == b[0] && a[2] == b[1] && a[3] > 0 && (b[3] - 1) % a[3] == 0,
          "the factors don't fit together");
  require(*operands[2] == *operands[0], "each row needs an int32 first column");
  return {DType::float64, {a[0], checked_slots(attrs[0]), 1 + checked_block(a[1]) * checked_block((b[3] - 1) / a[3])}};
}

Type mean_with_mirrors(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  const Shape& b = expect_entries(operands);
  const int64_t side = checked_block(attrs[0]);
  require(b[1] > 0 && b[3] == 1 + side * side && operands[1]->shape == Shape{b[0], b[1], b[3]},
          "both need entries with square blocks");
  return {DType::float64, {b[0], side, b[1], side}};
}

Type strongest_link(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  const Shape& shape = operands[1]->shape;
  require(shape.size() == 2 && operands[1]->dtype == DType::uint8 && *operands[2] == Type{DType::int32, shape},
          "each slot needs a uint8 pull and an int32 number");
  require(*operands[0] == Type{DType::int32, {shape[0]}}, "each row needs an int32 count");
  return *operands[0];
}

Type picked_slots(Types operands, const Attrs& attrs) {
  const Type rows = picked_rows(*operands.rbegin()[2], *operands.back());
  std::vector<const Type*> unpicked(operands.begin(), operands.end() - 2);
  unpicked.back() = &rows;
  return infer_type(static_cast<Op>(attrs.back()), unpicked, {attrs.begin(), attrs.end() - 1});
}

Type map(Types operands, const Attrs& attrs) {
  const MapForm form(attrs);
  const Graph body = form.body();
  require(form.mapped <= operands.size() && body.inputs.size() == operands.size(), "its body has other inputs");
  require(!operands[0]->shape.empty(), "a scalar has no rows");
  const auto with_rows = [&](Type type) {
    type.shape.insert(type.shape.begin(), operands[0]->shape[0]);
    return type;
  };
  for (size_t k = 0; k < operands.size(); ++k) {
    const Type& input = body[body.inputs[k].node].type;
    require(*operands[k] == (k < form.mapped ? with_rows(input) : input), "its body takes {}", to_string(input));
  }
  return with_rows(body[body.outputs[0].node].type);
}

Type block_pattern(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  expect_one_dtype(operands);
  const BlockSize size = checked_size({block_extent(operands, 0) - 1, block_extent(operands, 1)});
  return {DType::int32, {operands[0]->shape[0], size.pattern_words()}};
}

Type block_factors(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 1);
  require(attrs[0] >= 0 && attrs[0] <= static_cast<int64_t>(Factorization::definite_ilu),
          "there is no factorization {}", attrs[0]);
  const BlockSize size{block_extent(operands, 2), block_extent(operands, 1)};
  expect_blocks(operands, size);
  return {operands[1]->dtype, {operands[0]->shape[0], size.factor_elements()}};
}

Type block_solve(Types operands, const Attrs& attrs) {
  expect_attrs(attrs, 0);
  const int64_t rows = block_extent(operands, 2, 3);
  expect_blocks(operands, {rows, block_extent(operands, 1) - rows});
  return *operands[2];
}

Type check(Types operands, const Attrs& attrs) {
  if (operands.size() == 1) expect_attrs(attrs, 1);
  require(operands.size() == 1 || (operands.size() == 2 && *operands[1] == Type{DType::int64} && !attrs.empty()),
          "a check has one condition");
  return {DType::boolean, {0}};
}

}  // namespace loomsplit::shape_rules
