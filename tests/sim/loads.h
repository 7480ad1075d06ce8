#pragma once

#include "plan/plan.h"

namespace loomsplit::sim {

/// What a worker keeps of an array, given that array's bytes from `range.offset` on.
inline Bytes load(const plan::ArrayRange& range, ByteView rest) {
  if (!range.cutout) return Bytes(rest.substr(0, range.bytes));
  return cut_box({range.dtype, range.cutout->outer}, rest, Box::whole(range.cutout->size));
}

}  // namespace loomsplit::sim
