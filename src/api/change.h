// The headers with which a client has a request take effect at most once, and never late.
#pragma once

#include "api/routes.h"

namespace loomsplit::api {

/// Tells the client to repeat its request under the lease that comes with this answer.
class StaleLease : public Error {
 public:
  StaleLease() : Error(ErrorKind::invalid, "nothing was changed: repeat the request under the lease in this answer") {}
};

/// Throws unless the client is still connected, and its token still holds.
void expect_still_wanted(const Call& call);

/// For a client that names no request, the coordinator takes leases itself while that client is still connected.
coordinator::Change change_of(const Call& call);

/// Has `check` called again whenever the coordinator takes a lease for the client, as a client's own repeat would.
coordinator::Change checking_again(coordinator::Change change, std::function<void()> check);

/// Serves the route. A refusal is settled with the scheduler like any answer, since its cause may pass while a copy of
/// the try is still on its way. `headers` are those of the call.
net::HttpResponse settling_refusals(const HttpRoute& route, const Call& call, net::HttpHeaders& headers);

/// When the client began its work for this request, if it says so. Otherwise, when this try arrived.
Instant began_at(const Call& call);
store::Uploader uploader_of(const Call& call);

/// Spares a client that is about to repeat its request from asking for a lease first.
void offer_lease(const Call& call);

/// For `work` that throws `StillReading`. A client that names its request can repeat it. Any other waits for as long as
/// it takes.
auto await_files(const Call& call, const auto& work) {
  while (true) {
    try {
      return work();
    } catch (const StillReading&) {
      offer_lease(call);
      if (call.next_lease) throw;
      expect_still_wanted(call);
    }
  }
}

}  // namespace loomsplit::api
