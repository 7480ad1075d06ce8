// A map is the one kernel whose time no estimate bounds.
#pragma once

#include <span>

#include "tape/tape.h"

namespace loomsplit::tape {

/// Whether it is a map with a loop in it, at any depth.
bool may_not_end(Op op, std::span<const int64_t> attrs);

enum class Length : uint8_t {
  estimated,
  unknown,  ///< It has a map.
  endless,  ///< It has one that may not end.
};

Length length_of(const Tape& tape);

}  // namespace loomsplit::tape
