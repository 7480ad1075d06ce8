// The client's side of making a request take effect at most once, and never late.
// docs/researchers/http-api.md has the rules.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "net/http_client.h"

namespace loomsplit::client {

/// Whether the coordinator had no room for the request, which has then changed nothing.
inline bool is_busy(const net::HttpReply& reply) { return reply.headers.contains("loomsplit-busy"); }

/// The lease that a client's threads share.
class LeaseKeeper {
 public:
  struct Lease {
    std::string text;    ///< Empty if there is none.
    uint64_t birth = 0;  ///< How often the client had started afresh.
  };

  Lease get();
  /// Ignored if the client has started afresh since `used` was handed out.
  void renew(const Lease& used, std::string text);
  /// The next request then voids all that are still on their way.
  void start_afresh();

 private:
  std::mutex mutex_;
  Lease lease_;
  Instant renewed_;
};

/// One changing request, over all its tries.
class PendingChange {
 public:
  PendingChange(LeaseKeeper& leases, Instant began);

  /// Sends the call, and again at once for as long as it only lacks a fresh lease.
  net::HttpReply send(net::HttpClient& http, net::HttpCall call);
  /// Whether a try went unanswered, and so may yet take effect.
  bool may_arrive_late() const { return !first_lease_.empty(); }

 private:
  LeaseKeeper& leases_;
  const Instant began_;
  const std::string id_;
  std::string first_lease_;
};

}  // namespace loomsplit::client
