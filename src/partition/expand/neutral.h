#pragma once

#include "partition/expand/emitter.h"

namespace loomsplit::partition {

/// What a scatter starts from: 0 for `add`, 1 for `mul`, and the far end for `minimum` or `maximum`.
Bytes neutral_of(Op merge, DType dtype);
NodeId neutral_array(Emitter& emitter, Op merge, const Type& type, Rank rank);

}  // namespace loomsplit::partition
