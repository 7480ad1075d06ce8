// Finds the chains of fused loops and kernel calls that are worth doing in strips.
#pragma once

#include "tape/grouping.h"
#include "tape/row_cut.h"

namespace loomsplit::tape {

struct RowChain {
  struct Input {
    ValueId value = 0;
    bool is_cut = false;    ///< Otherwise each strip reads all of it.
    bool is_start = false;  ///< A scatter starts from it.
    bool is_wide = false;   ///< Each strip is given it from its own first column on.

    auto operator<=>(const Input&) const = default;
  };

  std::vector<ValueId> members;  ///< In order. Nothing else reads one before the last is done, but through a view.
  std::vector<ValueId> views;    ///< Through which the members read. Each strip makes its own.
  std::vector<Input> inputs, starts;
  int64_t parts = 0;  ///< All that is cut is cut into this many equal parts.
  int64_t parts_in_a_strip = 0;
};

std::vector<RowChain> find_chains(const Listing& listing, const RowAxes& axes, const Thresholds& thresholds);

}  // namespace loomsplit::tape
