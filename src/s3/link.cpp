#include "s3/link.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include <random>

#include "base/sleep.h"
#include "s3/xml.h"

namespace loomsplit::s3 {
namespace {

constexpr Duration kFirstPause = std::chrono::milliseconds(25), kLongestPause = std::chrono::seconds(4);
constexpr Duration kShunnedFor = std::chrono::seconds(30);

/// Another signature would do.
bool is_out_of_date(const Reply& reply) {
  return reply.code == "RequestTimeTooSkewed" ||
         (reply.code == "AccessDenied" &&
          (absl::StrContains(reply.message, "expired") || absl::StrContains(reply.message, " yet")));
}

bool may_pass(const Reply& reply) {
  const int status = reply.status;
  return status == 408 || status == 429 || status == 500 || (status >= 502 && status <= 504) || is_out_of_date(reply) ||
         std::ranges::count(std::array{"InternalError", "SlowDown", "ServiceUnavailable", "RequestTimeout",
                                       "OperationAborted", "ConditionalRequestConflict", "BadDigest", "InvalidDigest"},
                            reply.code) > 0;
}

ErrorKind kind_of(const Reply& reply) {
  if (may_pass(reply)) return ErrorKind::unavailable;
  if (reply.status == 507 || absl::StrContains(reply.code, "Quota")) return ErrorKind::refused;
  if (reply.status == 401 || reply.status == 403) return ErrorKind::denied;
  return reply.status == 404 ? ErrorKind::not_found : ErrorKind::invalid;
}

}  // namespace

Error Reply::error() const {
  const std::string cause = code.empty() ? "" : fmt::format(" {:.64}: {:.200}", code, message);
  return {kind_of(*this), fmt::format("the S3 server answers {}{}", status, cause)};
}

Link::Link(Server server) : server_(std::move(server)), host_(host_of(server_)), turn_(std::random_device()()) {
  net::TlsContext tls;
  for (const std::string& endpoint : server_.endpoints) {
    const net::Url url = net::parse_url(endpoint);
    if (url.tls && !tls) tls = net::make_tls_context({server_.ca}, net::TlsRole::http_client);
    nodes_.emplace_back(net::HttpClientOptions{.address = url.address, .may_be_another_users = true},
                        url.tls ? tls : nullptr);
  }
}

WallTime Link::now() const {
  const std::lock_guard lock(mutex_);
  return last_date_ ? last_date_->first + (Clock::now() - last_date_->second) : WallTime::clock::now();
}

Link::Node& Link::next_node() {
  for (size_t left = nodes_.size(); left > 0; --left) {
    Node& node = nodes_[turn_++ % nodes_.size()];
    if (node.shunned_until.load() < Clock::now()) return node;
  }
  return nodes_[turn_++ % nodes_.size()];
}

Reply Link::try_once(const Call& call, const Sign& sign, const Patience& patience) {
  net::HttpCall http{.method = call.request.method,
                     .target = sign(call.request),
                     .headers = call.headers,
                     .body = call.body,
                     .into = call.into,
                     .timeout = patience.silence,
                     .is_patient = true,
                     .stop = patience.stop};
  http.headers.insert(call.request.headers.begin(), call.request.headers.end());
  http.headers["host"] = host_;
  Node& node = next_node();
  absl::Cleanup unless_answered = [&] {
    if (!patience.stop.stop_requested()) node.shunned_until = Clock::now() + kShunnedFor;
  };
  Reply reply{node.http.call(http)};
  std::move(unless_answered).Cancel();

  if (absl::Time date; absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", reply.headers["date"], &date, nullptr)) {
    const std::lock_guard lock(mutex_);
    last_date_.emplace(absl::ToChronoTime(date), Clock::now());
  }
  // Copying and completing can fail after they have answered 200.
  if (!reply.ok() || (http.method != "GET" && !reply.body.empty())) {
    if (Document document = parse_xml(reply.body); document.root == "Error") {
      reply.code = document.fields.try_emplace("Code", "InternalError").first->second;
      reply.message = document.fields["Message"];
    }
  }
  return reply;
}

Reply Link::send(Call call, const Sign& sign, const Patience& patience) {
  // Amazon refuses that header unless it is signed.
  if (call.request.method == "PUT" && !call.request.headers.contains(kChecksumHeader))
    call.request.headers[kChecksumHeader] = checksum_of(call.body);
  const Instant deadline = Clock::now() + patience.retrying;
  for (Duration most = kFirstPause;; most = std::min(2 * most, kLongestPause)) {
    try {
      Reply reply = try_once(call, sign, patience);
      if (may_pass(reply)) throw reply.error();
      return reply;
    } catch (const Error& error) {
      std::random_device random;
      const Duration pause(std::uniform_int_distribution(most.count() / 2, most.count())(random));
      if (error.kind() != ErrorKind::unavailable || Clock::now() + pause > deadline || !sleep_for(pause, patience.stop))
        throw;
    }
  }
}

}  // namespace loomsplit::s3
