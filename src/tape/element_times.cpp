#include "tape/element_times.h"

namespace loomsplit::tape {

double nanoseconds_an_element(Op op) {
  switch (op) {
    case Op::exp:
    case Op::log:
    case Op::log2:
    case Op::log10:
      return 1.6;
    case Op::log1p:
    case Op::expm1:
    case Op::threefry:
    case Op::tanh:
    case Op::sin:
    case Op::cos:
      return 2.3;
    case Op::pow:
    case Op::floor_div:
    case Op::mod:
    case Op::tan:
    case Op::asin:
    case Op::acos:
    case Op::atan:
    case Op::atan2:
    case Op::cbrt:
      return 4;
    case Op::erf:
    case Op::erfc:
    case Op::lgamma:
      return 12;
    default:
      return is_elementwise(op) || is_reduction(op) || is_movement(op) || op == Op::reorder ? kLightElement : 1;
  }
}

double nanoseconds_in_a_loop(Op op, DType dtype) {
  constexpr double kFusedElement = 0.025, kFusedDivision = 0.3;
  if (op == Op::div || op == Op::sqrt) return width_of(dtype) * kFusedDivision;
  const bool is_light = !has_kernel(op) || nanoseconds_an_element(op) == kLightElement;
  return width_of(dtype) * (is_light ? kFusedElement : nanoseconds_an_element(op));
}

double nanoseconds_a_column(const Formula& formula) {
  double nanoseconds = formula.reduces() ? nanoseconds_in_a_loop(Op::add, DType::float64) : 0;
  for (const Instruction& step : formula.instructions) {
    nanoseconds += nanoseconds_in_a_loop(step.op, step.in);
    if (step.store != Instruction::kNone) nanoseconds += nanoseconds_in_a_loop(Instruction::kLoad, step.out);
  }
  return nanoseconds;
}

}  // namespace loomsplit::tape
