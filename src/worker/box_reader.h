#pragma once

#include <functional>
#include <span>

#include "runtime/restore.h"
#include "store/blob.h"
#include "store/strided_range.h"

namespace loomsplit::worker {

/// For one attempt's reads or writes, which mostly wait.
constexpr size_t kStoreCallsAtOnce = 8;

/// As `store::Client::read`.
using ChunkReader = std::function<void(const store::ChunkRef& chunk, std::span<const store::StridedRange> ranges,
                                       std::span<char> window)>;

/// Makes copies whose sources are blobs, with one call for each chunk. Only very short gaps between runs are read. It
/// holds at most `kStoreCallsAtOnce` chunks at a time.
void read_boxes(std::span<const runtime::BoxCopy> copies, std::span<const store::Blob> sources,
                const ChunkReader& read);

/// Fills `out`, from `offset` in the source.
using SourceReader = std::function<void(uint32_t source, uint64_t offset, std::span<char> out)>;

/// The same for sources of these sizes that aren't in the store, with so many calls at once.
void read_boxes(std::span<const runtime::BoxCopy> copies, std::span<const uint64_t> sizes, size_t calls,
                const SourceReader& read);

}  // namespace loomsplit::worker
