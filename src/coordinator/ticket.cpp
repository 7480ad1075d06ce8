#include "coordinator/ticket.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "net/credentials.h"
#include "store/digest.h"

namespace loomsplit::coordinator {

std::string to_string(const Lease& lease) {
  return fmt::format("{}.{}.{}.{}", lease.scheduler, lease.born, lease.issued, lease.overtaken);
}

Lease parse_lease(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '.');
  Lease lease;
  require(parts.size() == 4 && absl::SimpleAtoi(parts[0], &lease.scheduler) &&
              absl::SimpleAtoi(parts[1], &lease.born) && absl::SimpleAtoi(parts[2], &lease.issued) &&
              absl::SimpleAtoi(parts[3], &lease.overtaken),
          "`{:.100}` is not a lease: send one as the cluster gave it", text);
  return lease;
}

RequestId random_request_id() { return store::digest_of(net::random_bytes(sizeof(RequestId))); }

}  // namespace loomsplit::coordinator
