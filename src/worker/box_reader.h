#pragma once

#include <functional>
#include <span>

#include "runtime/restore.h"
#include "store/blob.h"

namespace loomsplit::worker {

/// For one attempt's reads or writes, which mostly wait.
constexpr size_t kStoreCallsAtOnce = 8;

/// Fills `out`, from `offset` in the chunk.
using ChunkReader = std::function<void(const store::ChunkRef& chunk, uint64_t offset, std::span<char> out)>;

/// Makes copies whose sources are blobs. No byte is read twice, and only short gaps between runs are read at all. It
/// holds at most `kStoreCallsAtOnce` chunks at a time.
void read_boxes(std::span<const runtime::BoxCopy> copies, std::span<const store::Blob> sources,
                const ChunkReader& read);

}  // namespace loomsplit::worker
