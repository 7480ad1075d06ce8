#include "api/user_chunks.h"

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/codec.h"
#include "base/parallel.h"
#include "net/credentials.h"
#include "store/digest.h"
#include "store/requests.h"

namespace loomsplit::api {
namespace {

using state::TransactionOp;
using store::ChunkRef;

constexpr size_t kParallelPuts = 16, kFewPieces = 4;
constexpr size_t kParallelSmallPuts = 32;
constexpr size_t kSecretBytes = 32;
/// Less than clients wait for a coordinator.
constexpr Duration kWaitForRoom = std::chrono::seconds(2);
const Bytes kSecretKey = "api/receipts";

/// Nobody can upload a receipt without the secret, nor read one, having no receipt for it. It says whether the chunk
/// holds only 0 and 1, so that no submission has to read its boolean inputs.
Bytes receipt(const Bytes& secret, const std::string& account, const ChunkRef& chunk, bool booleans) {
  return fmt::format("{} {} {} {}", secret, store::to_hex(chunk.digest), booleans, account);
}

Bytes heading(const Bytes& secret, const std::string& account) { return fmt::format("{} note {}\n", secret, account); }

/// The same on every coordinator.
store::Claim holder_of(const std::string& account) {
  store::Claim holder = 0;
  std::memcpy(&holder, store::digest_of(account).data(), sizeof holder);
  return holder >> 1 | 1;
}

bool is_large(const ChunkRef& chunk) { return chunk.bytes >= store::kLargeBytes; }

/// A pass that frees what was just deleted may be on its way.
ChunkRef put_when_there_is_room(store::Client& store, ByteView bytes, store::Claim holder) {
  if (bytes.size() < store::kLargeBytes) return store.put_chunk(bytes);
  for (const Instant give_up = Clock::now() + kWaitForRoom;; std::this_thread::sleep_for(kWaitForRoom / 5)) {
    try {
      return store.put_chunk(bytes, store::Grace::sent, holder);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::refused || Clock::now() >= give_up) throw;
    }
  }
}

bool holds_only_booleans(ByteView bytes) {
  return std::ranges::all_of(bytes, [](char byte) { return byte == 0 || byte == 1; });
}

void check_booleans(const NamedChunks& claim, const ChunkRef& chunk, bool holds_booleans) {
  require(holds_booleans || !claim.booleans.contains(chunk), "a boolean array has a byte that is neither 0 nor 1");
}

}  // namespace

void NamedChunks::add(const coordinator::StoredArray& array) {
  add(array.blob);
  if (array.type.dtype == DType::boolean) booleans.insert(array.blob.chunks.begin(), array.blob.chunks.end());
}

/// The first request fetches it for the others. Their wait counts towards their deadline, or they would sit out etcd's
/// timeout one after another.
Bytes UserChunks::secret() {
  const Instant deadline = Clock::now() + etcd_.options().timeout;
  const std::lock_guard lock(mutex_);
  if (!secret_.empty()) return secret_;
  const Bytes fresh = net::random_bytes(kSecretBytes);
  const state::Outcome outcome = etcd_.commit({.when = {state::Compare::modified_at(kSecretKey, 0)},
                                               .then = {TransactionOp::put(kSecretKey, fresh)},
                                               .otherwise = {TransactionOp::get(kSecretKey)}},
                                              deadline);
  return secret_ = outcome.succeeded ? fresh : outcome.reads.at(0).value().value;
}

store::Blob UserChunks::put(const std::string& account, std::span<const ByteView> pieces) {
  const Bytes key = secret();
  store::Blob blob{std::vector<ChunkRef>(pieces.size())};
  parallel_for(pieces.size(), kParallelPuts, [&](size_t i) {
    const bool booleans = holds_only_booleans(pieces[i]);
    // A receipt only says who had the bytes, so it needn't wait for their sync. In a long upload, hashing twice would
    // cost more than that wait.
    const bool is_short = pieces[i].size() < store::kMaxChunkBytes && pieces.size() <= kFewPieces;
    auto receipted = std::async(is_short ? std::launch::async : std::launch::deferred, [&] {
      const ChunkRef chunk = is_short ? store::chunk_of(pieces[i]) : blob.chunks[i];
      store_.put_chunk(receipt(key, account, chunk, booleans), store::Grace::extended);
    });
    blob.chunks[i] = put_when_there_is_room(store_, pieces[i], holder_of(account));
    receipted.get();
    if (!is_large(blob.chunks[i])) sent_.add({account, blob.chunks[i]}, booleans);
  });
  return blob;
}

void UserChunks::put_enclosed(const std::string& account, const std::map<ChunkRef, Bytes>& pieces) {
  std::vector<ByteView> fresh;
  for (const auto& [chunk, bytes] : pieces) {
    if (!held_.find({account, chunk})) fresh.emplace_back(bytes);
  }
  parallel_for(fresh.size(), kParallelSmallPuts, [&](size_t i) {
    held_.add({account, store_.put_chunk(fresh[i])}, {});
  });
}

std::map<ChunkRef, bool> UserChunks::read_receipts(const std::string& account, std::span<const ChunkRef> chunks) {
  const Bytes key = secret();
  std::map<ChunkRef, bool> found;
  std::vector<ChunkRef> unknown, receipts;
  for (const ChunkRef& chunk : chunks) {
    if (const std::optional<bool> booleans = receipts_.find({account, chunk})) {
      found.emplace(chunk, *booleans);
      continue;
    }
    unknown.push_back(chunk);
    for (const bool booleans : {false, true})
      receipts.push_back(store::chunk_of(receipt(key, account, chunk, booleans)));
  }
  const std::vector<ChunkRef> not_held = store_.missing(receipts, store::Grace::extended);
  const std::set<ChunkRef> absent(not_held.begin(), not_held.end());

  for (auto next = receipts.begin(); const ChunkRef& chunk : unknown) {
    for (const bool booleans : {false, true}) {
      if (absent.contains(*next++)) continue;
      found.emplace(chunk, booleans);
      if (!is_large(chunk)) receipts_.add({account, chunk}, booleans);
    }
  }
  return found;
}

std::vector<ChunkRef> UserChunks::missing(const std::string& account, const NamedChunks& claim,
                                          const store::Uploader& uploader) {
  std::vector<ChunkRef> unknown;
  for (const ChunkRef& chunk : claim.chunks) {
    if (const std::optional<bool> booleans = sent_.find({account, chunk})) {
      check_booleans(claim, chunk, *booleans);
    } else {
      unknown.push_back(chunk);
    }
  }
  std::map<ChunkRef, bool> receipts = read_receipts(account, unknown);
  std::vector<ChunkRef> sent;
  for (const auto& [chunk, booleans] : receipts) {
    check_booleans(claim, chunk, booleans);
    sent.push_back(chunk);
  }
  const store::Claim holder = holder_of(account);
  const auto look_for = [&](store::Grace grace) {
    for (const ChunkRef& gone : store_.missing(sent, grace, holder, uploader)) receipts.erase(gone);
  };
  // An upload holds its chunks until it has them all, and nothing slow is left to do.
  const bool is_under_way = std::ranges::any_of(unknown, is_large);
  if (is_under_way) look_for(store::Grace::sent);
  if (!is_under_way || (claim.is_final && receipts.size() == unknown.size())) {
    const Instant asked = Clock::now();
    look_for(store::Grace::named);
    for (const auto& [chunk, booleans] : receipts) {
      if (!is_large(chunk)) sent_.add({account, chunk}, booleans, asked);  // The site's store may lose a large one.
    }
  }
  std::erase_if(unknown, [&](const ChunkRef& chunk) { return receipts.contains(chunk); });
  return unknown;
}

void UserChunks::hold(const std::string& account, std::span<const ChunkRef> chunks) {
  std::vector<ChunkRef> sent;
  for (const auto& [chunk, booleans] : read_receipts(account, chunks)) sent.push_back(chunk);
  store_.missing(sent, store::Grace::lasting);
}

/// The chunk that is named lists those that hold the note, which may be long.
ChunkRef UserChunks::put_note(const std::string& account, ByteView note) {
  return store_.put_chunk(heading(secret(), account) + codec::encode(store_.put(note)));
}

Bytes UserChunks::read_note(const std::string& account, const ChunkRef& chunk) {
  const Bytes expected = heading(secret(), account);
  Bytes list;
  try {
    list = store_.read_chunk(chunk);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::not_found) throw;
  }
  if (!list.starts_with(expected)) fail(ErrorKind::not_found, "there is no such checkpoint, or it is no longer kept");
  return store_.read(codec::decode<store::Blob>(ByteView(list).substr(expected.size())));
}

void UserChunks::keep(const std::string& account, const std::set<ChunkRef>& chunks) {
  std::vector<ChunkRef> unknown;
  for (const ChunkRef& chunk : chunks) {
    if (!held_.find({account, chunk})) unknown.push_back(chunk);
  }
  const Instant asked = Clock::now();
  // Such a chunk is short of copies, as when one of its homes is down before repair has reached another.
  for (const ChunkRef& chunk : store_.missing(unknown, store::Grace::named)) store_.put_chunk(store_.read_chunk(chunk));
  for (const ChunkRef& chunk : unknown) held_.add({account, chunk}, {}, asked);
}

}  // namespace loomsplit::api
