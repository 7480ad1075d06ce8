#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "s3/account.h"
#include "s3/client.h"

namespace loomsplit::s3 {

/// Signs URLs for workers. Some servers heed headers that weren't signed, and one of those turns a `PUT` into a copy of
/// any object that the keys may read. So it first tries how this server treats that header. Thread-safe.
class Lender {
 public:
  Lender(std::shared_ptr<Link> link, const Account& account, std::chrono::seconds lifetime);

  /// These two may ask the server, and throw `denied` if it can't be kept from copying.
  void expect_safe_to_write(const Object& object) const { guard_for(object, /*may_wait=*/true); }
  std::string sign(const Request& request) const;

 private:
  enum class Guard : uint8_t {
    unknown,
    needless,
    /// The header is signed, with a harmless value that only the query has. MinIO takes that if no header comes.
    in_query,
  };

  /// It outlasts its callers, since a server may be slower than a signature can wait.
  struct Probe {
    std::shared_future<Guard> found;
    std::jthread thread;
  };

  Guard guard_for(const Object& object, bool may_wait) const;
  std::shared_future<Guard> probe(const Object& object) const;
  Guard find_guard(const Object& object, const std::stop_token& stop) const;
  std::string sign_with(Guard guard, Request request) const;

  const std::shared_ptr<Link> link_;
  const Sign sign_;
  const bool trusts_workers_;
  mutable std::atomic<Guard> guard_ = Guard::unknown;
  mutable std::atomic<Instant> known_until_{};
  mutable std::mutex mutex_;
  mutable std::map<std::string, Probe> probes_;  ///< By bucket, since one may be absent or closed.
};

}  // namespace loomsplit::s3
