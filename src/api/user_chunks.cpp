#include "api/user_chunks.h"

#include <algorithm>
#include <map>

#include "api/parallel.h"
#include "api/stored_record.h"

namespace loomsplit::api {
namespace {

using state::Operation;
using store::ChunkRef;

/// After its last use, a chunk counts as its sender's for this long. Forgetting costs only another upload.
constexpr std::chrono::hours kMemory{48};
/// Records share a lease, which is replaced this often.
constexpr std::chrono::hours kLeasePeriod{6};
constexpr size_t kParallelPuts = 16;

Bytes key_of(const std::string& user, const ChunkRef& chunk) {
  return fmt::format("api/sent/{}/{}", user, store::to_hex(chunk.digest));
}

bool holds_only_booleans(ByteView bytes) {
  return std::ranges::all_of(bytes, [](char byte) { return byte == 0 || byte == 1; });
}

/// Does the operations in as few transactions as etcd allows, and gives what they read.
std::vector<std::optional<state::Entry>> commit_all(state::Etcd& etcd, std::span<const Operation> operations) {
  std::vector<std::optional<state::Entry>> reads;
  while (!operations.empty()) {
    const auto batch = operations.first(std::min(operations.size(), state::max_transaction_operations));
    std::ranges::move(etcd.commit({.then = {batch.begin(), batch.end()}}).reads, std::back_inserter(reads));
    operations = operations.subspan(batch.size());
  }
  return reads;
}

}  // namespace

void Claim::add(const coordinator::StoredArray& array) {
  add(array.blob);
  if (array.type.dtype == DType::boolean) booleans.insert(array.blob.chunks.begin(), array.blob.chunks.end());
}

state::LeaseId UserChunks::current_lease() {
  std::unique_lock lock(mutex_);
  if (lease_ != 0 && Clock::now() - lease_granted_ < kLeasePeriod) return lease_;
  lock.unlock();  // Otherwise requests would wait out etcd's timeout one after another.
  const state::LeaseId lease = etcd_.grant_lease(kMemory + kLeasePeriod);
  lock.lock();
  lease_granted_ = Clock::now();
  return lease_ = lease;
}

void UserChunks::remember(std::span<const Operation> puts) {
  try {
    commit_all(etcd_, puts);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::unavailable || error.kind() == ErrorKind::refused) throw;
    const std::lock_guard lock(mutex_);
    lease_ = 0;  // etcd may have been restored from a backup that is older than the lease.
    fail(ErrorKind::unavailable, "can't record an upload: {}", error.what());
  }
}

store::Blob UserChunks::put(const std::string& user, std::span<const ByteView> pieces) {
  store::Blob blob{std::vector<ChunkRef>(pieces.size())};
  in_parallel(pieces.size(), kParallelPuts, [&](size_t i) { blob.chunks[i] = store_.put_chunk(pieces[i]); });

  const state::LeaseId lease = current_lease();
  std::set<ChunkRef> seen;
  std::vector<Operation> puts;
  for (size_t i = 0; i < pieces.size(); ++i) {
    if (!seen.insert(blob.chunks[i]).second) continue;
    // Noted now, while the bytes are at hand, so that no submission has to read its boolean inputs.
    const Bytes record = encode_record({{"booleans", holds_only_booleans(pieces[i])}});
    puts.push_back(Operation::put(key_of(user, blob.chunks[i]), record, lease));
  }
  remember(puts);
  return blob;
}

void UserChunks::verify(const std::string& user, const Claim& claim) {
  std::vector<Operation> gets;
  for (const ChunkRef& chunk : claim.chunks) gets.push_back(Operation::get(key_of(user, chunk)));
  const auto records = commit_all(etcd_, gets);

  const state::LeaseId lease = current_lease();
  std::vector<ChunkRef> sent, missing;
  std::vector<Operation> renewals;
  for (size_t index = 0; const ChunkRef& chunk : claim.chunks) {
    const auto& record = records[index++];
    (record ? sent : missing).push_back(chunk);
    if (!record) continue;
    require(!claim.booleans.contains(chunk) || field<bool>(decode_record(record->value), "booleans"),
            "a boolean array has a byte that is neither 0 nor 1");
    const bool renewed = !renewals.empty() && renewals.back().keys.begin == record->key;
    if (record->lease != lease && !renewed) renewals.push_back(Operation::put(record->key, record->value, lease));
  }
  std::ranges::copy(store_.missing(sent), std::back_inserter(missing));
  if (!missing.empty()) throw MissingChunks(std::move(missing));
  remember(renewals);
}

void UserChunks::keep(const std::set<ChunkRef>& chunks) {
  if (chunks.empty()) return;
  // Such a chunk is short of copies, as when one of its homes is down before repair has reached another.
  for (const ChunkRef& chunk : store_.missing(std::vector(chunks.begin(), chunks.end()))) {
    store_.put_chunk(store_.read_chunk(chunk));
  }
}

}  // namespace loomsplit::api
