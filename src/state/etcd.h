// A blocking client for etcd's JSON gateway.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "net/address.h"
#include "state/transaction.h"

namespace loomsplit::net {
class Credentials;
}

namespace loomsplit::state {

class Gateway;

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
};

struct RangeOptions {
  size_t limit = 0;  ///< The most entries to return; 0 means all.
  Revision at = 0;   ///< 0 means now.
};

struct Listing {
  std::vector<Entry> entries;
  Revision revision = 0;  ///< The entries are a snapshot of this revision.
  bool more = false;      ///< Whether `limit` left some out.
};

struct DatabaseSize {
  uint64_t file_bytes = 0;  ///< It never shrinks, and etcd's quota applies to it.
  uint64_t used_bytes = 0;
};

/// Thread-safe. Reads are linearizable. Calls move on to another member when one doesn't answer, but a write that may
/// have arrived is never sent twice. Throws `unavailable` at the deadline, `refused` when etcd is overloaded, and
/// `invalid` for a request that is too large or a revision that is compacted.
class Etcd {
 public:
  using Deadline = std::optional<Instant>;

  explicit Etcd(EtcdOptions options);
  ~Etcd();

  const EtcdOptions& options() const { return options_; }

  std::optional<Entry> get(const Bytes& key, Deadline deadline = {});
  /// Reads a long range in pages, each with its own timeout unless a deadline is given.
  Listing range(const KeyRange& keys, const RangeOptions& options = {}, Deadline deadline = {});
  size_t count(const KeyRange& keys, Deadline deadline = {});

  /// Durable on a majority once it returns. Throws `OutcomeUnknown` if the answer is lost.
  Outcome commit(const Transaction& transaction, Deadline deadline = {});
  Revision put(Bytes key, Bytes value, Deadline deadline = {});

  /// Forgets the history before `revision`.
  void compact(Revision revision, Deadline deadline = {});
  /// That of whichever member answers.
  DatabaseSize size(Deadline deadline = {});

 private:
  Instant resolve(Deadline deadline) const { return deadline.value_or(Clock::now() + options_.timeout); }

  EtcdOptions options_;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace loomsplit::state
