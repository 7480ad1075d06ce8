#pragma once

#include <cstdint>
#include <tuple>

namespace loomsplit::cores {

/// A worker's place among those of one attempt that share its machine.
struct LocalRank {
  uint32_t index = 0;
  uint32_t count = 1;

  bool operator==(const LocalRank&) const = default;
  /// By width. The index only breaks ties, so that the order in which attempts are listed doesn't matter.
  bool operator<(const LocalRank& other) const { return std::tie(count, index) < std::tie(other.count, other.index); }
};

}  // namespace loomsplit::cores
