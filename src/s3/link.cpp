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
constexpr Duration kShunnedFor = std::chrono::seconds(30), kLateFor = std::chrono::minutes(10);
/// A node that hasn't answered for so long must first answer a knock, for which it has as long.
constexpr Duration kKnockTime = std::chrono::seconds(2);
/// A signer may never hear that its signatures are refused, as after the server's clock has been set.
constexpr Duration kWriteTellsTimeFor = std::chrono::minutes(20);
/// A server may be silent while it joins the parts of a large object.
constexpr Duration kLongestJoining = std::chrono::minutes(2);

bool joins_parts(const Request& request) { return request.method == "POST" && request.query.contains("uploadId"); }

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

std::optional<WallTime> Link::judges_time() const {
  const std::lock_guard lock(mutex_);
  if (!last_write_ || Clock::now() > last_write_->second + kWriteTellsTimeFor) return std::nullopt;
  return last_write_->first + (Clock::now() - last_write_->second);
}

void Link::note_write(WallTime modified, Instant answered) {
  const std::lock_guard lock(mutex_);
  last_write_.emplace(modified, answered);
}

Instant Link::last_transfer() const {
  Instant last;
  for (const Node& node : nodes_) last = std::max(last, node.http.last_transfer());
  return last;
}

std::vector<Link::Node*> Link::nodes_for(const Patience& patience) {
  std::vector<Node*> nodes;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (patience.only_at.empty() || patience.only_at.contains(index)) nodes.push_back(&nodes_[index]);
  }
  return nodes;
}

/// A knock finds a silent node much sooner than a call, whose answer may take time.
Link::Node& Link::next_node(const std::vector<Node*>& nodes, const std::stop_token& stop) {
  const size_t first = turn_++;
  for (size_t step = 0; nodes.size() > 1 && step < nodes.size(); ++step) {
    Node& node = *nodes[(first + step) % nodes.size()];
    if (node.shunned_until.load() < Clock::now() && answers(node, stop)) return node;
  }
  return *nodes[first % nodes.size()];
}

bool Link::answers(Node& node, const std::stop_token& stop) {
  const Instant now = Clock::now();
  if (std::max(node.answered_at.load(), node.http.last_transfer()) > now - kKnockTime) return true;
  // One caller is enough to see whether it is back.
  if (node.shunned_until.load() != Instant()) node.shunned_until = now + kShunnedFor;
  return knock(node, stop);
}

bool Link::knock(Node& node, const std::stop_token& stop) {
  try {
    node.http.call({.method = "HEAD", .headers = {{"host", host_}}, .timeout = kKnockTime, .stop = stop});
    node.note_answer();
    return true;
  } catch (const Error&) {
    if (!stop.stop_requested()) node.shunned_until = Clock::now() + kShunnedFor;
    return false;
  }
}

void Link::Node::note_answer() {
  answered_at = Clock::now();
  shunned_until = Instant();
}

Reply Link::try_once(Node& node, const Call& call, const Sign& sign, const Patience& patience) {
  Duration silence = patience.silence;
  if (Clock::now() < node.late_until.load()) silence = std::max(silence, patience.lateness);
  if (joins_parts(call.request)) silence = std::max(silence, kLongestJoining);
  net::HttpCall http{.method = call.request.method,
                     .target = sign(call.request),
                     .headers = call.headers,
                     .body = call.body,
                     .into = call.into,
                     .timeout = silence,
                     .is_patient = true,
                     .stop = patience.stop,
                     .needs_new_connection = patience.has_one_try};
  http.headers.insert(call.request.headers.begin(), call.request.headers.end());
  http.headers["host"] = host_;
  absl::Cleanup unless_answered = [&] {
    if (!patience.stop.stop_requested()) node.shunned_until = Clock::now() + kShunnedFor;
  };
  Reply reply{node.http.call(http)};
  std::move(unless_answered).Cancel();
  node.note_answer();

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
  if (is_out_of_date(reply) && !call.is_meant_to_fail) {
    const std::lock_guard lock(mutex_);
    last_write_.reset();
  }
  return reply;
}

Reply Link::send(Call call, const Sign& sign, const Patience& patience) {
  // Amazon refuses that header unless it is signed.
  if (call.request.method == "PUT" && !call.request.headers.contains(kChecksumHeader))
    call.request.headers[kChecksumHeader] = checksum_of(call.body);
  const Instant deadline = Clock::now() + patience.retrying;
  const auto is_shunned = [](const Node* node) { return Clock::now() < node->shunned_until.load(); };
  const std::vector<Node*> nodes = nodes_for(patience);
  size_t spare_tries = nodes.size() - 1;
  for (Duration most = kFirstPause;; most = std::min(2 * most, kLongestPause)) {
    Node* const proven = patience.has_one_try ? last_to_serve_.load() : nullptr;
    Node& node =
        std::ranges::count(nodes, proven) > 0 && !is_shunned(proven) ? *proven : next_node(nodes, patience.stop);
    const Instant began = Clock::now();
    const bool is_hasty = patience.silence < patience.lateness && began >= node.late_until.load();
    try {
      Reply reply = try_once(node, call, sign, patience);
      if (reply.ok() && call.request.method != "GET" && call.request.method != "HEAD") last_to_serve_ = &node;
      const bool is_as_meant = call.is_meant_to_fail && (reply.status == 400 || reply.status == 403);
      if (is_as_meant || !may_pass(reply)) return reply;
      const bool is_servers_own = (reply.status == 500 || reply.status == 503) && !reply.code.empty();
      if (reply.status / 100 == 4 || is_servers_own) throw TurnedAway(reply.error());
      throw reply.error();
    } catch (const Error& error) {
      if (is_hasty && Clock::now() - began >= patience.silence && knock(node, patience.stop)) {
        node.late_until = Clock::now() + kLateFor;
        continue;
      }
      std::random_device random;
      const Duration pause(std::uniform_int_distribution(most.count() / 2, most.count())(random));
      const bool has_another_node = is_shunned(&node) && !std::ranges::all_of(nodes, is_shunned);
      const bool may_try = Clock::now() + pause <= deadline || (has_another_node && spare_tries-- > 0);
      if (error.kind() != ErrorKind::unavailable || !may_try || !sleep_for(pause, patience.stop)) throw;
    }
  }
}

}  // namespace loomsplit::s3
