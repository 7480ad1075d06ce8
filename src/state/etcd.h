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

struct DatabaseSize {
  uint64_t file_bytes = 0;  ///< It never shrinks, and etcd's quota applies to it.
  uint64_t used_bytes = 0;
};

/// Thread-safe. Reads are linearizable. Calls move on to another member when one doesn't answer, but a write that may
/// have arrived is never sent twice. Throws `unavailable` at the deadline, `refused` when etcd is overloaded, and
/// `invalid` for a request that is too large.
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
