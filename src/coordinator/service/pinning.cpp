#include "coordinator/service/pinning.h"

#include "base/codec.h"
#include "base/rounding.h"
#include "protocol/sealed_blobs.h"

namespace loomsplit::coordinator {
namespace {

namespace errand = protocol::errand;

/// Less doesn't repay starting a parser. A worker holds a share that it copies, so those are no larger.
constexpr uint64_t kLeastShareBytes = uint64_t{32} << 20;
/// More would be too much to repeat.
constexpr uint64_t kMostShareBytes = uint64_t{256} << 20;
/// On S3 a tile costs at most a few small requests, and a share as many for the metadata.
constexpr uint64_t kLeastTilesOnS3 = 32;
/// Over the shares of a copy that are under way. If tiles span the first axis, each share has the hashes of all.
constexpr uint64_t kMostHashesAtOnce = uint64_t{1} << 20;

uint64_t copied_at_once(const files::Tiling& tiling) { return round_up(tiling.tile_bytes(), kLeastShareBytes); }

void hash(const FileErrands& errands, std::vector<FileToPin>& files, PinProgress& progress) {
  const uint64_t share_bytes =
      std::clamp(progress.bytes / std::max<size_t>(errands.desks.size(), 1), kLeastShareBytes, kMostShareBytes);
  std::vector<errand::HashTiles> shares;
  std::vector<FileToPin*> owners;
  const auto mean_tile_bytes = [](const files::Tiling& tiling) { return tiling.type.bytes() / tiling.count(); };
  for (FileToPin& file : files) {
    const files::Tiling& tiling = file.manifest.tiling;
    const uint64_t least = files::is_on_s3(file.manifest.reference.path) ? kLeastTilesOnS3 : 1;
    for (uint64_t first = 0; first < tiling.count(); first = shares.back().end) {
      const uint64_t tiles = std::max<uint64_t>(divide_up(share_bytes, mean_tile_bytes(tiling)), least);
      const uint64_t end = std::min(first + tiles, tiling.count());
      shares.push_back({file.manifest.reference, tiling, first, end, file.wants_checksum});
      owners.push_back(&file);
    }
  }
  auto answers = errands.run(shares, [&](size_t index, ByteView) {
    progress.bytes_done += (shares[index].end - shares[index].first) * mean_tile_bytes(shares[index].tiling);
  });
  std::vector<errand::ExpectVersions> checks;
  for (size_t index = 0; index < shares.size(); ++index) {
    const errand::HashTiles& share = shares[index];
    auto& [hashes, versions, checksum] = answers[index];
    ensure(hashes.size() == share.end - share.first, "a worker left out hashes of {}", to_string(share.reference));
    std::ranges::copy(hashes, std::back_inserter(owners[index]->manifest.hashes));
    owners[index]->checksum += checksum;
    if (files::is_on_s3(share.reference.path)) continue;  // Each load checks those versions.
    if (checks.empty() || checks.back().reference != share.reference || checks.back().versions != versions)
      checks.push_back({share.reference, std::move(versions)});
  }
  errands.run(checks);
}

/// It reads the files again, as a load would, since writing to a mapped file needn't change its times.
void copy(const FileErrands& errands, std::vector<FileToPin>& files, const store::Sealing& sealing,
          PinProgress& progress, const OnCopied& on_copied) {
  std::vector<errand::Copy> shares;
  std::vector<store::Blob*> owners;
  uint64_t hashes = 0;
  const auto copy_shares = [&] {
    const auto answers = errands.run(shares, [&](size_t index, ByteView answer) {
      progress.bytes_done += shares[index].end - shares[index].begin;
      const store::Blob blob = codec::decode<protocol::SealedBlob>(answer).blob;
      for (const store::ChunkRef& chunk : blob.chunks) on_copied(shares[index].manifest.reference, chunk);
    });
    for (size_t index = 0; index < shares.size(); ++index) {
      const store::Blob& blob = answers[index].blob;
      ensure(blob.bytes() == shares[index].end - shares[index].begin && !protocol::is_forged(blob, sealing),
             "a worker named a wrong copy of {}", to_string(shares[index].manifest.reference));
      std::ranges::copy(blob.chunks, std::back_inserter(owners[index]->chunks));
    }
    shares.clear();
    owners.clear();
    hashes = 0;
  };
  for (FileToPin& file : files) {
    const files::Tiling& tiling = file.manifest.tiling;
    const uint64_t bytes = file.copies ? tiling.type.bytes() : 0;
    for (uint64_t begin = 0; begin < bytes; begin += copied_at_once(tiling)) {
      const uint64_t end = std::min(begin + copied_at_once(tiling), bytes);
      shares.push_back({file.manifest.excerpt(begin, end), begin, end});
      owners.push_back(&file.copy);
      if ((hashes += shares.back().manifest.hashes.size()) >= kMostHashesAtOnce) copy_shares();
    }
  }
  copy_shares();
}

}  // namespace

uint64_t memory_to_pin(const std::vector<FileToPin>& files) {
  constexpr uint64_t kCopies = 3;  // As a task or an answer, encoded, and on its way.
  uint64_t hashed = 0, sent = 0;
  for (const FileToPin& file : files) {
    const files::Tiling& tiling = file.manifest.tiling;
    hashed += tiling.count();
    if (file.copies) sent += tiling.count() * divide_up(tiling.type.bytes(), copied_at_once(tiling));
  }
  return kCopies * sizeof(files::TileHash) * (hashed + std::min(sent, kMostHashesAtOnce));
}

void pin(const FileErrands& errands, std::vector<FileToPin>& files, const store::Sealing& sealing,
         PinProgress& progress, const OnCopied& on_copied) {
  for (const FileToPin& file : files) progress.bytes += file.manifest.tiling.type.bytes() * (file.copies ? 2 : 1);
  hash(errands, files, progress);
  copy(errands, files, sealing, progress, on_copied);
}

}  // namespace loomsplit::coordinator
