#include "graph/sum_order.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "graph/lean_matmul.h"

namespace loomsplit {
namespace {

/// A shorter row would spend most of its time adding up its lanes, so it shares a leaf with others.
constexpr int64_t kShortestLeafRow = 32;
static_assert(kShortestLeafRow * kLeafMultiple <= kMostShortTerms && kLeafLength % kLeafMultiple == 0);

/// The terms in a leaf that goes down a column.
constexpr int64_t kColumnLeafLength = 32;

}  // namespace

std::optional<SumLeaves> SumLeaves::of_sum(const Shape& terms, const Attrs& axes) {
  int64_t count = 1;
  for (const int64_t axis : axes) count *= terms[axis];
  if (count <= kMostShortTerms) return std::nullopt;
  SumLeaves leaves{.axes = axes};
  for (int64_t axis = std::ssize(terms) - 1; axis >= 0 && leaves.terms < kShortestLeafRow; --axis) {
    if (terms[axis] == 1) continue;
    if (!leaves.sums(axis)) {
      if (leaves.terms > 1) break;
      leaves.is_run = false;
      continue;
    }
    const int64_t most = !leaves.is_run ? kColumnLeafLength : leaves.terms == 1 ? kLeafLength : kLeafMultiple;
    leaves.axis = axis;
    leaves.terms *= std::min(terms[axis], most);
    if (!leaves.is_run) break;
  }
  return leaves;
}

Attrs SumLeaves::attrs() const {
  Attrs attrs = {axis, terms, is_run};
  attrs.insert(attrs.end(), axes.begin(), axes.end());
  return attrs;
}

bool SumLeaves::sums(int64_t some_axis) const { return std::ranges::binary_search(axes, some_axis); }

std::optional<Shape> leaf_of_sum(const Shape& terms, const Attrs& axes) {
  const auto leaves = SumLeaves::of_sum(terms, axes);
  if (!leaves) return std::nullopt;
  Shape leaf(terms.size(), 1);
  leaf[leaves->axis] = leaves->terms;
  for (size_t axis = leaves->axis + 1; leaves->is_run && axis < terms.size(); ++axis) {
    leaf[axis] = terms[axis];
    leaf[leaves->axis] /= terms[axis];
  }
  return leaf;
}

std::optional<int64_t> leaf_of_product(const Shape& a, const Shape& /*b*/) {
  if (a.back() <= kMostShortTerms) return std::nullopt;
  return kLeafLength;
}

std::optional<int64_t> leaf_of_tally(const Shape& indices, int64_t places, bool indices_are_computed) {
  // Computed indices give a worker no way to keep its terms near their places, so its own table pays much sooner.
  constexpr int64_t kFewestComputedTerms = 1 << 16, kFewestComputedTermsAPlace = 64;
  constexpr int64_t kLeafTermsAPlace = 4;  // See journal/indices.md.
  const int64_t terms = Type{.shape = indices}.elements();
  if (places <= 0) return std::nullopt;
  const bool is_long =
      (terms - 1) / places >= kMostShortTerms ||
      (indices_are_computed && terms >= kFewestComputedTerms && terms / places >= kFewestComputedTermsAPlace);
  if (!is_long) return std::nullopt;
  return std::bit_ceil<uint64_t>(leaves_of(std::max(kLeafLength, kLeafTermsAPlace * places), terms / indices[0]));
}

std::pair<Op, Attrs> partial_of(Op op, const Attrs& attrs, const Shape& first, const Shape& last) {
  if (op == Op::sum) return {Op::partial_sum, partial_sum_attrs(first, attrs)};
  if (op == Op::matmul) return {Op::partial_matmul, partial_matmul_attrs(first, last)};
  if (op == Op::lean_matmul) {
    LeanProduct form = LeanProduct::from(attrs);
    form.is_partial = true;
    return {op, form.attrs()};
  }
  return {op == Op::tally ? Op::partial_tally : op, attrs};
}

Attrs partial_sum_attrs(const Shape& whole, const Attrs& axes) {
  const auto leaves = SumLeaves::of_sum(whole, axes);
  if (!leaves) fail(ErrorKind::internal, "a short sum has no pieces");
  return leaves->attrs();
}

Attrs partial_matmul_attrs(const Shape& whole_a, const Shape& whole_b) {
  ensure(leaf_of_product(whole_a, whole_b).has_value(), "a short product has no pieces");
  return {whole_b.back() == 1};
}

}  // namespace loomsplit
