#include "coordinator/scheduler/records/ledger.h"

#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

/// Room for some 250,000 submissions, which is 1,000 a second.
constexpr size_t kMaxBytesPerUser = size_t{64} << 20;
constexpr size_t kMaxUnsavedBytes = size_t{1} << 20;
/// Keeps a backlog from delaying the commits that someone waits for.
constexpr size_t kMaxForgottenAtOnce = 256;

size_t bytes_of(const RequestRecord& record) { return 2 * sizeof record + record.answer.size(); }

std::optional<store::Digest> digest_of(const std::optional<Bytes>& value) {
  return value ? std::optional(store::digest_of(*value)) : std::nullopt;
}

}  // namespace

Ledger::Ledger(std::vector<RequestRecord> records) {
  for (RequestRecord& record : records) insert(std::move(record));
}

const RequestRecord* Ledger::find(const RequestId& id) const {
  const auto found = records_.find(id);
  return found == records_.end() ? nullptr : &found->second;
}

void Ledger::add(RequestRecord record) {
  changed_.insert(record.id);
  ++unsaved_requests_;
  unsaved_bytes_ += bytes_of(record);
  insert(std::move(record));
}

void Ledger::insert(RequestRecord record) {
  const RequestId id = record.id;
  records_by_age_.emplace(record.age, id);
  bytes_by_user_[record.user] += bytes_of(record);
  records_.emplace(id, std::move(record));
}

bool Ledger::is_full(const std::string& user) const {
  const auto found = bytes_by_user_.find(user);
  return found != bytes_by_user_.end() && found->second >= kMaxBytesPerUser;
}

bool Ledger::is_due() const { return unsaved_requests_ >= kMaxRequestsInCommit || unsaved_bytes_ >= kMaxUnsavedBytes; }

bool Ledger::contradicts(const Bytes& key, const std::optional<Bytes>& value) const {
  const auto found = written_.find(key);
  return found != written_.end() && found->second.value != digest_of(value);
}

void Ledger::write(const Bytes& key, std::optional<Bytes> value, double age) {
  Written& written = written_[key];
  written_by_age_.erase({written.age, key});
  written = {digest_of(value), age};
  written_by_age_.emplace(age, key);
  unsaved_bytes_ += key.size() + (value ? value->size() : 0);
  unsaved_writes_[key] = std::move(value);
}

void Ledger::forget(double horizon) {
  while (!written_by_age_.empty() && written_by_age_.begin()->first < horizon) {
    written_.erase(written_by_age_.extract(written_by_age_.begin()).value().second);
  }
  while (!records_by_age_.empty() && records_by_age_.begin()->first < horizon &&
         changed_.size() < kMaxForgottenAtOnce) {
    const RequestId id = records_by_age_.extract(records_by_age_.begin()).value().second;
    const RequestRecord record = std::move(records_.extract(id).mapped());
    if ((bytes_by_user_[record.user] -= bytes_of(record)) == 0) bytes_by_user_.erase(record.user);
    changed_.insert(id);
  }
}

void Ledger::move_changes_to(Changes& changes) {
  for (const RequestId& id : std::exchange(changed_, {})) {
    if (const RequestRecord* record = find(id)) {
      changes.requests.push_back(*record);
    } else {
      changes.forgotten.push_back(id);
    }
  }
  changes.writes = std::exchange(unsaved_writes_, {});
  unsaved_requests_ = unsaved_bytes_ = 0;
}

}  // namespace loomsplit::coordinator
