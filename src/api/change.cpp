#include "api/change.h"

#include <absl/strings/numbers.h>

#include <cstring>

#include "store/digest.h"

namespace loomsplit::api {
namespace {

using coordinator::Lease;

constexpr size_t kMaxIdBytes = 256;

std::optional<std::string> header(const Call& call, std::string_view name) {
  const auto found = call.request.headers.find(name);
  return found == call.request.headers.end() ? std::nullopt : std::optional(found->second);
}

std::optional<Lease> lease_in(const Call& call, std::string_view name) {
  const std::optional<std::string> text = header(call, name);
  return text && !text->empty() ? std::optional(coordinator::parse_lease(*text)) : std::nullopt;
}

/// After any other error, the client goes on with the same request.
bool is_last_word(const Error& error) {
  return error.kind() != ErrorKind::unavailable && error.kind() != ErrorKind::internal &&
         dynamic_cast<const StaleLease*>(&error) == nullptr && dynamic_cast<const MissingChunks*>(&error) == nullptr;
}

}  // namespace

void expect_still_wanted(const Call& call) {
  call.services.users.authenticate(call.request.headers);  // This may wait for a majority, so it comes first.
  if (call.request.abandoned()) fail(ErrorKind::unavailable, "the client has left");
}

coordinator::Change change_of(const Call& call) {
  const std::optional<std::string> id = header(call, "loomsplit-request");
  const std::optional<Lease> lease = lease_in(call, "loomsplit-lease");
  const std::optional<Lease> first_lease = lease_in(call, "loomsplit-first-lease");
  if (!id) {
    require(!lease && !first_lease, "a request with a lease needs an id, in the header Loomsplit-Request");
    return {.caller = call.caller, .before_retry = [&call](const Lease&) { expect_still_wanted(call); }};
  }
  require(!id->empty() && id->size() <= kMaxIdBytes, "a request's id has 1 to {} bytes", kMaxIdBytes);
  // An id that is used again for something else must not get this request's answer.
  const store::Digest digest =
      store::digest_of(fmt::format("{}\n{}\n{} {}\n{}", call.account, *id, call.request.method, call.request.path,
                                   store::to_hex(store::digest_of(call.request.body))));
  return {.caller = call.caller,
          .ticket = {digest, lease, first_lease},
          .before_retry =
              [&call](const Lease& next) {
                call.next_lease = next;
                throw StaleLease();
              },
          .on_answer = [&call](const Lease& next) { call.next_lease = next; }};
}

coordinator::Change checking_again(coordinator::Change change, std::function<void()> check) {
  change.before_retry = [before = std::move(change.before_retry), check = std::move(check)](const Lease& lease) {
    before(lease);
    check();
  };
  return change;
}

net::HttpResponse settling_refusals(const HttpRoute& route, const Call& call, net::HttpHeaders& headers) {
  try {
    return route.handle(call);
  } catch (const Error& error) {
    // A try without a lease changes nothing, and nor do its copies.
    if (call.request.method == "GET" || !is_last_word(error) || !lease_in(call, "loomsplit-lease")) throw;
    call.services.runs.refuse(change_of(call), error);
  }
  // Another copy has taken effect. As a repeat, this one gets its answer.
  headers.emplace("loomsplit-first-lease", *header(call, "loomsplit-lease"));
  return route.handle(call);
}

Instant began_at(const Call& call) {
  constexpr double kMostSeconds = 1e9;
  double seconds = 0;
  require(absl::SimpleAtod(header(call, "loomsplit-elapsed").value_or("0"), &seconds) && seconds >= 0 &&
              seconds <= kMostSeconds,
          "Loomsplit-Elapsed must be a number of seconds");
  return call.arrived - from_seconds(seconds);
}

store::Uploader uploader_of(const Call& call) {
  store::Uploader uploader{.began = began_at(call), .can_resend = header(call, "loomsplit-can-resend").has_value()};
  if (const std::optional<std::string> id = header(call, "loomsplit-request"))
    std::memcpy(&uploader.request, store::digest_of(call.account + '\n' + *id).data(), sizeof uploader.request);
  return uploader;
}

void offer_lease(const Call& call) {
  if (header(call, "loomsplit-request")) call.next_lease = call.services.runs.renew(lease_in(call, "loomsplit-lease"));
}

}  // namespace loomsplit::api
