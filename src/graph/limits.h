// What a graph may hold. The builder and `validate` enforce these; docs/contributors/graph-format.md lists them.
#pragma once

#include <cstddef>
#include <cstdint>

namespace loomsplit::limits {

constexpr size_t kMaxNodes = 4'000'000;
constexpr size_t kMaxDepth = 32;  ///< Loops and branches inside one another.
constexpr size_t kMaxRank = 8;
constexpr int kMaxMapDepth = 4;                  ///< Maps inside one another.
constexpr int64_t kMaxTransformLength = 65'536;  ///< Tracing makes a longer Fourier transform of shorter ones.
constexpr int64_t kMaxSlots = 255;
constexpr int64_t kMaxWindow = 1024;
constexpr int64_t kMaxDevices = 65'536;
/// Of one array. An empty axis counts as one element here, so that no stride can overflow either.
constexpr int64_t kMaxArrayBytes = int64_t{4} << 40;
/// Of a graph file that a cluster runs, not counting its large constants.
constexpr uint64_t kMaxOutlineBytes = uint64_t{256} << 20;
constexpr size_t kMaxNameBytes = 256;   ///< Of an input, output or loop.
constexpr size_t kMaxTextBytes = 4096;  ///< Of a message or a source line's place.

}  // namespace loomsplit::limits
