#include "store/client.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "base/codec.h"
#include "base/parallel.h"
#include "base/rounding.h"
#include "net/spare_buffers.h"
#include "store/batches.h"
#include "store/renewal.h"
#include "store/replicas.h"
#include "store/requests.h"
#include "store/seals.h"
#include "store/site/copies.h"
#include "store/tracker.h"

namespace loomsplit::store {
namespace {

static_assert(kMaxChunkBytes < net::kSpareBufferBytes);

constexpr size_t kPutsAtOnce = 8;
/// A run's workers all read at the same moment, and a node holds each answer until the network has taken it.
constexpr size_t kReadsAtOnce = 2;
/// In units of `hedge_after`. Giving up costs the store a whole chunk, so a full link must not cause it.
constexpr int kPatienceWithReferrals = 10;
constexpr int kMostRounds = 5;
/// That leaves half of the briefest grace for recording the chunks.
constexpr int kRenewalsInABriefRound = 3;
/// No node is replaced and repaired in less.
constexpr Duration kTooShortForAReplacement = std::chrono::milliseconds(100);

std::span<char> make_room(Bytes& buffer, const ChunkRef& chunk) {
  buffer = net::take_buffer(chunk.bytes);
  buffer.resize(chunk.bytes);
  return buffer;
}

}  // namespace

Client::Client(std::vector<NodeRef> nodes, const net::Credentials& credentials, const ClientOptions& options)
    : nodes_(std::make_unique<NodeSet>(std::move(nodes), credentials, options)),
      site_(std::make_unique<SiteCopies>(*nodes_, credentials.own_name())),
      large_puts_(kPutsAtOnce) {}

Client::~Client() = default;

ChunkRef Client::put_chunk(ByteView bytes, Grace grace, Claim claim) {
  require(bytes.size() <= kMaxChunkBytes, "a chunk of {} bytes is over the limit of {}", bytes.size(), kMaxChunkBytes);
  if (bytes.size() >= kLargeBytes && claim != kNoClaim) {
    if (const std::optional<ChunkRef> chunk = site_->write(bytes, grace, claim)) return *chunk;
  }
  ChunkRef chunk = chunk_of(bytes);
  chunk.seal = write_copies(*nodes_, chunk.digest, bytes, grace, claim);
  return chunk;
}

Blob Client::put(ByteView bytes, Grace grace, Claim claim) {
  return std::move(put_all({&bytes, 1}, grace, claim).front());
}

std::vector<Blob> Client::put_all(std::span<const ByteView> values, Grace grace, Claim claim,
                                  const std::function<void()>& before_chunk) {
  std::vector<Blob> blobs(values.size());
  std::vector<std::pair<ByteView, ChunkRef*>> parts;
  for (size_t value = 0; value < values.size(); ++value) {
    blobs[value].chunks.resize(divide_up(values[value].size(), kMaxChunkBytes));
    for (size_t i = 0; i < blobs[value].chunks.size(); ++i)
      parts.emplace_back(values[value].substr(i * kMaxChunkBytes, kMaxChunkBytes), &blobs[value].chunks[i]);
  }
  const auto put_one = [&](ByteView bytes) {
    if (before_chunk) before_chunk();
    if (bytes.size() < kLargeBytes) return put_chunk(bytes, grace, claim);
    large_puts_.acquire();
    const absl::Cleanup release = [this] { large_puts_.release(); };
    return put_chunk(bytes, grace, claim);
  };
  // Renewals can fail or come late, as in a pause. So it ends with a brief round in which each chunk is put or found.
  std::vector<ChunkRef> stored;
  for (int round = 0; round < kMostRounds; ++round) {
    const Instant began = Clock::now();
    const std::vector<ChunkRef> gone = missing(stored, grace, claim);
    const std::set<ChunkRef> is_gone(gone.begin(), gone.end());
    Renewal renewal(*this, grace, claim, std::move(stored),
                    parts.size() > 1 ? std::optional(nodes_->options().renew_every) : std::nullopt);
    parallel_for(parts.size(), kPutsAtOnce, [&](size_t i) {
      const auto [bytes, chunk] = parts[i];
      if (round == 0) renewal.add(*chunk = put_one(bytes));
      if (is_gone.contains(*chunk)) put_one(bytes);
    });
    stored = renewal.finish();
    const Duration took = Clock::now() - began;
    if (took > kRenewalsInABriefRound * nodes_->options().renew_every) continue;
    // Repair doesn't know these chunks yet, so a disk that was replaced since they were put has taken its copies along.
    const bool found_all = round > 0 && gone.empty();
    if (found_all || took < kTooShortForAReplacement || round + 1 == kMostRounds) return blobs;
  }
  fail(ErrorKind::unavailable, "the store answers too slowly to keep {} chunks until they are recorded", parts.size());
}

Bytes Client::read_chunk(const ChunkRef& chunk) {
  const StridedRange all{0, static_cast<uint32_t>(chunk.bytes)};
  Bytes whole;
  std::optional<Bytes> gathered = fetch(chunk, {&all, 1}, [&] { return make_room(whole, chunk); });
  return std::move(gathered).value_or(std::move(whole));
}

Bytes Client::read(const Blob& blob) {
  if (blob.chunks.size() == 1) return read_chunk(blob.chunks.front());
  Bytes bytes = net::take_buffer(blob.bytes());
  bytes.resize(blob.bytes());
  read(blob, 0, bytes);
  return bytes;
}

void Client::read(const Blob& blob, uint64_t offset, std::span<char> out) {
  struct Part {
    ChunkRef chunk;
    uint64_t offset;
    std::span<char> out;
  };
  require(offset <= blob.bytes() && out.size() <= blob.bytes() - offset,
          "can't read {} bytes at offset {} of a blob of {}", out.size(), offset, blob.bytes());
  std::vector<Part> parts;
  for (const ChunkRef& chunk : blob.chunks) {
    const uint64_t skipped = std::min(offset, chunk.bytes);
    const uint64_t taken = std::min<uint64_t>(out.size(), chunk.bytes - skipped);
    if (taken > 0) parts.push_back({chunk, skipped, out.first(taken)});
    offset -= skipped;
    out = out.subspan(taken);
  }
  parallel_for(parts.size(), kReadsAtOnce, [&](size_t i) {
    const Part& part = parts[i];
    const StridedRange range{static_cast<uint32_t>(part.offset), static_cast<uint32_t>(part.out.size())};
    read(part.chunk, {&range, 1}, part.out);
  });
}

void Client::read(const ChunkRef& chunk, std::span<const StridedRange> ranges, std::span<char> window) {
  require(!ranges.empty() && fit_in(ranges, chunk.bytes) && ranges.back().end() - ranges[0].offset <= window.size(),
          "the ranges overlap, or are outside the chunk or the window");
  const bool is_whole = bytes_in(ranges) == chunk.bytes;
  Bytes whole;
  std::optional<Bytes> gathered =
      fetch(chunk, ranges, [&] { return is_whole ? window.first(chunk.bytes) : make_room(whole, chunk); });
  if (!gathered && is_whole) return;
  uint64_t done = 0;
  for_each_range(ranges, [&](uint64_t offset, uint64_t size) {
    std::copy_n(gathered ? &(*gathered)[done] : &whole[offset], size, &window[offset - ranges[0].offset]);
    done += size;
  });
  net::give_back(std::move(gathered).value_or(std::move(whole)));
}

/// Only a whole chunk can be verified. So a small part comes through a node, which reads the chunk once for many.
std::optional<Bytes> Client::fetch(const ChunkRef& chunk, std::span<const StridedRange> ranges,
                                   const std::function<std::span<char>()>& whole) {
  auto found = read_any_copy(*nodes_, chunk, ranges, bytes_in(ranges) >= kLargeBytes && !site_->is_shunned());
  if (const SitePass* pass = std::get_if<SitePass>(&found)) {
    if (site_->read(chunk, *pass, whole())) return std::nullopt;
    found = read_any_copy(*nodes_, chunk, ranges, /*takes_pass=*/false);
  }
  return std::get<Bytes>(std::move(found));
}

Referral Client::refer(const ChunkRef& chunk, const NodeRef& reader) {
  const Bytes request = encode_request(ReferralRequest{chunk, reader}, seals_of({&chunk, 1}));
  const size_t tracker =
      std::ranges::min(nodes_->homes(chunk.digest), {}, [&](size_t home) { return nodes_->avoids(home); });
  Inquiry inquiry(*nodes_);
  inquiry.ask(tracker, request);
  const std::optional<Answer> answer =
      inquiry.next(Clock::now() + kPatienceWithReferrals * nodes_->options().hedge_after);
  if (!answer) nodes_->avoid(tracker);
  return answer && !answer->error ? codec::decode<Referral>(answer->reply) : Referral();
}

std::vector<ChunkRef> Client::missing(std::span<const ChunkRef> chunks, Grace grace, Claim claim,
                                      const Uploader& uploader) {
  std::vector<ChunkRef> missing;
  for_each_batch(chunks, [&](std::span<const ChunkRef> batch) {
    std::ranges::copy(keep_copies(*nodes_, batch, grace, claim, uploader), std::back_inserter(missing));
  });
  return missing;
}

void Client::release(Claim claim) {
  const Bytes request = encode_request(ReleaseRequest{claim});
  Inquiry inquiry(*nodes_);
  for (size_t node = 0; node < nodes().size(); ++node) inquiry.ask(node, request);
  const Instant deadline = Clock::now() + nodes_->options().hedge_after;
  while (inquiry.next(deadline)) continue;
}

std::vector<std::string> Client::directories() {
  const Bytes request = encode_request(DirectoryRequest{});
  Inquiry inquiry(*nodes_);
  for (size_t node = 0; node < nodes().size(); ++node) inquiry.ask(node, request);
  Instant deadline = Instant::max();
  std::vector<std::string> directories;
  while (std::optional<Answer> answer = inquiry.next(deadline)) {
    if (answer->error) continue;
    directories.push_back(std::move(answer->reply));
    deadline = std::min(deadline, Clock::now() + nodes_->options().hedge_after);
  }
  return directories;
}

const std::vector<NodeRef>& Client::nodes() const { return nodes_->refs(); }

}  // namespace loomsplit::store
