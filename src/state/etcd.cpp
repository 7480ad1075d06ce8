#include "state/etcd.h"

#include <absl/strings/escaping.h>

#include <algorithm>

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

Json encode(const Operation& operation) {
  const std::string key = absl::Base64Escape(operation.key);
  switch (operation.kind) {
    case Operation::Kind::get:
      return {{"request_range", {{"key", key}}}};
    case Operation::Kind::erase:
      return {{"request_delete_range", {{"key", key}}}};
    case Operation::Kind::put:
      return {{"request_put", {{"key", key}, {"value", absl::Base64Escape(operation.value)}}}};
  }
  fail(ErrorKind::internal, "unknown kind of operation");
}

template <class T>
Json encode(const std::vector<T>& items) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(encode(item));
  return list;
}

std::vector<Entry> entries_of(const Json& range) {
  std::vector<Entry> entries;
  if (!range.contains("kvs")) return entries;
  for (const Json& entry : range["kvs"]) {
    entries.push_back({.key = bytes_at(entry, "key"),
                       .value = bytes_at(entry, "value"),
                       .modified = static_cast<Revision>(integer_at(entry, "mod_revision"))});
  }
  return entries;
}

std::optional<Entry> first_of(const Json& range) {
  std::vector<Entry> entries = entries_of(range);
  if (entries.empty()) return std::nullopt;
  return std::move(entries.front());
}

size_t size_of(const Transaction& transaction) {
  size_t bytes = 0;
  for (const Compare& compare : transaction.when) bytes += compare.key.size() + kFramingBytes;
  for (const auto* list : {&transaction.then, &transaction.otherwise}) {
    for (const Operation& step : *list) {
      bytes += step.key.size() + step.value.size() + kFramingBytes;
    }
  }
  return bytes;
}

bool only_reads(const std::vector<Operation>& operations) {
  return std::ranges::all_of(operations, [](const Operation& step) { return step.kind == Operation::Kind::get; });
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
  return first_of(gateway_->read("/v3/kv/range", encode(KeyRange{key, {}}), resolve(deadline)));
}

std::vector<Entry> Etcd::range(const KeyRange& keys, size_t limit) {
  std::vector<Entry> entries;
  for (KeyRange rest = keys; entries.size() < limit; rest.begin = entries.back().key + '\0') {
    Json request = encode(rest);
    request["limit"] = std::min(kPageEntries, limit - entries.size());
    const Json page = gateway_->read("/v3/kv/range", request, resolve({}));
    std::ranges::move(entries_of(page), std::back_inserter(entries));
    if (!page.value("more", false)) break;
  }
  return entries;
}

Revision Etcd::revision() {
  return revision_of(gateway_->read("/v3/kv/range", encode(KeyRange{Bytes(1, '\0'), {}}), resolve({})));
}

size_t Etcd::count(const KeyRange& keys, Deadline deadline) {
  Json request = encode(keys);
  request["count_only"] = true;
  return integer_at(gateway_->read("/v3/kv/range", request, resolve(deadline)), "count");
}

Outcome Etcd::commit(const Transaction& transaction, Deadline deadline) {
  require(size_of(transaction) <= max_transaction_bytes, "a transaction of {} bytes is over etcd's limit of {}",
          size_of(transaction), max_transaction_bytes);
  const Json request = {{"compare", encode(transaction.when)},
                        {"success", encode(transaction.then)},
                        {"failure", encode(transaction.otherwise)}};
  const Json reply = only_reads(transaction.then) && only_reads(transaction.otherwise)
                         ? gateway_->read("/v3/kv/txn", request, resolve(deadline))
                         : gateway_->write("/v3/kv/txn", request, resolve(deadline));
  Outcome outcome{.succeeded = reply.value("succeeded", false), .revision = revision_of(reply)};
  for (const Json& response : reply.value("responses", Json::array())) {
    if (response.contains("response_range")) outcome.reads.push_back(first_of(response["response_range"]));
  }
  return outcome;
}

Revision Etcd::put(Bytes key, Bytes value, Deadline deadline) {
  return commit({.then = {Operation::put(std::move(key), std::move(value))}}, deadline).revision;
}

void Etcd::compact(Revision revision, Deadline deadline) {
  gateway_->write("/v3/kv/compaction", {{"revision", revision}}, resolve(deadline));
}

DatabaseSize Etcd::size(Deadline deadline) {
  const Json reply = gateway_->read("/v3/maintenance/status", Json::object(), resolve(deadline));
  return {static_cast<uint64_t>(integer_at(reply, "dbSize")), static_cast<uint64_t>(integer_at(reply, "dbSizeInUse"))};
}

}  // namespace loomsplit::state
