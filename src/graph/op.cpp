#include "graph/op.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "graph/shape_rules.h"

namespace loomsplit {
namespace {

namespace rule = shape_rules;

/// A set of dtypes, one bit each.
using DTypes = uint8_t;
constexpr DTypes only(DType dtype) { return 1U << static_cast<unsigned>(dtype); }
constexpr DTypes kFloats = only(DType::float64) | only(DType::float32);
constexpr DTypes kIntegers = only(DType::int64) | only(DType::int32);
constexpr DTypes kBool = only(DType::boolean);
constexpr DTypes kNumbers = kFloats | kIntegers;
constexpr DTypes kBits = kIntegers | kBool;
constexpr DTypes kAny = kNumbers | kBool;
static_assert(kAny == (1U << kDTypeCount) - 1);

struct Arity {
  size_t count = 0;
  bool or_more = false;
};
constexpr Arity at_least(size_t count) { return {count, true}; }

struct Definition {
  Op op;
  std::string_view name;
  Arity arity;
  DTypes accepts = kAny;  ///< For the first operand. The rule checks the others.
  rule::Rule* infer = nullptr;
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
    {Op::neg, "neg", {1}, kNumbers, rule::elementwise},
    {Op::abs, "abs", {1}, kNumbers, rule::elementwise},
    {Op::sign, "sign", {1}, kNumbers, rule::elementwise},
    {Op::sqrt, "sqrt", {1}, kFloats, rule::elementwise},
    {Op::exp, "exp", {1}, kFloats, rule::elementwise},
    {Op::expm1, "expm1", {1}, kFloats, rule::elementwise},
    {Op::log, "log", {1}, kFloats, rule::elementwise},
    {Op::log1p, "log1p", {1}, kFloats, rule::elementwise},
    {Op::log2, "log2", {1}, kFloats, rule::elementwise},
    {Op::log10, "log10", {1}, kFloats, rule::elementwise},
    {Op::tanh, "tanh", {1}, kFloats, rule::elementwise},
    {Op::sin, "sin", {1}, kFloats, rule::elementwise},
    {Op::cos, "cos", {1}, kFloats, rule::elementwise},
    {Op::floor, "floor", {1}, kFloats, rule::elementwise},
    {Op::is_nan, "is_nan", {1}, kFloats, rule::predicate},
    {Op::is_finite, "is_finite", {1}, kFloats, rule::predicate},
    {Op::bit_not, "bit_not", {1}, kBits, rule::elementwise},
    {Op::cast, "cast", {1}, kAny, rule::cast},
    {Op::add, "add", {2}, kNumbers, rule::elementwise},
    {Op::sub, "sub", {2}, kNumbers, rule::elementwise},
    {Op::mul, "mul", {2}, kNumbers, rule::elementwise},
    {Op::div, "div", {2}, kFloats, rule::elementwise},
    {Op::floor_div, "floor_div", {2}, kNumbers, rule::elementwise},
    {Op::mod, "mod", {2}, kNumbers, rule::elementwise},
    {Op::pow, "pow", {2}, kNumbers, rule::elementwise, kIntegers},
    {Op::minimum, "minimum", {2}, kAny, rule::elementwise},
    {Op::maximum, "maximum", {2}, kAny, rule::elementwise},
    {Op::bit_and, "bit_and", {2}, kBits, rule::elementwise},
    {Op::bit_or, "bit_or", {2}, kBits, rule::elementwise},
    {Op::bit_xor, "bit_xor", {2}, kBits, rule::elementwise},
    {Op::shift_left, "shift_left", {2}, kIntegers, rule::elementwise},
    {Op::shift_right, "shift_right", {2}, kIntegers, rule::elementwise},
    {Op::threefry, "threefry", {2}, only(DType::int64), rule::elementwise},
    {Op::less, "less", {2}, kAny, rule::predicate},
    {Op::less_equal, "less_equal", {2}, kAny, rule::predicate},
    {Op::greater, "greater", {2}, kAny, rule::predicate},
    {Op::greater_equal, "greater_equal", {2}, kAny, rule::predicate},
    {Op::equal, "equal", {2}, kAny, rule::predicate},
    {Op::not_equal, "not_equal", {2}, kAny, rule::predicate},
    {Op::where, "where", {3}, kAny, rule::where},
    {Op::add_n, "add_n", at_least(1), kNumbers, rule::add_n},
    {Op::sum, "sum", {1}, kNumbers, rule::reduce},
    {Op::max, "max", {1}, kAny, rule::reduce_nonempty},
    {Op::min, "min", {1}, kAny, rule::reduce_nonempty},
    {Op::any, "any", {1}, kBool, rule::reduce},
    {Op::all, "all", {1}, kBool, rule::reduce},
    {Op::argmax, "argmax", {1}, kAny, rule::arg_reduce},
    {Op::argmin, "argmin", {1}, kAny, rule::arg_reduce},
    {Op::cumsum, "cumsum", {1}, kNumbers, rule::along_axis},
    {Op::matmul, "matmul", {2}, kNumbers, rule::matmul},
    {Op::partial_sum, "partial_sum", {1}, kFloats, rule::partial_sum},
    {Op::partial_matmul, "partial_matmul", {2}, kFloats, rule::partial_matmul},
    {Op::merge_sums, "merge_sums", at_least(1), only(DType::int64), rule::merge_sums},
    {Op::round_sum, "round_sum", {1}, only(DType::int64), rule::round_sum},
    {Op::reshape, "reshape", {1}, kAny, rule::reshape},
    {Op::transpose, "transpose", {1}, kAny, rule::transpose},
    {Op::broadcast, "broadcast", {1}, kAny, rule::broadcast},
    {Op::slice, "slice", {1}, kAny, rule::slice},
    {Op::concatenate, "concatenate", at_least(1), kAny, rule::concatenate},
    {Op::pad, "pad", {2}, kAny, rule::pad},
    {Op::iota, "iota", {0}, kAny, rule::iota},
    {Op::take, "take", {2}, kAny, rule::take, kAny},
    {Op::take_along_axis, "take_along_axis", {2}, kAny, rule::take_along_axis, kAny},
    {Op::dynamic_slice, "dynamic_slice", at_least(1), kAny, rule::dynamic_slice, kAny},
    {Op::dynamic_update_slice, "dynamic_update_slice", at_least(2), kAny, rule::dynamic_update_slice, kAny},
    {Op::segment_sum, "segment_sum", {2}, kNumbers, rule::segments, kAny},
    {Op::segment_max, "segment_max", {2}, kNumbers, rule::segments, kAny},
    {Op::spmv, "spmv", {4}, kIntegers, rule::spmv, kAny},
    {Op::sort, "sort", {1}, kAny, rule::along_axis},
    {Op::argsort, "argsort", {1}, kAny, rule::argsort},
    {Op::top_k, "top_k", {1}, kAny, rule::top_k},
    {Op::ravel_index, "ravel_index", at_least(1), only(DType::int64), rule::ravel_index, kAny},
    {Op::scatter, "scatter", {3}, kAny, rule::scatter, kAny},
    {Op::scatter_add, "scatter_add", {3}, kAny, rule::scatter, kAny},
    {Op::scatter_mul, "scatter_mul", {3}, kAny, rule::scatter, kAny},
    {Op::scatter_min, "scatter_min", {3}, kAny, rule::scatter, kAny},
    {Op::scatter_max, "scatter_max", {3}, kAny, rule::scatter, kAny},
    {Op::lu, "lu", {1}, kFloats, rule::lu},
    {Op::cholesky, "cholesky", {1}, kFloats, rule::cholesky},
    {Op::solve_triangular, "solve_triangular", {2}, kFloats, rule::solve_triangular},
    {Op::check, "check", {1}, kBool, rule::check, kAny},
}};

static_assert(std::ranges::all_of(kDefinitions, [](const Definition& entry) {
  return &entry == &kDefinitions[static_cast<size_t>(entry.op)];
}));

const Definition& definition_of(Op op) {
  require(static_cast<size_t>(op) < kOpCount, "there is no operation number {}", static_cast<int>(op));
  return kDefinitions[static_cast<size_t>(op)];
}

std::string list_types(rule::Types operands) {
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

Type infer_type(Op op, std::span<const Type* const> operands, const Attrs& attrs) {
  const Definition& definition = definition_of(op);
  require(has_kernel(op), "{} has no shape rule", definition.name);
  for (const Type* operand : operands) validate(*operand);
  try {
    const auto [count, or_more] = definition.arity;
    require(or_more ? operands.size() >= count : operands.size() == count, "it takes {} operands{}", count,
            or_more ? " or more" : "");
    if (!operands.empty()) {
      require((definition.accepts & only(operands[0]->dtype)) != 0, "it doesn't take {}", name_of(operands[0]->dtype));
    }
    Type result = definition.infer(operands, attrs);
    validate(result);
    return result;
  } catch (const Error& error) {
    fail(error.kind(), "{}({}): {}", definition.name, list_types(operands), error.what());
  }
}

}  // namespace loomsplit
