// A transfer passes each chunk through several buffers. The allocator hands such large ones back to the system, and
// touching new pages costs more than all the copying, so they are kept for the next chunks. Thread-safe.
#pragma once

#include "base/bytes.h"

namespace loomsplit::net {

/// A whole chunk of the store, with what a message puts around it.
constexpr size_t kSpareBufferBytes = (size_t{4} << 20) + 4096;

/// Empty, with room for at least `bytes`.
Bytes take_buffer(size_t bytes);
/// Any buffer may be given. A few that came from `take_buffer` are kept, for two seconds at most.
void give_back(Bytes buffer);

}  // namespace loomsplit::net
