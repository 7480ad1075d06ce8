// What makes a changing request take effect at most once, and never late. journal/requests.md gives the argument.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/records.h"

namespace loomsplit::coordinator {

/// Long enough for the largest body on a slow link.
constexpr Duration kLeaseLasts = std::chrono::minutes(2);
/// Longer than a lease lasts, and than clients go on repeating a request.
constexpr Duration kRequestsKeptFor = std::chrono::minutes(3);

/// A scheduler's permission to make changes for a while. Its times are the cluster's age, in microseconds.
struct Lease {
  uint64_t scheduler = 0;  ///< Only the one that issued it honours it.
  uint64_t born = 0;       ///< When its holder got the first of the leases that this one renews.
  uint64_t issued = 0;
  uint32_t overtaken = 0;  ///< How many of those leases in a row a newer client has voided.

  bool operator==(const Lease&) const = default;
  void serialize(auto& archive) { archive(scheduler, born, issued, overtaken); }
};

std::string to_string(const Lease& lease);
/// Throws `invalid`.
Lease parse_lease(std::string_view text);

/// The same for all tries of one request, and for no other request of any user.
using RequestId = store::Digest;
RequestId random_request_id();

/// Goes with each try of a changing request.
struct Ticket {
  RequestId id = random_request_id();
  std::optional<Lease> lease;        ///< A try without one changes nothing.
  std::optional<Lease> first_lease;  ///< Of the first try that went unanswered, if any did.

  /// This try may still arrive. So the next comes as a new client's, which voids it.
  void note_no_answer() {
    if (!first_lease) first_lease = lease;
    lease.reset();
  }
  void serialize(auto& archive) { archive(id, lease, first_lease); }
};

/// A changing request, as a coordinator serves it.
struct Change {
  Caller caller;
  Ticket ticket;
  /// Is handed each new lease. It throws unless the request may be tried under that one, which is right only if its
  /// client is known to want it still.
  std::function<void(const Lease&)> before_retry = [](const Lease&) {};
  /// Is handed the lease for the client's next request.
  std::function<void(const Lease&)> on_answer = [](const Lease&) {};
};

/// What the API changes among its own keys in etcd. It goes through the scheduler, to be ordered with other requests.
struct Write {
  /// Nothing is written if one of these has changed. A value is absent if its key is.
  std::map<Bytes, std::optional<Bytes>> expected;
  std::map<Bytes, std::optional<Bytes>> values;  ///< At most `kMaxKeysInWrite`.
  std::optional<std::string> newcomer;           ///< A name that gets a new holder, and so loses its limits and usage.
  JsonText answer = "{}";
  bool keeps_limits = false;                           ///< Those were set for the newcomer.
  std::optional<std::vector<store::ChunkRef>> chunks;  ///< It is refused unless the caller's quota has room for these.

  void serialize(auto& archive) { archive(expected, values, newcomer, answer, keeps_limits, chunks); }
};

constexpr size_t kMaxKeysInWrite = 4;

}  // namespace loomsplit::coordinator
