#include "coordinator/tiled_array.h"

#include <algorithm>

#include "base/parallel.h"
#include "graph/box_runs.h"
#include "kernels/kernel.h"

namespace loomsplit::coordinator {
namespace {

constexpr size_t kTilesAtOnce = 8;

/// What a tile has of a range of the whole is one range of the tile, so it takes one read.
void read_tile(const Type& type, const StoredTile& tile, uint64_t begin, Bytes& out, const TiledArray::Reader& reader) {
  const BoxRuns runs(Box::whole(type.shape), tile.box, size_of(type.dtype));
  const auto bytes_before = [&](uint64_t offset) {
    const uint64_t run = runs.first_after(offset);
    return run * runs.run_bytes() + (run < runs.count() ? offset - std::min(offset, runs.start_of(run)) : 0);
  };
  const uint64_t first = bytes_before(begin), end = bytes_before(begin + out.size());
  if (first == end) return;
  Bytes dense(end - first, '\0');
  reader(tile.blob, tile.offset + first, dense);
  for (uint64_t at = first; at < end;) {
    const uint64_t within = at % runs.run_bytes(), count = std::min(runs.run_bytes() - within, end - at);
    at += dense.copy(out.data() + (runs.start_of(at / runs.run_bytes()) + within - begin), count, at - first);
  }
}

}  // namespace

Bytes TiledArray::read(uint64_t offset, uint64_t bytes, const Reader& reader) const {
  if (bytes == 0) return {};
  Bytes out = tiles.empty() ? data.substr(offset, bytes) : Bytes(bytes, '\0');
  parallel_for(tiles.size(), kTilesAtOnce, [&](size_t index) { read_tile(type, tiles[index], offset, out, reader); });
  kernels::canonicalize_nans(type.dtype, out.data(), std::ssize(out) / size_of(type.dtype));
  return out;
}

}  // namespace loomsplit::coordinator
