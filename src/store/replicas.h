// Writing, reading and counting a chunk's copies.
#pragma once

#include "store/node_set.h"
#include "store/site/object.h"
#include "store/uploader.h"

namespace loomsplit::store {

/// Returns once a majority of the homes hold the chunk durably. Gives its seal, if one of them did.
Seal write_copies(NodeSet& nodes, const Digest& digest, ByteView bytes, Grace grace, Claim claim);

/// The ranges end to end, or if `takes_pass`, perhaps a pass to the whole chunk.
std::variant<Bytes, SitePass> read_any_copy(NodeSet& nodes, const ChunkRef& chunk, std::span<const StridedRange> ranges,
                                            bool takes_pass);
/// Part or all of a chunk, from the first node to answer with a good copy.
Bytes read_any_copy(NodeSet& nodes, const ChunkRef& chunk, uint64_t offset, uint64_t bytes,
                    const std::stop_token& stop = {});

/// Restarts the grace of the chunks, and returns those that a majority of homes don't hold. At most `kBatchChunks`.
std::vector<ChunkRef> keep_copies(NodeSet& nodes, std::span<const ChunkRef> chunks, Grace grace, Claim claim,
                                  const Uploader& uploader);

}  // namespace loomsplit::store
