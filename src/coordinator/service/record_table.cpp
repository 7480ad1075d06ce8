#include "coordinator/service/record_table.h"

#include <spdlog/spdlog.h>

#include <random>
#include <span>

#include "base/parallel.h"
#include "base/sleep.h"
#include "coordinator/service/stored_answers.h"
#include "coordinator/user_records.h"
#include "net/credentials.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

using state::Compare;
using state::TransactionOp;

const Bytes kSequenceKey = "scheduler/sequence";
const Bytes kClusterKey = "scheduler/cluster";
const Bytes kRunsPrefix = "scheduler/runs/";
const Bytes kRequestsPrefix = "scheduler/requests/";
const Bytes kUsagePrefix = "scheduler/usage/";

/// A member that has stalled shouldn't hold a write for longer than the others take to replace it.
constexpr Duration kTryFor = std::chrono::seconds(2);
constexpr Duration kRetryAfter = std::chrono::milliseconds(100);
constexpr size_t kIdsInPage = 1000;
constexpr size_t kPagesInRound = 64;
constexpr size_t kPagesAtOnce = 8;
constexpr size_t kTokenBytes = 16;
constexpr size_t kMaxBatchBytes = state::max_transaction_bytes / 8;
/// Ids have room for 36 million leaps.
constexpr RunId kLongestLeap = 1'000'000'000'000;

Bytes key_of(RunId run) { return fmt::format("{}{:020}", kRunsPrefix, run); }
Bytes key_of(const RequestId& request) { return kRequestsPrefix + store::to_hex(request); }

static_assert(kMaxRequestsInCommit * (1 + kMaxKeysInWrite) + 3 <= state::max_transaction_operations);

size_t bytes_of(const TransactionOp& operation) { return operation.key.size() + operation.value.size(); }

/// The operations of a commit, by when they may become durable.
struct Steps {
  std::vector<TransactionOp> before, at_once, after;
};

Steps steps_of(const Changes& changes) {
  Steps steps;
  std::set<RunId> named;
  if (changes.cluster) steps.at_once.push_back(TransactionOp::put(kClusterKey, to_stored(*changes.cluster)));
  for (RequestRecord request : changes.requests) {
    request.answer = to_stored_answer(request.answer);
    steps.at_once.push_back(TransactionOp::put(key_of(request.id), to_stored(request)));
    named.insert(request.run);
  }
  for (const auto& [key, value] : changes.writes) {
    steps.at_once.push_back(value ? TransactionOp::put(key, *value) : TransactionOp::erase(key));
  }
  const auto is_about_a_user = [](const auto& write) {
    return write.first.starts_with(kUsersPrefix) || write.first.starts_with(kTokensPrefix);
  };
  if (std::ranges::any_of(changes.writes, is_about_a_user))
    steps.at_once.push_back(TransactionOp::put(kUsersVersionKey, net::random_bytes(kTokenBytes)));
  for (const RunRecord& run : changes.runs) {
    (named.contains(run.id) ? steps.at_once : steps.before)
        .push_back(TransactionOp::put(key_of(run.id), to_stored(run)));
  }
  for (const RunId run : changes.erased) {
    (named.contains(run) ? steps.at_once : steps.after).push_back(TransactionOp::erase(key_of(run)));
  }
  for (const RequestId& request : changes.forgotten) steps.after.push_back(TransactionOp::erase(key_of(request)));
  for (const auto& [user, bytes] : changes.usage) {
    // `health` may show a scheduler's key to anyone.
    const Bytes key = kUsagePrefix + store::to_hex(store::digest_of(user));
    steps.after.push_back(bytes > 0 ? TransactionOp::put(key, to_stored(UsageRecord{user, bytes}))
                                    : TransactionOp::erase(key));
  }
  return steps;
}

[[noreturn]] void deposed() { fail(ErrorKind::unavailable, "this coordinator is no longer the scheduler"); }

/// The records may be a copy that has been put back, and nothing in them can tell. Users then hold the ids of later
/// runs, and must not get other runs' results for them. So each scheduler counts on from a random place far ahead.
void skip_ids(Snapshot& snapshot) {
  RunId& next = snapshot.cluster.next_run;
  if (!snapshot.runs.empty()) next = std::max(next, snapshot.runs.back().id + 1);
  std::random_device random;
  next += std::uniform_int_distribution<RunId>(1, kLongestLeap)(random);
}

}  // namespace

template <class Action>
auto RecordTable::persist(const Action& action) {
  for (bool first = true;; first = false) {
    try {
      return action();
    } catch (const Error& error) {
      // Such as a transaction that is too large. The scheduler then starts again from what is durable.
      if (error.kind() == ErrorKind::invalid) throw;
      if (first) spdlog::warn("scheduler: etcd failed, and will be tried again: {}", error.what());
    }
    if (!sleep_for(kRetryAfter, stop_)) deposed();
  }
}

Snapshot RecordTable::open() {
  const auto sequence = persist([&] { return etcd_.get(kSequenceKey); });
  sequence_ = sequence ? sequence->modified : 0;
  write({});
  Snapshot snapshot;
  if (const auto cluster = persist([&] { return etcd_.get(kClusterKey); })) {
    snapshot.cluster = from_stored<ClusterRecord>(cluster->value);
  }
  snapshot.runs = read_runs();
  snapshot.requests = read_requests();
  for (const state::Entry& entry : persist([&] { return etcd_.range(state::KeyRange::with_prefix(kUsagePrefix)); })) {
    const auto [user, bytes] = from_stored<UsageRecord>(entry.value);
    snapshot.usage[user] = bytes;
  }
  std::random_device random;
  snapshot.nonce = std::uniform_int_distribution<uint64_t>()(random);
  if (sequence) skip_ids(snapshot);
  return snapshot;
}

/// Pages are bounded by ids, and not by a limit, for which etcd would go through all the later keys each time. They
/// needn't be of one revision: only a later scheduler can change them, and then this one never answers.
std::vector<RunRecord> RecordTable::read_runs() {
  std::vector<RunRecord> runs;
  state::KeyRange rest = state::KeyRange::with_prefix(kRunsPrefix);
  for (size_t page_count = 1;;) {
    // Each scheduler's ids lie far from the last one's. This takes those of many short terms in one read.
    const std::vector<state::Entry> next = persist([&] { return etcd_.range(rest, kIdsInPage); });
    for (const state::Entry& entry : next) runs.push_back(from_stored<RunRecord>(entry.value));
    if (next.size() < kIdsInPage) return runs;
    const RunId first = runs.back().id + 1;
    std::vector<std::vector<RunRecord>> pages(page_count);
    parallel_for(pages.size(), kPagesAtOnce, [&](size_t page) {
      const state::KeyRange keys{key_of(first + page * kIdsInPage), key_of(first + (page + 1) * kIdsInPage)};
      const std::vector<state::Entry> entries = persist([&] { return etcd_.range(keys); });
      for (const state::Entry& entry : entries) pages[page].push_back(from_stored<RunRecord>(entry.value));
    });
    for (std::vector<RunRecord>& page : pages) std::ranges::move(page, std::back_inserter(runs));
    rest.begin = key_of(first + page_count * kIdsInPage);
    const bool goes_on = runs.back().id >= first + page_count * kIdsInPage - kIdsInPage / 2;
    page_count = goes_on ? kPagesInRound : 1;
  }
}

std::vector<RequestRecord> RecordTable::read_requests() {
  constexpr size_t kFirstDigits = 16;
  std::vector<std::vector<state::Entry>> shards(kFirstDigits);
  parallel_for(shards.size(), kPagesAtOnce, [&](size_t digit) {
    const auto keys = state::KeyRange::with_prefix(fmt::format("{}{:x}", kRequestsPrefix, digit));
    shards[digit] = persist([&] { return etcd_.range(keys); });
  });
  std::vector<RequestRecord> requests;
  for (const std::vector<state::Entry>& shard : shards) {
    for (const state::Entry& entry : shard) requests.push_back(from_stored<RequestRecord>(entry.value));
  }
  for (RequestRecord& request : requests) request.answer = from_stored_answer(request.answer);
  return requests;
}

void RecordTable::commit(const Changes& changes) {
  Steps steps = steps_of(changes);
  std::vector<TransactionOp> batch;
  size_t bytes = 0;
  const auto add_together = [&](std::span<TransactionOp> operations) {
    if (batch.size() + operations.size() >= state::max_transaction_operations || bytes > kMaxBatchBytes) {
      write(std::exchange(batch, {}));
      bytes = 0;
    }
    for (TransactionOp& operation : operations) {
      bytes += bytes_of(operation);
      batch.push_back(std::move(operation));
    }
  };
  for (TransactionOp& operation : steps.before) add_together({&operation, 1});
  if (!steps.at_once.empty()) add_together(steps.at_once);
  for (TransactionOp& operation : steps.after) add_together({&operation, 1});
  if (batch.empty()) return confirm_fence();
  write(std::move(batch));
}

void RecordTable::write(std::vector<TransactionOp> operations) {
  const Bytes token = net::random_bytes(kTokenBytes);
  operations.push_back(TransactionOp::put(kSequenceKey, token));
  state::Transaction transaction{.when = fence_,
                                 .then = std::move(operations),
                                 .otherwise = {TransactionOp::get(kSequenceKey)},
                                 .proof = kSequenceKey};
  transaction.when.push_back(Compare::modified_at(kSequenceKey, sequence_));
  Duration patience = kTryFor;
  const state::Outcome outcome = persist([&] {
    return etcd_.commit(transaction, Clock::now() + std::exchange(patience, std::min(patience + kTryFor, 5 * kTryFor)));
  });
  if (outcome.succeeded) {
    sequence_ = outcome.revision;
    return;
  }
  const std::optional<state::Entry>& last_write = outcome.reads.at(0);
  if (!last_write || last_write->value != token) deposed();
  sequence_ = last_write->modified;
}

/// The read is what makes etcd ask a majority: a member answers a transaction with no operations by itself.
void RecordTable::confirm_fence() {
  const state::Transaction transaction{.when = fence_, .then = {TransactionOp::get(kSequenceKey)}};
  if (!persist([&] { return etcd_.commit(transaction, Clock::now() + kTryFor); }).succeeded) deposed();
}

}  // namespace loomsplit::coordinator
