// How an operation can be done for some rows at a time. An array's rows lie along its `outermost_axis`.
#pragma once

#include "graph/factors.h"
#include "tape/listing.h"

namespace loomsplit::tape {

struct RowCut {
  /// How the strips' results make the whole.
  enum class Joining : uint8_t {
    rows,      ///< Each is its own rows of the whole.
    in_place,  ///< Each strip updates the first operand further.
    merging,   ///< They are accumulators of a long sum.
    reducing,  ///< The same operation reduces them again.
  };

  Joining joining = Joining::rows;
  absl::InlinedVector<bool, 4> cuts_operand;  ///< The others are read whole.
  int64_t parts = 0;                          ///< The most equal parts into which all that is cut can be.
  int64_t granule = 1;                        ///< The rows of any strip but the last are a multiple of this.
  /// A product's operand that has a few long rows, such as a Krylov basis. A strip reads some of its columns in place.
  std::optional<size_t> wide_operand;
};

/// Nothing if strips would change its bits, or which failure comes first.
std::optional<RowCut> row_cut_of(const Listing& listing, ValueId value);

}  // namespace loomsplit::tape
