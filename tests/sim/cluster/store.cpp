#include "sim/cluster/store.h"

#include <algorithm>

#include "store/digest.h"

namespace loomsplit::sim::cluster {

using coordinator::from_stored;
using coordinator::LogEntry;

store::Blob Store::put(ByteView bytes, Use use, store::Claim claim) {
  if (bytes.empty()) return {};
  // A piece often equals an input, which must not be damaged with it.
  const store::ChunkRef chunk{store::digest_of(Bytes(bytes) + static_cast<char>(use)), bytes.size()};
  Chunk& kept = chunks_[chunk];
  kept = {Bytes(bytes), use, world_.now() + kGrace, /*damaged=*/false, kept.claims};
  kept.claims.insert(claim);
  return {{chunk}};
}

void Store::release(store::Claim claim) {
  for (auto& [name, chunk] : chunks_) chunk.claims.erase(claim);
  std::erase_if(chunks_, [](const auto& entry) { return entry.second.claims.empty(); });
}

Bytes Store::read(const store::Blob& blob) const {
  Bytes bytes;
  for (const store::ChunkRef& chunk : blob.chunks) {
    const auto found = chunks_.find(chunk);
    if (found == chunks_.end() || found->second.damaged) fail(ErrorKind::not_found, "chunks: one is gone");
    bytes += found->second.data;
  }
  return bytes;
}

coordinator::RunDetail Store::read(const coordinator::Document& document) const {
  return from_stored<coordinator::RunDetail>(
      document.is_inline() ? document.text : read(document.blob).substr(document.offset, document.bytes));
}

std::vector<LogEntry> Store::read(const coordinator::Log& log) const {
  std::vector<LogEntry> entries;
  for (const coordinator::LogSegment& segment : log.segments) {
    std::ranges::copy(from_stored<std::vector<LogEntry>>(read(segment.blob)), std::back_inserter(entries));
  }
  std::ranges::copy(log.tail, std::back_inserter(entries));
  return entries;
}

void Store::damage_pieces(double probability) {
  for (auto& [name, chunk] : chunks_) chunk.damaged |= chunk.use == Use::piece && world_.random().chance(probability);
}

size_t Store::sweep(const std::vector<store::ChunkRef>& live, Instant began) {
  const std::set<store::ChunkRef> keep(live.begin(), live.end());
  return std::erase_if(
      chunks_, [&](const auto& entry) { return entry.second.safe_until < began && !keep.contains(entry.first); });
}

size_t Store::claims() const {
  std::set<store::Claim> all{store::kNoClaim};
  for (const auto& [name, chunk] : chunks_) all.insert(chunk.claims.begin(), chunk.claims.end());
  return all.size() - 1;
}

bool Store::was_collected(const store::Blob& blob) const {
  return std::ranges::any_of(blob.chunks, [&](const store::ChunkRef& chunk) { return !chunks_.contains(chunk); });
}

}  // namespace loomsplit::sim::cluster
