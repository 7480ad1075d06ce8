#pragma once

#include <cstdint>

namespace loomsplit::transport {

/// A worker's place among those of one attempt that share its machine.
struct Seat {
  uint32_t index = 0;
  uint32_t count = 1;

  bool operator==(const Seat&) const = default;
};

}  // namespace loomsplit::transport
