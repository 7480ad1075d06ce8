// A chunk's digest can be guessed, so it gives a worker nothing. Its *seal* does, which takes a key that only
// coordinators and storage nodes have. A worker gets seals with the orders of its runs, and for the chunks that it
// puts.
#pragma once

#include <span>

#include "base/bytes.h"
#include "store/blob.h"

namespace loomsplit::store {

struct Sealing {
  Bytes key;                 ///< Empty if there is none.
  bool is_complete = false;  ///< Every node gives seals, so a chunk without one was never put.
};

/// Never `kNoSeal`, unless there is no key.
Seal seal_of(ByteView key, const ChunkRef& chunk);

/// Seals follow a request or lead a reply, where release 0.2.0 ignores them. Empty if no chunk has one.
Bytes seals_of(std::span<const ChunkRef> chunks);
/// `kNoSeal` if there aren't that many.
Seal seal_at(ByteView seals, size_t index);

}  // namespace loomsplit::store
