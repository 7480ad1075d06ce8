#include "graph/op.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "graph/attributes.h"
#include "graph/hub_sums.h"
#include "graph/layout_rules.h"
#include "graph/shape_rules.h"

namespace loomsplit {
namespace {

namespace shape = shape_rules;
namespace layout = layout_rules;

/// A set of dtypes, one bit each.
using DTypes = uint16_t;
constexpr DTypes only(DType dtype) { return 1U << static_cast<unsigned>(dtype); }
constexpr DTypes kFloats = only(DType::float64) | only(DType::float32);
constexpr DTypes kIntegers = only(DType::int64) | only(DType::int32);
constexpr DTypes kBool = only(DType::boolean);
constexpr DTypes kNumbers = kFloats | kIntegers;
constexpr DTypes kBits = kIntegers | kBool;
constexpr DTypes kComputed = kNumbers | kBool;
constexpr DTypes kAny = (1U << kDTypeCount) - 1;
constexpr DTypes kComplex = only(DType::complex128) | only(DType::complex64);
constexpr DTypes kReal = kAny & ~kComplex;

struct Arity {
  size_t count = 0;
  bool or_more = false;
};
constexpr Arity at_least(size_t count) { return {count, true}; }

struct Definition {
  Op op;
  std::string_view name;
  Arity arity;
  DTypes accepts = kAny;  ///< For the first operand, and for any of a storage dtype. The rule checks the others.
  shape::Rule* infer = nullptr;
  layout::Rule* lay_out = layout::whole;
  DTypes can_fail = 0;  ///< By the result's dtype.
};

constexpr std::array<Definition, kOpCount> kDefinitions{{
    {Op::input, "input"},
    {Op::constant, "constant"},
    {Op::param, "param"},
    {Op::loop, "loop"},
    {Op::branch, "branch"},
    {Op::result, "result"},
    {Op::emit, "emit"},
    {Op::neg, "neg", {1}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::abs, "abs", {1}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::sign, "sign", {1}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::sqrt, "sqrt", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::exp, "exp", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::expm1, "expm1", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::log, "log", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::log1p, "log1p", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::log2, "log2", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::log10, "log10", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::tanh, "tanh", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::sin, "sin", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::cos, "cos", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::floor, "floor", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::is_nan, "is_nan", {1}, kFloats, shape::predicate, layout::elementwise},
    {Op::is_finite, "is_finite", {1}, kFloats, shape::predicate, layout::elementwise},
    {Op::bit_not, "bit_not", {1}, kBits, shape::elementwise, layout::elementwise},
    {Op::tan, "tan", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::asin, "asin", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::acos, "acos", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::atan, "atan", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::cbrt, "cbrt", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::erf, "erf", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::erfc, "erfc", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::lgamma, "lgamma", {1}, kFloats, shape::elementwise, layout::elementwise},
    {Op::real, "real", {1}, kComplex, shape::complex_part, layout::elementwise},
    {Op::imag, "imag", {1}, kComplex, shape::complex_part, layout::elementwise},
    {Op::bitcast, "bitcast", {1}, kReal & ~kBool, shape::bitcast, layout::elementwise},
    {Op::cast, "cast", {1}, kReal, shape::cast, layout::elementwise},
    {Op::add, "add", {2}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::sub, "sub", {2}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::mul, "mul", {2}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::div, "div", {2}, kFloats, shape::elementwise, layout::elementwise},
    {Op::floor_div, "floor_div", {2}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::mod, "mod", {2}, kNumbers, shape::elementwise, layout::elementwise},
    {Op::pow, "pow", {2}, kNumbers, shape::elementwise, layout::elementwise, kIntegers},
    {Op::minimum, "minimum", {2}, kComputed, shape::elementwise, layout::elementwise},
    {Op::maximum, "maximum", {2}, kComputed, shape::elementwise, layout::elementwise},
    {Op::bit_and, "bit_and", {2}, kBits, shape::elementwise, layout::elementwise},
    {Op::bit_or, "bit_or", {2}, kBits, shape::elementwise, layout::elementwise},
    {Op::bit_xor, "bit_xor", {2}, kBits, shape::elementwise, layout::elementwise},
    {Op::shift_left, "shift_left", {2}, kIntegers, shape::elementwise, layout::elementwise},
    {Op::shift_right, "shift_right", {2}, kIntegers, shape::elementwise, layout::elementwise},
    {Op::atan2, "atan2", {2}, kFloats, shape::elementwise, layout::elementwise},
    {Op::complex, "complex", {2}, kFloats, shape::complex, layout::elementwise},
    {Op::threefry, "threefry", {2}, only(DType::int64), shape::elementwise, layout::elementwise},
    {Op::less, "less", {2}, kComputed, shape::predicate, layout::elementwise},
    {Op::less_equal, "less_equal", {2}, kComputed, shape::predicate, layout::elementwise},
    {Op::greater, "greater", {2}, kComputed, shape::predicate, layout::elementwise},
    {Op::greater_equal, "greater_equal", {2}, kComputed, shape::predicate, layout::elementwise},
    {Op::equal, "equal", {2}, kComputed, shape::predicate, layout::elementwise},
    {Op::not_equal, "not_equal", {2}, kComputed, shape::predicate, layout::elementwise},
    {Op::where, "where", {3}, kReal, shape::where, layout::elementwise},
    {Op::multiply_add, "multiply_add", {3}, kFloats, shape::elementwise, layout::elementwise},
    {Op::add_n, "add_n", at_least(1), kNumbers, shape::add_n, layout::elementwise},
    {Op::sum, "sum", {1}, kNumbers, shape::reduce, layout::reduce},
    {Op::max, "max", {1}, kComputed, shape::reduce_nonempty, layout::reduce},
    {Op::min, "min", {1}, kComputed, shape::reduce_nonempty, layout::reduce},
    {Op::any, "any", {1}, kBool, shape::reduce, layout::reduce},
    {Op::all, "all", {1}, kBool, shape::reduce, layout::reduce},
    {Op::argmax, "argmax", {1}, kComputed, shape::arg_reduce, layout::reduce},
    {Op::argmin, "argmin", {1}, kComputed, shape::arg_reduce, layout::reduce},
    {Op::cumsum, "cumsum", {1}, kNumbers, shape::along_axis, layout::along_axis},
    {Op::matmul, "matmul", {2}, kNumbers, shape::matmul, layout::matmul},
    {Op::add_rows, "add_rows", {1}, kNumbers, shape::add_rows},
    {Op::partial_sum, "partial_sum", {1}, kFloats, shape::partial_sum, layout::whole},
    {Op::partial_matmul, "partial_matmul", {2}, kFloats, shape::partial_matmul, layout::whole},
    {Op::merge_sums, "merge_sums", at_least(1), only(DType::int64), shape::merge_sums, layout::whole},
    {Op::round_sum, "round_sum", {1}, only(DType::int64), shape::round_sum, layout::whole},
    {Op::all_reduce, "all_reduce", at_least(1), kComputed, shape::all_reduce, layout::whole},
    {Op::reshape, "reshape", {1}, kAny, shape::reshape, layout::reshape},
    {Op::shard, "shard", {1}, kAny, shape::shard, layout::elementwise},
    {Op::transpose, "transpose", {1}, kAny, shape::transpose, layout::transpose},
    {Op::broadcast, "broadcast", {1}, kAny, shape::broadcast, layout::elementwise},
    {Op::slice, "slice", {1}, kAny, shape::slice, layout::slice},
    {Op::concatenate, "concatenate", at_least(1), kAny, shape::concatenate, layout::concatenate},
    {Op::pad, "pad", {2}, kAny, shape::pad, layout::pad},
    {Op::iota, "iota", {0}, kAny, shape::iota, layout::elementwise},
    {Op::take, "take", {2}, kReal, shape::take, layout::take, kAny},
    {Op::take_along_axis, "take_along_axis", {2}, kReal, shape::take_along_axis, layout::take_along_axis, kAny},
    {Op::dynamic_slice, "dynamic_slice", at_least(1), kReal, shape::dynamic_slice, layout::dynamic_slice, kAny},
    {Op::dynamic_update_slice, "dynamic_update_slice", at_least(2), kReal, shape::dynamic_update_slice,
     layout::dynamic_update_slice, kAny},
    {Op::segment_sum, "segment_sum", {2}, kNumbers, shape::segments, layout::scatter, kAny},
    {Op::segment_max, "segment_max", {2}, kNumbers, shape::segments, layout::scatter, kAny},
    {Op::spmv, "spmv", {4}, kIntegers, shape::spmv, layout::spmv, kAny},
    {Op::sparse_diagonal, "sparse_diagonal", {3}, kIntegers, shape::sparse_diagonal, layout::spmv, kAny},
    {Op::spmv_transposed, "spmv_transposed", {4}, kIntegers, shape::spmv_transposed, layout::spmv, kAny},
    {Op::tally, "tally", {2}, kFloats, shape::tally, layout::scatter, kAny},
    {Op::partial_tally, "partial_tally", {2}, kFloats, shape::partial_tally, layout::whole, kAny},
    {Op::edge_product, "edge_product", {4}, kIntegers, shape::edge_product, layout::spmv},
    {Op::picked_slots, "picked_slots", at_least(5), kAny, shape::picked_slots},
    {Op::lean_matmul, "lean_matmul", at_least(2), kReal, shape::lean_matmul},
    {Op::check_row, "check_row", {3}, only(DType::int64), shape::nothing, layout::whole, kAny},
    {Op::find_hubs, "find_hubs", {1}, kIntegers, shape::one_boolean},
    {Op::reorder, "reorder", {2}, kReal, shape::as_first, layout::reorder},
    {Op::open_sums, "open_sums", {1}, kFloats, shape::open_sums},
    {Op::close_sums, "close_sums", at_least(1), kNumbers, shape::close_sums},
    {Op::mark_rows, "mark_rows", {1}, kIntegers, shape::mark_rows},
    {Op::list_rows, "list_rows", {1}, only(DType::int64), shape::list_rows},
    {Op::renumber, "renumber", {2}, kIntegers, shape::renumber},
    {Op::find_terms, "find_terms", {1}, kIntegers, shape::find_terms},
    {Op::entry_rows, "entry_rows", {1}, kIntegers, shape::entry_rows},
    {Op::sort_entries, "sort_entries", {1}, kIntegers, shape::sort_entries},
    {Op::pick, "pick", at_least(2), kAny, shape::take},
    {Op::apply_changes, "apply_changes", {2}, kAny, shape::as_first},
    {Op::pack_changes, "pack_changes", {2}, kAny, shape::words},
    {Op::exchange, "exchange", at_least(1), only(DType::int64), shape::nothing},
    {Op::receive, "receive", at_least(1), kBool, shape::words},
    {Op::first_stray, "first_stray", {1}, kIntegers, shape::one_integer},
    {Op::make_room, "make_room", {1}, kAny, shape::as_stated},
    {Op::route_rows, "route_rows", at_least(2), kIntegers, shape::route},
    {Op::route_terms, "route_terms", at_least(2), kIntegers, shape::route},
    {Op::count_rounds, "count_rounds", {1}, only(DType::int64), shape::one_integer},
    {Op::unpack_rows, "unpack_rows", {4}, kAny, shape::as_first},
    {Op::apply_terms, "apply_terms", at_least(2), kAny, shape::as_first},
    {Op::unpack_boxes, "unpack_boxes", {3}, only(DType::int64), shape::as_stated},
    {Op::pack_counts, "pack_counts", {1}, kIntegers, shape::words},
    {Op::pack_calls, "pack_calls", {2}, only(DType::int64), shape::words},
    {Op::pack_boxes, "pack_boxes", at_least(2), kAny, shape::words},
    {Op::pack_listed, "pack_listed", at_least(2), kAny, shape::words},
    {Op::pack_rows, "pack_rows", {2}, kAny, shape::words},
    {Op::pack_pattern, "pack_pattern", {2}, kIntegers, shape::pack_pattern},
    {Op::pack_entries, "pack_entries", {3}, kIntegers, shape::pack_entries},
    {Op::interior_product, "interior_product", {3}, kIntegers, shape::interior_product, layout::whole, kAny},
    {Op::boundary_product, "boundary_product", {6}, kFloats, shape::boundary_product},
    {Op::sort, "sort", {1}, kComputed, shape::along_axis, layout::along_axis},
    {Op::argsort, "argsort", {1}, kComputed, shape::argsort, layout::along_axis},
    {Op::top_k, "top_k", {1}, kComputed, shape::top_k, layout::top_k},
    {Op::searchsorted, "searchsorted", {2}, kComputed, shape::searchsorted, layout::searchsorted},
    {Op::ravel_index, "ravel_index", at_least(1), only(DType::int64), shape::ravel_index, layout::ravel_index, kAny},
    {Op::scatter, "scatter", {3}, kReal, shape::scatter, layout::scatter, kAny},
    {Op::scatter_add, "scatter_add", {3}, kComputed, shape::scatter, layout::scatter, kAny},
    {Op::scatter_mul, "scatter_mul", {3}, kComputed, shape::scatter, layout::scatter, kAny},
    {Op::scatter_min, "scatter_min", {3}, kComputed, shape::scatter, layout::scatter, kAny},
    {Op::scatter_max, "scatter_max", {3}, kComputed, shape::scatter, layout::scatter, kAny},
    {Op::scatter_open, "scatter_open", {3}, only(DType::int64), shape::as_first, layout::whole, kAny},
    {Op::lu, "lu", {1}, kFloats, shape::lu, layout::matrices},
    {Op::cholesky, "cholesky", {1}, kFloats, shape::cholesky, layout::matrices},
    {Op::solve_triangular, "solve_triangular", {2}, kFloats, shape::solve_triangular, layout::matrices},
    {Op::eigh, "eigh", {1}, kFloats, shape::lu, layout::matrices},
    {Op::svd, "svd", {1}, kFloats, shape::lu, layout::matrices},
    {Op::qr, "qr", {1}, kFloats, shape::qr, layout::matrices},
    {Op::lu_panel, "lu_panel", {1}, kFloats, shape::lu_panel, layout::matrices},
    {Op::fft, "fft", {2}, kFloats, shape::fft, layout::fourier},
    {Op::rfft, "rfft", {1}, kFloats, shape::rfft, layout::fourier},
    {Op::irfft, "irfft", {2}, kFloats, shape::irfft, layout::fourier},
    {Op::heaviest_columns, "heaviest_columns", {2}, only(DType::int32), shape::heaviest_columns, layout::blocks},
    {Op::find_slots, "find_slots", {2}, only(DType::int32), shape::find_slots, layout::blocks},
    {Op::slot_product, "slot_product", at_least(3), only(DType::int32) | only(DType::uint8), shape::slot_product,
     layout::blocks},
    {Op::merge_rows, "merge_rows", {4}, only(DType::int32), shape::merge_rows, layout::blocks},
    {Op::mean_with_mirrors, "mean_with_mirrors", {3}, only(DType::int32), shape::mean_with_mirrors, layout::blocks},
    {Op::strongest_link,
     "strongest_link",
     {3},
     only(DType::int32) | only(DType::uint8),
     shape::strongest_link,
     layout::blocks},
    {Op::map, "map", at_least(1), kAny, shape::map, layout::map, kAny},
    {Op::block_pattern, "block_pattern", {2}, only(DType::int32), shape::block_pattern, layout::blocks},
    {Op::block_factors, "block_factors", {3}, only(DType::int32), shape::block_factors, layout::blocks},
    {Op::block_solve, "block_solve", {3}, only(DType::int32), shape::block_solve, layout::blocks},
    {Op::check, "check", at_least(1), kBool, shape::check, layout::check, kAny},
}};

static_assert(std::ranges::all_of(kDefinitions, [](const Definition& entry) {
  return &entry == &kDefinitions[static_cast<size_t>(entry.op)];
}));

const Definition& definition_of(Op op) {
  require(static_cast<size_t>(op) < kOpCount, "there is no operation number {}", static_cast<int>(op));
  return kDefinitions[static_cast<size_t>(op)];
}

std::string list_types(shape::Types operands) {
  constexpr size_t kShown = 6;
  std::string text;
  for (size_t i = 0; i < std::min(operands.size(), kShown); ++i) text += (i > 0 ? ", " : "") + to_string(*operands[i]);
  return operands.size() > kShown ? text + ", ..." : text;
}

}  // namespace

std::string_view name_of(Op op) { return definition_of(op).name; }

Op parse_op(std::string_view name) {
  const auto found = std::ranges::find(kDefinitions, name, &Definition::name);
  require(found != kDefinitions.end(), "this version of Loomsplit has no operation '{}'", name);
  return found->op;
}

bool can_fail(Op op, DType result) { return (definition_of(op).can_fail & only(result)) != 0; }

Factors factors_of(const Graph& graph, const Node& node, bool has_pattern) {
  Factors factors{.has_pattern = has_pattern};
  for (const int64_t extent : node.type.shape) factors.factors.push_back({extent});
  for (const NodeId operand : node.operands) factors.operands.emplace_back(graph[operand].type.shape.size());
  definition_of(node.op).lay_out(graph, node, factors);
  return factors;
}

Type infer_type(Op op, std::span<const Type* const> operands, const Attrs& attrs) {
  const Definition& definition = definition_of(op);
  require(has_kernel(op), "{} has no shape rule", definition.name);
  if (is_told_of_hubs(op, attrs) && !operands.empty())
    return infer_type(op, operands.first(operands.size() - 1), {attrs[0]});
  for (const Type* operand : operands) validate(*operand);
  try {
    const auto [count, or_more] = definition.arity;
    require(or_more ? operands.size() >= count : operands.size() == count, "it takes {} operands{}", count,
            or_more ? " or more" : "");
    for (size_t k = 0; k < operands.size(); ++k) {
      const DType dtype = operands[k]->dtype;
      const bool is_left_to_the_rule = k > 0 && !is_for_storage(dtype);
      require(is_left_to_the_rule || (definition.accepts & only(dtype)) != 0, "it doesn't take {}", name_of(dtype));
    }
    const auto band = operands.empty() ? std::nullopt : band_of(op, attrs, operands[0]->shape.size());
    Type result =
        band || is_without_hubs(op, attrs) ? definition.infer(operands, {attrs[0]}) : definition.infer(operands, attrs);
    validate(result);
    return result;
  } catch (const Error& error) {
    fail(error.kind(), "{}({}): {}", definition.name, list_types(operands), error.what());
  }
}

}  // namespace loomsplit
