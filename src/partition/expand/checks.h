#pragma once

#include "partition/expand/emitter.h"

namespace loomsplit::partition {

struct CheckedPiece {
  NodeId condition;
  Box box;
  Rank rank;
};

/// Adds checks of which the earliest to fail names the whole's first false element. Gives the last.
NodeId check_pieces(Emitter& emitter, std::span<const CheckedPiece> pieces, const Shape& whole, uint32_t message);

}  // namespace loomsplit::partition
