// A product that reads less than `matmul` would, and gives its bits. Only the compiler makes it.
#pragma once

#include <algorithm>

#include "graph/op.h"

namespace loomsplit {

/// The attributes of `lean_matmul`.
struct LeanProduct {
  enum Operand : int64_t { first, second, neither };

  bool is_partial = false;     ///< It stands for a `partial_matmul`.
  bool has_runs = false;       ///< The whole second operand has one column.
  bool is_transposed = false;  ///< The first operand is given with its last two axes swapped.
  /// The operand that holds only +0 after its `filled_rows`. The third operand is then an integer, the counter.
  /// Such a product has no batch axes.
  Operand filling = neither;
  int64_t least_rows = 0, rows_past_counter = 0;
  bool is_second_transposed = false;  ///< Never with runs, nor if it is filling.

  static LeanProduct from(const Attrs& attrs) {
    return {attrs[0] != 0, attrs[1] != 0, attrs[2] != 0, static_cast<Operand>(attrs[3]),
            attrs[4],      attrs[5],      attrs[6] != 0};
  }
  /// Of any of the three products, given its second operand's shape.
  static LeanProduct of(Op op, const Attrs& attrs, const Shape& second) {
    if (op == Op::lean_matmul) return from(attrs);
    return {op == Op::partial_matmul, op == Op::partial_matmul ? attrs[0] != 0 : second.back() == 1};
  }
  Attrs attrs() const {
    return {is_partial, has_runs, is_transposed, filling, least_rows, rows_past_counter, is_second_transposed};
  }

  /// Without a filling operand, a third holds a factor for each column of the second, which is a transposed `int8`.
  /// That stands for its cast, multiplied by those.
  bool is_scaled(size_t operands) const { return operands == 3 && filling == neither; }

  /// Both operands may be `int8`, if only the second is transposed. They stand for their casts to `int32`.
  static bool are_bytes(DType first, DType second) { return first == DType::int8 && second == DType::int8; }

  /// One operand, but not a column, may have such a dtype. It then stands for its cast to the other's.
  static bool can_widen(DType dtype) {
    return dtype == DType::float16 || dtype == DType::bfloat16 || dtype == DType::int8;
  }

  /// From 1 to `rows`.
  int64_t filled_rows(int64_t counter, int64_t rows) const {
    const int64_t counted = std::clamp(counter, -rows_past_counter, rows - rows_past_counter) + rows_past_counter;
    return std::clamp<int64_t>(std::max(least_rows, counted), 1, rows);
  }
};

}  // namespace loomsplit
