// `reorder(x, picks) [size]` is a `take` of rows that stay within groups of `size`, as a beam search's do. Each row
// becomes the one of its own group that its pick names, modulo `size`. So it can't fail, pieces of whole groups need no
// messages, and it works in place. Only the compiler makes it.
#pragma once

#include <cstdint>

namespace loomsplit {

/// Of one group.
constexpr int64_t kMostReorderedRows = 256;

}  // namespace loomsplit
