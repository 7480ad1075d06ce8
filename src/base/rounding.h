// Integer division that rounds up. Neither operand may be negative, and their sum must fit.
#pragma once

#include <concepts>

namespace loomsplit {

constexpr auto divide_up(std::integral auto dividend, std::integral auto divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// To a multiple of `unit`.
constexpr auto round_up(std::integral auto value, std::integral auto unit) { return divide_up(value, unit) * unit; }

}  // namespace loomsplit
