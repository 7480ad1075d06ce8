#include "client/lease.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>

#include "api/body_digest.h"
#include "coordinator/ticket.h"
#include "net/credentials.h"

namespace loomsplit::client {
namespace {

constexpr size_t kIdBytes = 16;
constexpr int kMissingChunks = 409;
constexpr int kStaleLease = 412;
constexpr int kMostLeases = 8;
/// Leaves the request time to arrive, and to be repeated while the cluster still remembers it.
constexpr Duration kUsedFor = coordinator::kLeaseLasts / 2;

}  // namespace

LeaseKeeper::Lease LeaseKeeper::get() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() - renewed_ > kUsedFor) lease_.text.clear();
  return lease_;
}

void LeaseKeeper::renew(const Lease& used, std::string text) {
  const std::lock_guard lock(mutex_);
  if (used.birth != lease_.birth) return;
  lease_.text = std::move(text);
  renewed_ = Clock::now();
}

void LeaseKeeper::start_afresh() {
  const std::lock_guard lock(mutex_);
  lease_ = {.birth = lease_.birth + 1};
}

PendingChange::PendingChange(LeaseKeeper& leases, Instant began)
    : leases_(leases), began_(began), id_(absl::BytesToHexString(net::random_bytes(kIdBytes))) {}

net::HttpReply PendingChange::send(net::HttpClient& http, net::HttpCall call) {
  call.headers["Loomsplit-Request"] = id_;
  if (!first_lease_.empty()) call.headers["Loomsplit-First-Lease"] = first_lease_;
  const ByteView body = call.body;
  api::add_body_digest(call.headers, body);
  for (int tries = 1;; ++tries) {
    const LeaseKeeper::Lease lease = leases_.get();
    call.headers["Loomsplit-Lease"] = lease.text;
    call.headers["Loomsplit-Elapsed"] = fmt::format("{:.6f}", to_seconds(Clock::now() - began_));
    absl::Cleanup unless_answered = [&] {
      if (lease.text.empty()) return;
      if (first_lease_.empty()) first_lease_ = lease.text;
      leases_.start_afresh();
    };
    net::HttpReply reply = http.call(call);
    api::check_body_digest(reply.headers, reply.body);
    if (reply.status >= 500 && !is_busy(reply)) return reply;
    std::move(unless_answered).Cancel();
    // The cluster asks for chunks only once it knows that no lost try has taken effect, or will.
    if (reply.status == kMissingChunks) first_lease_.clear();
    if (const auto next = reply.headers.find("loomsplit-lease"); next != reply.headers.end()) {
      leases_.renew(lease, next->second);
    }
    if (reply.status != kStaleLease || tries == kMostLeases) return reply;
    const auto kept = reply.headers.find("loomsplit-kept");
    call.body = kept == reply.headers.end() ? body : ByteView();
    call.headers.erase("Loomsplit-Kept");
    if (kept != reply.headers.end()) call.headers["Loomsplit-Kept"] = kept->second;
  }
}

}  // namespace loomsplit::client
