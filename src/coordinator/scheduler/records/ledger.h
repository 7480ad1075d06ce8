// The changing requests of the last few minutes: their answers, and what they wrote among the API's keys.
#pragma once

#include <map>
#include <set>

#include "coordinator/scheduler/records/stored.h"

namespace loomsplit::coordinator {

/// A part of the registry, so that an answer becomes durable in the same transaction as its effect.
class Ledger {
 public:
  explicit Ledger(std::vector<RequestRecord> records);

  const RequestRecord* find(const RequestId& id) const;
  void add(RequestRecord record);
  /// Whether the user's answers take all the memory that they may.
  bool is_full(const std::string& user) const;
  /// Whether so much has gathered that more might not fit in one transaction.
  bool is_due() const;

  /// Whether the writes that are remembered have left the key with another value.
  bool contradicts(const Bytes& key, const std::optional<Bytes>& value) const;
  void write(const Bytes& key, std::optional<Bytes> value, double age);

  /// Forgets some of what is older than `horizon`.
  void forget(double horizon);

  bool has_changes() const { return !changed_.empty() || !unsaved_writes_.empty(); }
  void move_changes_to(Changes& changes);

 private:
  struct Written {
    std::optional<store::Digest> value;
    double age = 0;
  };

  void insert(RequestRecord record);

  std::map<RequestId, RequestRecord> records_;
  std::set<std::pair<double, RequestId>> records_by_age_;
  std::map<std::string, size_t> bytes_by_user_;
  std::map<Bytes, Written> written_;
  std::set<std::pair<double, Bytes>> written_by_age_;

  std::set<RequestId> changed_;
  std::map<Bytes, std::optional<Bytes>> unsaved_writes_;
  size_t unsaved_requests_ = 0;
  size_t unsaved_bytes_ = 0;
};

}  // namespace loomsplit::coordinator
