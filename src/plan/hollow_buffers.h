// Work that is done once goes through buffers of many sizes. A free one can give its pages back, and is then *hollow*.
// A worker does that rather than exceed its plan, so a plan that wouldn't fit otherwise counts on it.
#pragma once

#include <cstdint>

namespace loomsplit::plan {

constexpr uint64_t kLeastHollowBytes = 256 << 10;

}  // namespace loomsplit::plan
