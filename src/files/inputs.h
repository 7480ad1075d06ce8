// Pinning an array in a file, and loading it.
#pragma once

#include <span>

#include "files/reader.h"
#include "graph/box_runs.h"

namespace loomsplit::files {

/// Of the tiles from `first` up to `end`. It adds their values to any `checksum`, for which it must read them on S3
/// too.
std::vector<TileHash> hash_tiles(Reader& reader, const Tiling& tiling, uint64_t first, uint64_t end,
                                 Checksum* checksum = nullptr);

/// Throws unless the files are as they were. If that holds once all have been read, they were all so at one moment.
void expect_versions(const Machine& machine, const Access& access, const Reference& reference, const Versions& versions,
                     const Check& check);

/// Runs that start `offset` bytes into the row-major array, and where they go.
struct Piece {
  uint64_t offset = 0;
  BoxRuns runs;
  char* to = nullptr;

  static Piece range(uint64_t offset, std::span<char> to);
};

/// Reads once each tile that the pieces touch, and throws unless it has the pinned values.
void load(Reader& reader, const Manifest& manifest, std::span<const Piece> pieces, size_t cores = 1);

/// Several reads see one state of the files if all their stamps are taken before the first of them begins.
Stamp stamp_of(const Machine& machine, const Access& access, const Reference& reference, const Type& type,
               const Box& box, const Check& check);

/// Fills `out` with a box of the array, which must have that type, and not change meanwhile or since any `stamp`.
void read_box(const Machine& machine, const Access& access, const Reference& reference, const Type& type,
              const Box& box, char* out, const Check& check, const std::string& stamp = "");

}  // namespace loomsplit::files
