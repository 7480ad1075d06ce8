// A blocking client for etcd's JSON gateway.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "net/address.h"
#include "state/transaction.h"

namespace loomsplit::net {
class Credentials;
class HttpClient;
}  // namespace loomsplit::net

namespace loomsplit::state {

class Gateway;
class RevisionFloor;

/// A write was sent and no answer came. It may have happened, or may yet happen. Any other error from a write means
/// that it didn't and won't.
class OutcomeUnknown : public Error {
 public:
  explicit OutcomeUnknown(const std::string& message) : Error(ErrorKind::unavailable, message) {}
};

struct EtcdOptions {
  std::vector<net::Address> endpoints;                  ///< The members; the first is asked first.
  std::shared_ptr<const net::Credentials> credentials;  ///< For mutual TLS. Null means plain HTTP.
  Duration timeout = std::chrono::seconds(10);          ///< For each call that is given no deadline.
  std::stop_token stop;                                 ///< Makes reads fail at once.
  std::shared_ptr<RevisionFloor> floor;                 ///< For a member that has no others.
  /// Then only the first member may say that fewer vote, as after a recovery. Another's may be one that is given up.
  bool first_is_own = false;
  /// For a cluster that may gain one more voter. Null until it has, and never afterwards. Must be thread-safe.
  std::function<std::shared_ptr<net::HttpClient>()> added_member;
};

struct DatabaseSize {
  uint64_t file_bytes = 0;  ///< It never shrinks, and etcd's quota applies to it.
  uint64_t used_bytes = 0;
};

/// The first entries of a range, as they are stored: with their checksums, which haven't been checked.
/// What etcd keeps of an entry besides. No checksum covers it, and each change of the entry inherits damage to it.
struct Bookkeeping {
  uint64_t created = 0;
  uint64_t version = 0;
  uint64_t lease = 0;

  bool operator==(const Bookkeeping&) const = default;
};

struct Page {
  std::vector<Entry> entries;
  std::vector<Bookkeeping> bookkeeping;  ///< For each entry.
  std::optional<KeyRange> rest;
  Revision revision = 0;  ///< The latest when it was read.
};

/// Thread-safe. Reads are linearizable. Calls move on to another member when one doesn't answer, but a write that may
/// have arrived is never sent twice. Throws `unavailable` at the deadline, `refused` when etcd is overloaded, and
/// `invalid` for a request that is too large.
///
/// No one member is trusted, not even the leader: a record or a write's outcome counts only if a majority agrees on it.
/// Two majorities of an even number share two members, so one of those may forget. A record whose checksum is wrong
/// gives `unavailable`.
class Etcd {
 public:
  using Deadline = std::optional<Instant>;

  explicit Etcd(EtcdOptions options);
  ~Etcd();

  const EtcdOptions& options() const { return options_; }

  std::optional<Entry> get(const Bytes& key, Deadline deadline = {});
  /// The first `limit` entries. A long range is read in pages, each with its own timeout, and isn't a snapshot, which
  /// compaction could take away meanwhile. It has every key that is there throughout.
  std::vector<Entry> range(const KeyRange& keys, size_t limit = SIZE_MAX);
  size_t count(const KeyRange& keys, Deadline deadline = {});
  Revision revision();
  /// As of `revision`; 0 means now.
  Page page(const KeyRange& keys, Revision revision = 0, size_t limit = SIZE_MAX);
  /// Goes through all records, and gives the keys of those whose checksums are wrong.
  std::vector<Bytes> damaged_keys();

  /// Durable on a majority once it returns. Throws `OutcomeUnknown` if the answer is lost. One with no condition and no
  /// read goes by one member's word, so that keepers can write beside damaged members. Confirm none such to a user.
  Outcome commit(const Transaction& transaction, Deadline deadline = {});
  /// In as few transactions as hold them, which no majority confirms.
  void erase(const std::vector<Bytes>& keys);
  Revision put(Bytes key, Bytes value, Deadline deadline = {});

  /// Forgets the history before `revision`.
  void compact(Revision revision, Deadline deadline = {});
  /// That of whichever member answers.
  DatabaseSize size(Deadline deadline = {});

 private:
  void confirm(const Transaction& transaction, const Outcome& outcome, size_t member, Instant deadline);
  Instant resolve(Deadline deadline) const { return deadline.value_or(Clock::now() + options_.timeout); }

  EtcdOptions options_;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace loomsplit::state
