#pragma once

#include "partition/expand/emitter.h"

namespace loomsplit::partition {

/// What a scatter starts from: an array of 0 for `add`, 1 for `mul`, and the far end for `minimum` or `maximum`.
NodeId neutral_array(Emitter& emitter, Op merge, const Type& type, Rank rank);

}  // namespace loomsplit::partition
