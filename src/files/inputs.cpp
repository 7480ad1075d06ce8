#include "files/inputs.h"

#include <sys/mman.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same hashes, with the widest vectors.
#endif

#include "base/codec.h"
#include "base/pages.h"

namespace loomsplit::files {
namespace {

constexpr size_t kReadersOfVersions = 16;

TileHash hash_of(ByteView tile) {
  const XXH128_hash_t hash = XXH3_128bits(tile.data(), tile.size());
  return {hash.low64, hash.high64};
}

/// Unlike a file's times, an ETag changes with every write. So pinning needn't read the values.
TileHash hash_of_versions(Reader& reader, const Box& tile) {
  return hash_of(codec::encode(std::pair(reader.reference().name, reader.versions_of(tile))));
}

void expect_type(const Reader& reader, const Type& type) {
  naming("read", reader.reference(), [&] {
    require(reader.tiling().type == type, "it has changed from {} to {}", to_string(type),
            to_string(reader.tiling().type));
  });
}

/// All of it is about to be written, so this only saves page faults.
void prefer_huge_pages(const Piece& piece) {
  void* start = piece.to;
  size_t bytes = piece.runs.count() * piece.runs.run_bytes();
  if (std::align(kHugePageBytes, kHugePageBytes, start, bytes) != nullptr)
    madvise(start, bytes - bytes % kHugePageBytes, MADV_HUGEPAGE);
}

uint64_t end_of(const Piece& piece) {
  return piece.offset + piece.runs.start_of(piece.runs.count() - 1) + piece.runs.run_bytes();
}

/// Both lists of runs are in order, so each lets the other skip ahead. `elements` is asked only if they meet.
void copy_overlap(const BoxRuns& tile, const Piece& piece, const auto& elements) {
  for (uint64_t run = tile.first_after(piece.offset); run < tile.count();) {
    const uint64_t start = tile.start_of(run), end = start + tile.run_bytes(), from = std::max(start, piece.offset);
    const uint64_t wanted = piece.runs.first_after(from - piece.offset);
    if (wanted == piece.runs.count()) return;
    if (const uint64_t next = piece.offset + piece.runs.start_of(wanted); next >= end) {
      run = tile.first_after(next);
    } else {
      piece.runs.copy(elements().substr(run++ * tile.run_bytes() + (from - start), end - from), from - piece.offset,
                      piece.to);
    }
  }
}

/// On a file system, `part` must be the whole tile.
ByteView read_pinned(Reader& reader, const Manifest& manifest, uint64_t tile, const Box& part) {
  const ByteView elements = reader.read(part);
  const TileHash hash =
      is_on_s3(manifest.reference.path) ? hash_of_versions(reader, manifest.tiling.box(tile)) : hash_of(elements);
  naming("read", manifest.reference, [&] {
    require(hash == manifest.hashes.at(tile - manifest.first), "it has changed since the submission began");
  });
  return elements;
}

void load_tile(Reader& reader, const Manifest& manifest, uint64_t tile, const std::vector<const Piece*>& pieces) {
  const Type& type = manifest.tiling.type;
  Box part = manifest.tiling.box(tile);
  if (is_on_s3(manifest.reference.path)) {
    uint64_t begin = UINT64_MAX, end = 0;
    for (const Piece* piece : pieces) {
      begin = std::min(begin, piece->offset);
      end = std::max(end, end_of(*piece));
    }
    part = intersection(part, box_around(type, begin, end));
    if (part.empty()) return;
  }
  const BoxRuns runs(Box::whole(type.shape), part, size_of(type.dtype));
  ByteView read;
  const auto elements = [&] { return read.empty() ? read = read_pinned(reader, manifest, tile, part) : read; };
  for (const Piece* piece : pieces) copy_overlap(runs, *piece, elements);
}

Checksum checksum_of(const Type& type, const Box& box, ByteView elements) {
  const BoxRuns runs(Box::whole(type.shape), box, size_of(type.dtype));
  Checksum sum;
  for (uint64_t run = 0; run < runs.count(); ++run)
    sum += Checksum::of(runs.start_of(run), elements.substr(run * runs.run_bytes(), runs.run_bytes()));
  return sum;
}

void for_each_part(const Reader& reader, const Box& box, const auto& visit) {
  for_each_cell(box, reader.tiling().tile,
                [&](const Shape& /*place*/, const Box& tile) { visit(intersection(tile, box)); });
}

/// The reader has looked at no other box, and had these `versions` once it was open.
Stamp stamp_by(Reader& reader, const Box& box, Versions versions) {
  const bool is_one_file = versions[""] != Version{};
  if (!is_one_file) for_each_part(reader, box, [&](const Box& part) { reader.versions_of(part); });
  const auto [low, high] = hash_of(is_one_file ? codec::encode(versions[""]) : codec::encode(reader.versions()));
  const uint64_t of_metadata = is_one_file ? low : hash_of(codec::encode(versions))[0];
  return {fmt::format("{:016x}-{:016x}{:016x}", of_metadata, high, low), is_one_file};
}

}  // namespace

std::vector<TileHash> hash_tiles(Reader& reader, const Tiling& tiling, uint64_t first, uint64_t end,
                                 Checksum* checksum) {
  expect_type(reader, tiling.type);
  const bool is_object = is_on_s3(reader.reference().path);
  size_t readers = is_object && reader.versions().size() > 1 ? kReadersOfVersions : 1;
  if (is_object && checksum != nullptr) readers = reader.readers_for(1);
  std::vector<TileHash> hashes(end - first);
  std::vector<Checksum> sums(checksum != nullptr ? hashes.size() : 0);
  reader.share_out(hashes.size(), readers, [&](Reader& own, size_t index) {
    const Box tile = tiling.box(first + index);
    const ByteView elements = is_object && sums.empty() ? ByteView() : own.read(tile);
    if (!sums.empty()) sums[index] = checksum_of(tiling.type, tile, elements);
    hashes[index] = is_object ? hash_of_versions(own, tile) : hash_of(elements);
  });
  if (checksum != nullptr) std::ranges::for_each(sums, [&](const Checksum& sum) { *checksum += sum; });
  return hashes;
}

void expect_versions(const Machine& machine, const Access& access, const Reference& reference, const Versions& versions,
                     const Check& check) {
  naming("read", reference, [&] {
    Source source(machine, access, reference.path, check, versions);
    for (const auto& [name, version] : versions) {
      source.look_at(name);
      machine.moved();
    }
  });
}

Piece Piece::range(uint64_t offset, std::span<char> to) {
  const Box all = Box::whole({std::ssize(to)});
  return {offset, BoxRuns(all, all, 1), to.data()};
}

void load(Reader& reader, const Manifest& manifest, std::span<const Piece> pieces, size_t cores) {
  const Tiling& tiling = manifest.tiling;
  expect_type(reader, tiling.type);
  std::map<uint64_t, std::vector<const Piece*>> by_tile;
  for (const Piece& piece : pieces) {
    if (piece.runs.count() == 0) continue;
    prefer_huge_pages(piece);
    const auto [first, end] = tiling.tiles_around(piece.offset, end_of(piece));
    for (uint64_t tile = first; tile < end; ++tile) by_tile[tile].push_back(&piece);
  }
  const std::vector tiles(by_tile.begin(), by_tile.end());
  reader.share_out(tiles.size(), reader.readers_for(cores), [&](Reader& own, size_t index) {
    load_tile(own, manifest, tiles[index].first, tiles[index].second);
  });
}

Stamp stamp_of(const Machine& machine, const Access& access, const Reference& reference, const Type& type,
               const Box& box, const Check& check) {
  Reader reader(machine, access, reference, check);
  expect_type(reader, type);
  return stamp_by(reader, box, reader.versions());
}

void read_box(const Machine& machine, const Access& access, const Reference& reference, const Type& type,
              const Box& box, char* out, const Check& check, const std::string& stamp) {
  Reader reader(machine, access, reference, check);
  expect_type(reader, type);
  const Versions of_metadata = reader.versions();
  for_each_part(reader, box,
                [&](const Box& part) { BoxRuns(part, box, size_of(type.dtype)).copy(reader.read(part), 0, out); });
  naming("read", reference, [&] {
    require(stamp.empty() || stamp == stamp_by(reader, box, of_metadata).text, "it changed while it was being read");
  });
  expect_versions(machine, access, reference, reader.versions(), check);
}

}  // namespace loomsplit::files
