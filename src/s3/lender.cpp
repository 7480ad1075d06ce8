#include "s3/lender.h"

namespace loomsplit::s3 {
namespace {

constexpr const char* kCopySource = "x-amz-copy-source";
/// The server may be upgraded or replaced.
constexpr Duration kKnownFor = std::chrono::minutes(10);
constexpr Duration kLongestSigning = std::chrono::seconds(2), kLongestRetrying = std::chrono::seconds(3);

}  // namespace

Lender::Lender(std::shared_ptr<Link> link, const Account& account, std::chrono::seconds lifetime)
    : link_(std::move(link)),
      sign_(signing_with(link_, account.keys, lifetime)),
      trusts_workers_(account.trusted_workers) {}

std::string Lender::sign(const Request& request) const {
  return request.method == "PUT" ? sign_with(guard_for(request.object, /*may_wait=*/false), request) : sign_(request);
}

std::string Lender::sign_with(Guard guard, Request request) const {
  if (guard == Guard::in_query) request.query[kCopySource] = request.headers[kCopySource] = "none";
  return sign_(request);
}

Lender::Guard Lender::guard_for(const Object& object, bool may_wait) const {
  if (trusts_workers_) return Guard::needless;
  if (const Guard known = guard_; known != Guard::unknown && Clock::now() < known_until_.load()) return known;
  const std::shared_future<Guard> found = probe(object);
  if (may_wait || found.wait_for(kLongestSigning) == std::future_status::ready) return found.get();
  if (const Guard last = guard_; last != Guard::unknown) return last;
  fail(ErrorKind::unavailable, "the S3 server has yet to show how it treats unsigned headers");
}

std::shared_future<Lender::Guard> Lender::probe(const Object& object) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(probes_,
                [](const auto& each) { return each.second.found.wait_for(Duration{}) == std::future_status::ready; });
  const auto [entry, is_new] = probes_.try_emplace(object.bucket);
  if (!is_new) return entry->second.found;
  known_until_ = Clock::now() + kKnownFor;
  std::packaged_task<Guard(std::stop_token)> task([this, object](const std::stop_token& stop) -> Guard {
    try {
      return guard_ = find_guard(object, stop);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::unavailable) guard_ = Guard::unknown;
      if (const Guard last = guard_; last != Guard::unknown) return last;
      throw;
    }
  });
  entry->second.found = task.get_future();
  entry->second.thread = std::jthread(std::move(task));
  return entry->second.found;
}

/// It asks for a part of an upload that doesn't exist, so nothing is stored whatever the server does.
Lender::Guard Lender::find_guard(const Object& object, const std::stop_token& stop) const {
  const Request plain{"PUT", object, {{"partNumber", "1"}, {"uploadId", "loomsplit-probe"}}};
  const std::map<std::string, std::string> copying{{kCopySource, path_of(object) + ".absent"}};
  const auto send = [&](Guard guard, const Request& request, const std::map<std::string, std::string>& added = {}) {
    const ByteView body = added.empty() && request.headers.empty() ? "probe" : "";  // A write has one, a copy none.
    return link_->send({request, {added.begin(), added.end()}, body}, std::bind_front(&Lender::sign_with, this, guard),
                       {.retrying = kLongestRetrying, .stop = stop});
  };
  const auto is_denial = [](const Reply& reply) { return reply.error().kind() == ErrorKind::denied; };
  const auto are_alike = [](const Reply& a, const Reply& b) {
    return a.status == b.status && a.code == b.code && a.message == b.message;
  };

  const Reply as_write = send(Guard::needless, plain);
  if (is_denial(as_write) || as_write.code == "NoSuchBucket") throw as_write.error();
  const Reply as_copy = send(Guard::needless, {plain.method, object, plain.query, copying});
  for (const Guard guard : {Guard::needless, Guard::in_query}) {
    const Reply abused = send(guard, plain, copying);
    const bool is_refused = (is_denial(abused) || abused.status == 400) && !are_alike(abused, as_copy);
    if (is_refused && are_alike(send(guard, plain), as_write)) return guard;
  }
  fail(ErrorKind::denied,
       "the S3 server heeds unsigned headers, so workers could read all that its keys can; if that is safe, an admin "
       "can add `trusted_workers = true` to the keys' file");
}

}  // namespace loomsplit::s3
