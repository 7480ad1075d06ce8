#include "tape/row_cut.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "graph/attributes.h"
#include "graph/lean_matmul.h"
#include "graph/map_form.h"
#include "graph/sum_order.h"

namespace loomsplit::tape {
namespace {

using Joining = RowCut::Joining;

/// Fewer rows of a product wouldn't repay reading the other matrix again.
constexpr int64_t kRowsOfAProduct = 64;
/// It takes so many times more to repay a matrix that the cache doesn't hold.
constexpr int64_t kUncachedBytes = 1 << 20, kBulkOfALargeProduct = 4;
constexpr int64_t kSmallMatrixBytes = 16 << 10;
/// Keeps the strips' results small beside what they reduce.
constexpr int64_t kRowsOfAReduction = 16;
/// The kernel reduces this many matrices at once, if their rows are narrow.
constexpr int64_t kRowsSideBySide = 4, kNarrowRow = 8;
/// Each strip of a tally clears and merges a table of accumulators.
constexpr int64_t kLeavesOfATally = 8;
/// A leaf's columns of so many rows still fit in the cache.
constexpr int64_t kMostRowsOfAWideMatrix = 128;

class Cutter {
 public:
  Cutter(const Listing& listing, const RowAxes& axes, ValueId value)
      : listing_(listing),
        axes_(axes),
        node_(listing.node(value)),
        form_(listing[value].form),
        operands_(listing.operands(value)),
        axis_(axes.of(value)) {
    cut_.cuts_operand.resize(operands_.size());
  }

  std::optional<RowCut> run() && {
    const auto is_empty = [&](ValueId operand) { return listing_.type(operand).elements() == 0; };
    if (node_.type.elements() == 0 || std::ranges::any_of(operands_, is_empty) || !choose()) return std::nullopt;
    if (cut_.joining == Joining::rows && !has_rows(node_.type.shape, axis_)) return std::nullopt;
    for (size_t k = 0; k < operands_.size(); ++k) {
      if (!cut_.cuts_operand[k]) continue;
      if (!has_rows(shape_of(k), axes_.of(operands_[k])) || (axes_.is_inner(operands_[k]) && !takes_inner_rows()))
        return std::nullopt;
    }
    return std::move(cut_);
  }

 private:
  const Shape& shape_of(size_t operand) const { return listing_.type(operands_[operand]).shape; }
  size_t rank() const { return node_.type.shape.size(); }

  bool has_rows(const Shape& shape, size_t axis) {
    if (axis == shape.size()) return false;
    cut_.parts = std::gcd(cut_.parts, shape[axis]);
    return true;
  }

  bool takes_inner_rows() const {
    const Op op = node_.op;
    return form_ == Form::node && !cut_.wide_operand &&
           (is_elementwise(op) || op == Op::transpose || op == Op::slice || op == Op::matmul ||
            op == Op::partial_matmul);
  }

  /// Cuts an operand along this axis, if that has its rows.
  bool cut(size_t operand, size_t axis) { return cut_.cuts_operand[operand] = axes_.of(operands_[operand]) == axis; }
  bool cut(size_t operand) { return cut_.cuts_operand[operand] = true; }

  /// Cuts the operands that aren't broadcast along the result's rows.
  bool cut_aligned() {
    for (size_t k = 0; k < operands_.size() && axis_ < rank(); ++k) {
      const size_t missing = rank() - shape_of(k).size();
      if (axis_ >= missing && shape_of(k)[axis_ - missing] > 1 && !cut(k, axis_ - missing)) return false;
    }
    return true;
  }

  bool cut_all() {
    for (size_t k = 0; k < operands_.size(); ++k) cut(k);
    return true;
  }

  bool cut_sum(const SumLeaves& leaves) {
    const Shape& terms = shape_of(0);
    const auto axis = static_cast<int64_t>(outermost_axis(terms));
    if (!leaves.sums(axis)) return axis < leaves.axis && cut(0);
    cut_.joining = Joining::merging;
    if (axis < leaves.axis) return cut(0);
    const int64_t row = leaves.is_run ? listing_.type(operands_[0]).elements() / terms[axis] : 1;
    cut_.granule = leaves.terms / std::gcd(leaves.terms, row);
    return (leaves.is_run || axis == leaves.axis) && cut(0);
  }

  bool cut_reduction() {
    if (std::ranges::count(node_.attrs, outermost_axis(shape_of(0))) == 0) {
      if (axis_ + 1 < rank() && node_.type.shape.back() <= kNarrowRow) cut_.granule = kRowsSideBySide;
      return cut(0);
    }
    if (node_.op == Op::sum && is_float(node_.type.dtype)) {
      const std::optional<SumLeaves> leaves = SumLeaves::of_sum(shape_of(0), node_.attrs);
      return leaves && cut_sum(*leaves);
    }
    cut_.joining = Joining::reducing;
    if (node_.type.elements() > 1) cut_.granule = kRowsOfAReduction;
    return is_reduction(node_.op) && cut(0);
  }

  /// Each strip adds to all the result's accumulators, which a short side of it keeps cheap, or a taller strip.
  bool cut_inner_axis(bool is_transposed = false) {
    const size_t a_axis = shape_of(0).size() - (is_transposed ? 2 : 1), b_axis = shape_of(1).size() - 2;
    const int64_t rows = shape_of(0)[is_transposed ? a_axis + 1 : a_axis - 1];
    cut_.joining = Joining::merging;
    const int64_t leaves = divide_up(2 * std::min(rows, shape_of(1).back()), kRowsOfAProduct);
    cut_.granule = kLeafLength * std::bit_ceil<uint64_t>(leaves);
    return (leaves <= 1 || std::max(rows, shape_of(1).back()) < 4 * kRowsOfAProduct) && cut(0, a_axis) &&
           cut(1, b_axis);
  }

  bool lies_in_an_input(ValueId value) const {
    if (listing_.is_input(value)) return true;
    const Op op = listing_.node(value).op;
    return (op == Op::reshape || op == Op::slice) && lies_in_an_input(listing_.operands(value)[0]);
  }

  /// A wide matrix times a column, or a row times a wide matrix. One that the block computes does better by rows.
  bool cut_columns() {
    const Shape &a = shape_of(0), &b = shape_of(1);
    if (a.size() != 2 || b.size() != 2 || (a[0] == 1) == (b[1] == 1) || !is_float(listing_.type(operands_[0]).dtype))
      return false;
    const size_t wide = a[0] == 1 ? 1 : 0;
    const LeanProduct form = LeanProduct::of(node_.op, node_.attrs, b);
    if (shape_of(wide)[0] > kMostRowsOfAWideMatrix || shape_of(wide)[1] <= kMostShortTerms || form.is_transposed ||
        form.is_second_transposed || form.filling == static_cast<LeanProduct::Operand>(1 - wide) ||
        (wide == 1 && form.is_partial) || !lies_in_an_input(operands_[wide])) {
      return false;
    }
    cut_.wide_operand = wide;
    cut_.granule = kLeafLength;
    if (wide == 0) cut_.joining = Joining::merging;
    return wide == 1 || cut(1);
  }

  bool is_long_product(const Shape& a) const { return is_float(node_.type.dtype) && leaf_of_product(a, shape_of(1)); }

  bool cut_product() {
    const bool has_inner_rows = axes_.of(operands_[0]) + 1 == shape_of(0).size();
    if (is_long_product(shape_of(0)) && has_inner_rows) return cut_inner_axis();
    if (axis_ + 2 <= rank()) return cut_rows_of_product();
    cut_.granule = kRowsOfAProduct;
    // A last strip of one column would be a dot product, which has another order.
    return axis_ + 1 == rank() && node_.type.shape.back() % kRowsOfAProduct != 1 && cut(1, shape_of(1).size() - 1);
  }

  /// Along a batch axis or the first operand's rows. Strips that all read one second operand must be tall enough.
  bool cut_rows_of_product() {
    const Shape& shape = node_.type.shape;
    const bool is_batch = axis_ + 2 < rank();
    if (!(is_batch ? cut_aligned() : cut(0, shape_of(0).size() - 2))) return false;
    const int64_t shared_bytes = cut_.cuts_operand[1] ? 0 : listing_.type(operands_[1]).bytes();
    if (shape.back() == 1 || (is_batch && shared_bytes < kSmallMatrixBytes)) return true;
    if (shared_bytes > kUncachedBytes) cut_.bulk = kBulkOfALargeProduct;
    const int64_t rows = std::reduce(shape.begin() + axis_ + 1, shape.end() - 1, int64_t{1}, std::multiplies());
    cut_.granule = std::bit_ceil<uint64_t>(divide_up(cut_.bulk * kRowsOfAProduct, rows));
    return true;
  }

  bool cut_lean_product() {
    const LeanProduct form = LeanProduct::from(node_.attrs);
    if (form.filling != LeanProduct::neither) return false;
    if (!form.is_partial && axis_ + 2 + form.is_transposed <= rank()) return cut_rows_of_product();
    return form.is_transposed && !form.is_second_transposed &&
           (form.is_partial || is_long_product({shape_of(0).rbegin()[1]})) && cut_inner_axis(true);
  }

  bool cut_take() {
    if (axis_ < axis_of(node_)) return cut(0, axis_) && (operands_.size() == 2 || cut(2, axis_));
    return axis_ < axis_of(node_) + shape_of(1).size() && cut(1);
  }

  bool cut_map() {
    const MapForm form(node_.attrs);
    cut_.granule = form.lanes;
    for (size_t k = 0; k < form.mapped; ++k) cut(k);
    return axis_ == 0;
  }

  bool choose() {
    if (form_ == Form::stack) return (node_.attrs[0] >> axis_ & 1) == 0 && cut_all();
    if (form_ == Form::pairwise || is_elementwise(node_.op)) return cut_aligned();
    if (is_reduction(node_.op)) return cut_reduction();
    if (is_scatter(node_.op)) {
      cut_.joining = Joining::in_place;
      return cut(1) && cut(2, outermost_axis(shape_of(1)));
    }
    switch (node_.op) {
      case Op::reshape:
        return cut(0);
      case Op::broadcast:
        return cut_aligned();
      case Op::transpose:
        return axis_ < rank() && cut(0, permutation_of(node_)[axis_]);
      case Op::slice:
        return axis_ < rank() && slice_along(node_, axis_).step == 1 && shape_of(0)[axis_] == node_.type.shape[axis_] &&
               cut(0, axis_);
      case Op::pad:
        return axis_ < rank() && shape_of(0)[axis_] == node_.type.shape[axis_] && cut(0, axis_);
      case Op::concatenate:
        return axis_ < axis_of(node_) && cut_all();
      case Op::argmax:
      case Op::argmin:
        return cut_reduction();
      case Op::cumsum:
      case Op::sort:
      case Op::argsort:
        return axis_ < axis_of(node_) && cut(0);
      case Op::top_k:
        return axis_ + 1 < rank() && cut(0);
      case Op::searchsorted:
        return cut(1);
      case Op::heaviest_columns:
      case Op::find_slots:
      case Op::slot_product:
      case Op::merge_rows:
      case Op::mean_with_mirrors:
      case Op::strongest_link:
        return axis_ == 0 && cut_all();
      case Op::picked_slots:
        for (size_t k = 0; k + 2 < operands_.size(); ++k) cut(k);
        return axis_ == 0;
      case Op::map:
        return cut_map();
      case Op::eigh:
      case Op::svd:
      case Op::qr:
      case Op::lu:
      case Op::lu_panel:
      case Op::cholesky:
      case Op::solve_triangular:
        return axis_ + 2 < rank() && cut_aligned();
      case Op::partial_sum:
        return cut_sum(SumLeaves::from(node_.attrs));
      case Op::partial_matmul:
        return cut_columns() || cut_inner_axis();
      case Op::matmul:
        return cut_columns() || cut_product();
      case Op::lean_matmul:
        return cut_columns() || cut_lean_product();
      case Op::tally:
      case Op::partial_tally:
        cut_.joining = Joining::merging;
        cut_.granule = kLeavesOfATally * tally_of(node_).leaf;
        return cut(0, 0) && cut(1, 0);
      case Op::ravel_index:
        return cut_all();
      case Op::pick:
      case Op::take:
        return cut_take();
      case Op::take_along_axis:
        return axis_ < axis_of(node_) && cut_aligned();
      default:
        return false;
    }
  }

  const Listing& listing_;
  const RowAxes& axes_;
  const Node& node_;
  Form form_;
  std::span<const ValueId> operands_;
  size_t axis_;  ///< Of the result's rows.
  RowCut cut_;
};

}  // namespace

RowAxes::RowAxes(const Listing& listing, const std::vector<bool>& fixed) : listing_(listing) {
  for (ValueId value = 0; value < listing.size(); ++value) {
    const bool may_move = !fixed[value] && !listing.is_input(value);
    axes_.push_back((may_move ? follow(value) : std::nullopt).value_or(outermost_axis(listing.type(value).shape)));
  }
}

std::optional<size_t> RowAxes::follow(ValueId value) const {
  const Node& node = listing_.node(value);
  const size_t rank = node.type.shape.size();
  if (listing_[value].form == Form::stack) {
    const auto first_long = static_cast<size_t>(std::countr_one<uint64_t>(node.attrs[0]));
    return first_long < rank && node.type.shape[first_long] > 1 ? std::optional(first_long) : std::nullopt;
  }
  if (listing_[value].form != Form::node) return std::nullopt;
  for (size_t k = 0; const ValueId operand : listing_.operands(value)) {
    const Shape& shape = listing_.type(operand).shape;
    const size_t axis = of(operand), kept_by_a_product = shape.size() + k++ - 2;
    if (node.op == Op::transpose && axis < rank && shape[axis] == std::ranges::max(shape))
      return std::ranges::find(permutation_of(node), axis) - permutation_of(node).begin();
    const bool is_kept =
        is_elementwise(node.op) || node.op == Op::slice || (node.op == Op::matmul && axis == kept_by_a_product);
    if (is_inner(operand) && is_kept && node.type.shape[axis + rank - shape.size()] == shape[axis])
      return axis + rank - shape.size();
  }
  return std::nullopt;
}

std::optional<RowCut> row_cut_of(const Listing& listing, const RowAxes& axes, ValueId value) {
  return Cutter(listing, axes, value).run();
}

}  // namespace loomsplit::tape
