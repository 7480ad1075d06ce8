// A loop that makes most of a larger array writes straight into it, and only the border is copied.
#pragma once

#include "graph/box.h"
#include "tape/listing.h"

namespace loomsplit::tape {

struct Embedding {
  size_t operand = 0;  ///< Elementwise.
  Box box;             ///< Where it lies in the result.
};

/// For a `concatenate`, a `pad`, or a `dynamic_update_slice` at a known place.
std::optional<Embedding> placement_of(const Listing& listing, ValueId value);

/// Boxes that tile the rest of the array.
std::vector<Box> border_of(const Box& inner, const Shape& shape);

}  // namespace loomsplit::tape
