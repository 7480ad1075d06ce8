#include "state/etcd.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>

#include "state/checksum.h"
#include "state/gateway.h"

namespace loomsplit::state {
namespace {

constexpr size_t kPageEntries = 1000;
constexpr size_t kFramingBytes = 32;  // More than etcd adds to each compare or operation.

Bytes bytes_at(const Json& object, const char* name) {
  Bytes bytes;
  ensure(absl::Base64Unescape(object.value(name, ""), &bytes), "etcd sent a {} that isn't base64", name);
  return bytes;
}

Revision revision_of(const Json& reply) { return integer_at(reply.at("header"), "revision"); }

Json encode(const KeyRange& keys) {
  return {{"key", absl::Base64Escape(keys.begin)}, {"range_end", absl::Base64Escape(keys.end)}};
}

Json encode(const Compare& compare) {
  return {{"key", absl::Base64Escape(compare.key)},
          {"target", "MOD"},
          {"result", "EQUAL"},
          {"mod_revision", compare.revision}};
}

Json encode(const TransactionOp& operation) {
  const std::string key = absl::Base64Escape(operation.key);
  switch (operation.kind) {
    case TransactionOp::Kind::get:
      return {{"request_range", {{"key", key}}}};
    case TransactionOp::Kind::erase:
      return {{"request_delete_range", {{"key", key}}}};
    case TransactionOp::Kind::put:
      return {{"request_put",
               {{"key", key}, {"value", absl::Base64Escape(with_checksum(operation.key, operation.value))}}}};
  }
  fail(ErrorKind::internal, "unknown kind of operation");
}

template <class T>
Json encode(const std::vector<T>& items) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(encode(item));
  return list;
}

/// The value still has its checksum.
Entry stored_entry(const Json& entry) {
  return {.key = bytes_at(entry, "key"),
          .value = bytes_at(entry, "value"),
          .modified = static_cast<Revision>(integer_at(entry, "mod_revision"))};
}

Bookkeeping bookkeeping_of(const Json& entry) {
  return {integer_at(entry, "create_revision"), integer_at(entry, "version"), integer_at(entry, "lease")};
}

Entry verified(Entry entry) {
  std::optional<Bytes> value = without_checksum(entry.key, entry.value);
  if (!value) {
    fail(ErrorKind::unavailable, "the record {} is damaged; see `loomsplit recover --help`", absl::CEscape(entry.key));
  }
  entry.value = std::move(*value);
  return entry;
}

std::optional<Entry> first_of(const Json& range) {
  if (!range.contains("kvs")) return std::nullopt;
  return verified(stored_entry(range["kvs"].at(0)));
}

Outcome outcome_of(const Json& reply) {
  Outcome outcome{.succeeded = reply.value("succeeded", false), .revision = revision_of(reply)};
  for (const Json& response : reply.value("responses", Json::array())) {
    if (response.contains("response_range")) outcome.reads.push_back(first_of(response["response_range"]));
  }
  return outcome;
}

using Entries = std::map<Bytes, std::optional<Entry>>;

/// What the keys that show a transaction's outcome hold just after it, if that is true.
Entries implied_by(const Transaction& transaction, const Outcome& outcome) {
  Entries entries;
  size_t reads = 0;
  const bool is_proved_by_one = transaction.proof && outcome.succeeded && outcome.reads.empty();
  for (const TransactionOp& step : outcome.succeeded ? transaction.then : transaction.otherwise) {
    if (is_proved_by_one && step.key != transaction.proof) continue;
    if (step.kind == TransactionOp::Kind::get) entries.try_emplace(step.key, outcome.reads.at(reads++));
    if (step.kind == TransactionOp::Kind::put) entries[step.key] = Entry{step.key, step.value, outcome.revision};
    if (step.kind == TransactionOp::Kind::erase) entries[step.key] = std::nullopt;
  }
  return entries;
}

size_t size_of(const Transaction& transaction) {
  size_t bytes = 0;
  for (const Compare& compare : transaction.when) bytes += compare.key.size() + kFramingBytes;
  for (const auto* list : {&transaction.then, &transaction.otherwise}) {
    for (const TransactionOp& step : *list) {
      bytes += step.key.size() + step.value.size() + checksum_bytes + kFramingBytes;
    }
  }
  return bytes;
}

bool only_reads(const std::vector<TransactionOp>& operations) {
  return std::ranges::all_of(operations,
                             [](const TransactionOp& step) { return step.kind == TransactionOp::Kind::get; });
}

}  // namespace

KeyRange KeyRange::with_prefix(Bytes prefix) {
  const Bytes zero(1, '\0');  // As a beginning it is the least key, and as an end it means no end.
  Bytes end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (end.empty()) return {prefix.empty() ? zero : std::move(prefix), zero};
  ++end.back();
  return {std::move(prefix), std::move(end)};
}

Etcd::Etcd(EtcdOptions options) : options_(std::move(options)), gateway_(std::make_unique<Gateway>(options_)) {}

Etcd::~Etcd() = default;

std::optional<Entry> Etcd::get(const Bytes& key, Deadline deadline) {
  return first_of(gateway_->read_confirmed("/v3/kv/range", encode(KeyRange{key, {}}), resolve(deadline)));
}

std::vector<Entry> Etcd::range(const KeyRange& keys, size_t limit) {
  std::vector<Entry> entries;
  for (Page last{.rest = keys}; last.rest && entries.size() < limit;) {
    last = page(*last.rest, 0, limit - entries.size());
    for (Entry& entry : last.entries) entries.push_back(verified(std::move(entry)));
  }
  return entries;
}

Page Etcd::page(const KeyRange& keys, Revision revision, size_t limit) {
  Json request = encode(keys);
  request.update({{"limit", std::min(kPageEntries, limit)}, {"revision", revision}});
  const Json reply = gateway_->read_confirmed("/v3/kv/range", request, resolve({}));
  Page page{.revision = revision_of(reply)};
  if (!reply.contains("kvs")) return page;
  std::ranges::transform(reply["kvs"], std::back_inserter(page.entries), stored_entry);
  std::ranges::transform(reply["kvs"], std::back_inserter(page.bookkeeping), bookkeeping_of);
  // A damaged key could lead backwards.
  if (reply.value("more", false)) page.rest = {std::max(keys.begin, page.entries.back().key) + '\0', keys.end};
  return page;
}

std::vector<Bytes> Etcd::damaged_keys() {
  std::vector<Bytes> keys;
  for (Page last{.rest = KeyRange::with_prefix("")}; last.rest;) {
    last = page(*last.rest);
    for (const Entry& entry : last.entries) {
      if (!without_checksum(entry.key, entry.value)) keys.push_back(entry.key);
    }
  }
  return keys;
}

Revision Etcd::revision() {
  return revision_of(gateway_->read("/v3/kv/range", encode(KeyRange{Bytes(1, '\0'), {}}), resolve({})));
}

size_t Etcd::count(const KeyRange& keys, Deadline deadline) {
  Json request = encode(keys);
  request["count_only"] = true;
  return integer_at(gateway_->read_confirmed("/v3/kv/range", request, resolve(deadline)), "count");
}

Outcome Etcd::commit(const Transaction& transaction, Deadline deadline) {
  require(size_of(transaction) <= max_transaction_bytes, "a transaction of {} bytes is over etcd's limit of {}",
          size_of(transaction), max_transaction_bytes);
  const Json request = {{"compare", encode(transaction.when)},
                        {"success", encode(transaction.then)},
                        {"failure", encode(transaction.otherwise)}};
  const Instant limit = resolve(deadline);
  if (only_reads(transaction.then) && only_reads(transaction.otherwise)) {
    return outcome_of(gateway_->read_confirmed("/v3/kv/txn", request, limit));
  }
  const auto [reply, member] = gateway_->write("/v3/kv/txn", request, limit);
  try {
    Outcome outcome = outcome_of(reply);
    const bool depends_on_records = !transaction.when.empty() || !outcome.reads.empty();
    if (depends_on_records && options_.endpoints.size() > 1) confirm(transaction, outcome, member, limit);
    return outcome;
  } catch (const Error& error) {
    throw OutcomeUnknown(fmt::format("the coordinators didn't confirm a write: {}", error.what()));
  }
}

/// Each member judges a transaction's conditions by its own copy, so a damaged one can report a write that the others
/// never made. So can a leader that was reverted to a snapshot, since followers confirm an entry by its index and term.
/// What the write left behind shows which way they went.
void Etcd::confirm(const Transaction& transaction, const Outcome& outcome, size_t member, Instant deadline) {
  const Entries implied = implied_by(transaction, outcome);
  // A failure that wrote nothing shows only in its conditions.
  const bool judge_conditions = !outcome.succeeded && only_reads(transaction.otherwise);
  Entries found = implied;
  if (judge_conditions) {
    for (const Compare& compare : transaction.when) found.try_emplace(compare.key);
  }
  const auto request = [&](bool asks_no_leader) {
    Json reads = Json::array();
    for (const auto& [key, entry] : found) {
      const Json range = {
          {"key", absl::Base64Escape(key)}, {"revision", outcome.revision}, {"serializable", asks_no_leader}};
      reads.push_back({{"request_range", range}});
    }
    return Json{{"success", std::move(reads)}};
  };

  const auto holds = [&](const Compare& compare) {
    return found.at(compare.key).value_or(Entry{}).modified == compare.revision;
  };
  const auto is_found = [&](const auto& expected) { return found.at(expected.first) == expected.second; };
  const auto bears_out = [&](const Json& reply) {
    for (size_t i = 0; auto& [key, entry] : found) {
      const Json& range = reply.at("responses").at(i++).at("response_range");
      entry = range.contains("kvs") ? std::optional(stored_entry(range["kvs"].at(0))) : std::nullopt;
      if (entry) entry->value = without_checksum(entry->key, entry->value).value_or(entry->value);
    }
    return std::ranges::all_of(implied, is_found) &&
           !(judge_conditions && std::ranges::all_of(transaction.when, holds));
  };
  // A member that shows the proof needs no leader's word. One that has yet to come to that revision refuses.
  const bool has_proof = transaction.proof && outcome.succeeded;
  const auto opinions = gateway_->further_opinions(member, "/v3/kv/txn", request(has_proof), request(false), deadline);
  if (opinions && std::ranges::all_of(*opinions, bears_out)) return;
  if (bears_out(gateway_->read_confirmed("/v3/kv/txn", request(false), deadline))) return;
  fail(ErrorKind::unavailable, "the one that answered differs from the others");
}

void Etcd::erase(const std::vector<Bytes>& keys) {
  Transaction transaction;
  for (const Bytes& key : keys) {
    transaction.then.push_back(TransactionOp::erase(key));
    const bool is_full = transaction.then.size() == max_transaction_operations;
    if (is_full || &key == &keys.back()) commit(std::exchange(transaction, {}));
  }
}

Revision Etcd::put(Bytes key, Bytes value, Deadline deadline) {
  return commit({.then = {TransactionOp::put(std::move(key), std::move(value))}}, deadline).revision;
}

void Etcd::compact(Revision revision, Deadline deadline) {
  gateway_->write("/v3/kv/compaction", {{"revision", revision}}, resolve(deadline));
}

DatabaseSize Etcd::size(Deadline deadline) {
  const Json reply = gateway_->read("/v3/maintenance/status", Json::object(), resolve(deadline));
  return {static_cast<uint64_t>(integer_at(reply, "dbSize")), static_cast<uint64_t>(integer_at(reply, "dbSizeInUse"))};
}

}  // namespace loomsplit::state
