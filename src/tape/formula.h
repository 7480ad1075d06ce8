// What a fused loop does to one row: elementwise operations on registers, and perhaps a reduction of the last result.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "graph/op.h"

namespace loomsplit::tape {

/// Columns `begin` to `end` of a row that is loaded. An argument points at the first of them.
struct Segment {
  int64_t begin = 0, end = 0;
  int64_t step = 1;  ///< Between the columns' elements. With 0, one value stands for them all.
  uint16_t argument = 0;

  bool is_repeated() const { return step == 0; }
  bool operator==(const Segment&) const = default;
  void serialize(auto& archive) { archive(begin, end, step, argument); }
};

struct Instruction {
  /// Reads segments `operands[0]` to `operands[1]`, which cover the row in order.
  static constexpr Op kLoad = Op::input;
  /// Only stores its operand, and has no result. Where a formula has several, each `store_step` of them in turn write
  /// adjacent elements.
  static constexpr Op kStore = Op::emit;
  static constexpr uint16_t kNone = UINT16_MAX;

  Op op = kLoad;              ///< Otherwise elementwise, or `max` or `min` of two floats.
  DType in = DType::float64;  ///< Of the last operand.
  DType out = DType::float64;
  uint8_t arity = 0;
  /// Operands are registers, except for one at this position: that is an argument, which points at a single value.
  uint16_t uniform = kNone;
  std::array<uint16_t, 3> operands{};
  uint16_t result = 0;     ///< A register. It is also an operand's only if their elements have one size.
  uint16_t store = kNone;  ///< The argument to which the result is written as well.
  int64_t store_step = 1;

  DType dtype_of(size_t operand) const { return op == Op::where && operand == 0 ? DType::boolean : in; }
  /// `uniform`, as `kernels::Loops::map` takes it.
  unsigned repeated() const { return uniform == kNone ? 0 : 1U << uniform; }

  bool operator==(const Instruction&) const = default;
  void serialize(auto& archive) { archive(op, in, out, arity, uniform, operands, result, store, store_step); }
};

/// A row that is stored may be the very row that a load read, if no later instruction uses that load.
struct Formula {
  int64_t length = 0;
  int64_t leaf = 0;        ///< If there is a reduction, it starts again after this many columns.
  Op reduction = Op::sum;  ///< Or `max` or `min`.
  uint16_t registers = 0;
  uint16_t totals = Instruction::kNone;  ///< The argument that gets the total of each leaf (see `graph/sum_order.h`).
  std::vector<Instruction> instructions;
  std::vector<Segment> segments;
  std::vector<uint16_t> streams;  ///< Arguments whose elements are worth fetching ahead, ascending.

  bool reduces() const { return totals != Instruction::kNone; }
  int64_t widest_item() const {
    int64_t bytes = 0;
    for (const Instruction& one : instructions) bytes = std::max({bytes, size_of(one.in), size_of(one.out)});
    return bytes;
  }
  bool has_leaves() const { return reduces() && length > leaf; }
  bool operator==(const Formula&) const = default;
  void serialize(auto& archive) {
    archive(length, leaf, reduction, registers, totals, instructions, segments, streams);
  }
};

}  // namespace loomsplit::tape
