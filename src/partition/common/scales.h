// The sizes and bounds that several passes go by. No result depends on them.
#pragma once

#include <cstddef>
#include <cstdint>

namespace loomsplit::partition {

/// A tape holds its own copy of such a constant. Passes may copy, send and keep any number of such values.
constexpr int64_t kTinyBytes = 64;
/// Up to this size, a message costs what an empty one does.
constexpr int64_t kSmallBytes = 1024;
/// From this size on, a pass over a value takes longer than starting a block, and sending it longer than a packet.
constexpr int64_t kMediumBytes = 16 << 10;

/// Fewer elements cost less to deal with as they come than a piece, a list or a kernel of their own would.
constexpr int64_t kFewElements = 1024;

/// So many readers or terms of one value are a stencil's. With more it is a broadcast or a sum, which goes by a tree.
constexpr size_t kMostNeighbours = 8;
/// A longer way round is taken only if it needs this many times less of something, or is used this often.
constexpr int64_t kLeastSaving = 4;
/// The most of a block's work that may go ahead, to make what others wait for. A stencil's rim may take twice as much.
constexpr double kEarlyShare = 0.125;

/// Fewer alike operations are left apart, since putting their operands together takes about as many.
constexpr size_t kFewestAlike = 4;
/// So many light operations in a row are moved or repeated without pricing them.
constexpr size_t kShortChain = 8;
/// Of the operations behind a value that one question goes through.
constexpr size_t kMostTraced = 256;
/// Of a search that repeats until nothing changes.
constexpr uint32_t kMostRounds = 4;
/// Of the likeliest candidates, where a search could try many.
constexpr uint32_t kMostTried = 4;
/// Of the arrays that the compiler holds for one purpose.
constexpr int64_t kMostHeldBytes = int64_t{8} << 30;
/// Fewer aren't worth another thread of the compiler.
constexpr size_t kNodesAThread = 4000;

/// Of the rows of a table that users read.
constexpr size_t kMostListed = 16;

/// In place of a node's number, or of another index.
constexpr uint32_t kNone = UINT32_MAX;

}  // namespace loomsplit::partition
