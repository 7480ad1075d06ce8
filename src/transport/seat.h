#pragma once

#include <cstdint>
#include <tuple>

namespace loomsplit::transport {

/// A worker's place among those of one attempt that share its machine.
struct Seat {
  uint32_t index = 0;
  uint32_t count = 1;

  bool operator==(const Seat&) const = default;
  /// By width. The index only breaks ties, so that the order in which attempts are listed doesn't matter.
  bool operator<(const Seat& other) const { return std::tie(count, index) < std::tie(other.count, other.index); }
};

}  // namespace loomsplit::transport
