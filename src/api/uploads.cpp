#include "api/uploads.h"

#include <cmath>

#include "api/stored_record.h"
#include "graph/validate.h"

namespace loomsplit::api {
namespace {

constexpr size_t kMaxArraysPerUser = 10'000;
constexpr double kDaySeconds = 24 * 3600;
constexpr double kMaxKeepSeconds = 3650 * kDaySeconds;
/// An array is kept a little longer than was asked, so that many jobs which upload it at once change its record once.
constexpr double kSpareShare = 0.01, kMostSpareSeconds = 60;
constexpr size_t kCacheBytes = size_t{64} << 20;
constexpr size_t kCacheEntryBytes = 256;
constexpr size_t kIdDigits = 32;
constexpr std::string_view kPrefix = "api/arrays/";

Bytes key_of(const std::string& user, const std::string& id) { return fmt::format("{}{}/{}", kPrefix, user, id); }

std::string user_in(const Bytes& key) { return key.substr(kPrefix.size(), key.rfind('/') - kPrefix.size()); }

double now() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }

double expiry_of(const Json& record) { return field<double>(record, "expires_at"); }

/// The cluster's age by which it expires.
double final_age_of(const Json& record) { return field<double>(record, "final_age"); }

/// The date is exact if the clocks are right. The cluster's age keeps a wrong one from ending an array early.
bool has_expired(const Json& record, double age) { return expiry_of(record) <= now() && final_age_of(record) <= age; }

Bytes contents_of(const coordinator::StoredArray& array) { return encode_record(to_json(array)); }

Json description_of(Json record) {
  record.erase("final_age");
  record.erase("chunk_list");
  return record;
}

}  // namespace

Uploads::Uploads(store::Client& store, state::Etcd& etcd, std::function<double()> age,
                 std::chrono::seconds default_retention, uint64_t max_etcd_bytes)
    : store_(store),
      etcd_(etcd),
      age_(std::move(age)),
      default_retention_(default_retention),
      max_etcd_bytes_(max_etcd_bytes),
      chunk_lists_(kCacheBytes) {}

std::string Uploads::id_of(const coordinator::StoredArray& array) {
  return store::to_hex(store::digest_of(contents_of(array))).substr(0, kIdDigits);
}

void Uploads::check_room_for_another(const std::string& user) {
  if (count(user) >= kMaxArraysPerUser) {
    fail(ErrorKind::refused, "a user may keep {} uploaded arrays: delete some", kMaxArraysPerUser);
  }
  if (etcd_.size().used_bytes >= max_etcd_bytes_) {
    fail(ErrorKind::refused,
         "the cluster's records take over {} MiB, so it keeps no more arrays: delete arrays or ended runs",
         max_etcd_bytes_ >> 20);
  }
}

coordinator::Write Uploads::addition(const std::string& user, const coordinator::StoredArray& array,
                                     const std::string& name, std::optional<double> keep_seconds) {
  const double keep = keep_seconds.value_or(to_seconds(default_retention_));
  require(keep > 0 && keep <= kMaxKeepSeconds, "`keep_for` must be more than 0 seconds, and at most 10 years");
  if (!name.empty()) validate_name(name);

  const std::string id = id_of(array);
  const auto old = etcd_.get(key_of(user, id));
  if (!old) check_room_for_another(user);

  Json record = to_json(array.type);
  record.update({{"id", id}, {"name", name}, {"bytes", array.type.bytes()}});
  record["chunk_list"] = to_json(store_.put(contents_of(array)));
  const Json before = old ? decode_record(old->value) : Json::object();
  if (old && name.empty()) record["name"] = before.at("name");
  for (const auto& [end, start] : {std::pair("expires_at", now()), std::pair("final_age", age_())}) {
    const double granted = optional_field<double>(before, end).value_or(-HUGE_VAL);
    record[end] = granted >= start + keep ? granted : start + keep + std::min(kSpareShare * keep, kMostSpareSeconds);
  }
  return {.expected = {{key_of(user, id), old ? std::optional(old->value) : std::nullopt}},
          .values = {{key_of(user, id), encode_record(record)}},
          .answer = to_text(description_of(record))};
}

coordinator::Write Uploads::removal(const std::string& user, const std::string& id) {
  if (id.size() != kIdDigits) return {};
  return {.values = {{key_of(user, id), std::nullopt}}};
}

coordinator::Write Uploads::removal_if_expired(const std::string& user, const std::string& id) {
  const auto old = etcd_.get(key_of(user, id));
  if (!old || !has_expired(decode_record(old->value), age_())) return {};
  return {.expected = {{old->key, old->value}}, .values = {{old->key, std::nullopt}}};
}

Json Uploads::find(const std::string& user, const std::string& id) {
  if (const auto entry = id.size() == kIdDigits ? etcd_.get(key_of(user, id)) : std::nullopt) {
    Json record = decode_record(entry->value);
    // The date alone usually settles it, which saves a round trip.
    if (expiry_of(record) > now() || !has_expired(record, age_())) return record;
  }
  fail(ErrorKind::not_found, "there is no uploaded array `{:.64}`: it may have expired or been deleted", id);
}

std::shared_ptr<const store::Blob> Uploads::chunks_of(const Json& record) {
  const store::Blob list = blob_from(list_field(record, "chunk_list"));
  if (auto cached = chunk_lists_.find(list.chunks)) return cached;
  store::Blob blob = array_from(decode_record(store_.read(list))).blob;
  const size_t cost = kCacheEntryBytes + blob.chunks.size() * sizeof(store::ChunkRef);
  return chunk_lists_.insert(list.chunks, std::make_shared<store::Blob>(std::move(blob)), cost);
}

Json Uploads::describe(const std::string& user, const std::string& id) {
  Json record = find(user, id);
  record["chunks"] = to_json(*chunks_of(record));
  return description_of(std::move(record));
}

coordinator::StoredArray Uploads::get(const std::string& user, const std::string& id) {
  const Json record = find(user, id);
  return {type_from(record), *chunks_of(record)};
}

std::map<std::string, coordinator::StoredArray> Uploads::get_some(const std::string& user,
                                                                  const std::set<std::string>& ids) {
  /// Reading so many other records takes about as long as a round trip.
  constexpr size_t kRecordsAnId = 16;
  std::map<std::string, coordinator::StoredArray> found;
  if (ids.size() < 2) return found;
  const Bytes prefix = key_of(user, "");
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(prefix), kRecordsAnId * ids.size())) {
    const std::string id = entry.key.substr(prefix.size());
    if (!ids.contains(id)) continue;
    const Json record = decode_record(entry.value);
    // Whatever may fail is left to `get`.
    const auto chunks = chunk_lists_.find(blob_from(list_field(record, "chunk_list")).chunks);
    if (chunks && expiry_of(record) > now()) found[id] = {type_from(record), *chunks};
  }
  return found;
}

Json Uploads::list(const std::string& user) {
  Json arrays = Json::array();
  const double age = age_();
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(key_of(user, "")))) {
    Json record = decode_record(entry.value);
    if (!has_expired(record, age)) arrays.push_back(description_of(std::move(record)));
  }
  return arrays;
}

size_t Uploads::count(const std::string& user) { return etcd_.count(state::KeyRange::with_prefix(key_of(user, ""))); }

std::vector<std::pair<std::string, std::string>> Uploads::expired(const std::optional<std::string>& user, size_t most) {
  std::vector<std::pair<std::string, std::string>> arrays;
  const double age = age_();
  for (const state::Entry& entry :
       etcd_.range(state::KeyRange::with_prefix(user ? key_of(*user, "") : Bytes(kPrefix)))) {
    if (arrays.size() == most) break;
    const Json record = decode_record(entry.value);
    if (has_expired(record, age)) arrays.emplace_back(user_in(entry.key), field<std::string>(record, "id"));
  }
  return arrays;
}

coordinator::UploadedChunks Uploads::live_chunks() {
  coordinator::UploadedChunks found;
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(Bytes(kPrefix)))) {
    const Json record = decode_record(entry.value);
    std::vector<store::ChunkRef>& live = found.by_user[user_in(entry.key)];
    std::ranges::copy(blob_from(list_field(record, "chunk_list")).chunks, std::back_inserter(live));
    try {
      std::ranges::copy(chunks_of(record)->chunks, std::back_inserter(live));
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::not_found) throw;
      found.unreadable.push_back(entry.key.substr(kPrefix.size()));
    }
  }
  return found;
}

std::vector<std::string> Uploads::holders_of(const std::vector<store::ChunkRef>& lost) {
  const auto is_hit = [&](const store::Blob& blob) {
    return std::ranges::any_of(blob.chunks, [&](const auto& chunk) { return std::ranges::binary_search(lost, chunk); });
  };
  std::vector<std::string> holders;
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(Bytes(kPrefix)))) {
    const Json record = decode_record(entry.value);
    if (!is_hit(blob_from(list_field(record, "chunk_list"))) && !is_hit(*chunks_of(record))) continue;
    holders.push_back(fmt::format("upload {} of user '{}'", field<std::string>(record, "id"), user_in(entry.key)));
  }
  return holders;
}

}  // namespace loomsplit::api
