#include "client/session.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "api/body_digest.h"
#include "base/sleep.h"
#include "reference/release.h"
#include "store/digest.h"

namespace loomsplit::client {
namespace {

using namespace std::chrono_literals;

/// With an answer, before the next coordinator is asked. It grows with each round, so slow answers get through too.
constexpr Duration kFirstPatience = 3s;
/// For each of the requests that run in parallel.
constexpr double kSlowestBytesPerSecond = 128 << 10;
/// Of a request's time. A cluster that takes each slow upload and then fails it is given up on too.
constexpr int kMostRenewals = 4;
/// A smaller body adds too little to its request's time to need watching.
constexpr size_t kWatchedBytes = 128 << 10;
/// From a try that found a coordinator busy to the next.
constexpr Duration kBusyPause = 1s;
constexpr Duration kProbeEvery = 1s;
/// A coordinator that has no majority takes 2 s to say so.
constexpr Duration kProbePatience = 4s;
/// If so much is answered before a probe is due, no tunnel is clogged.
constexpr size_t kTellingBytes = 2 << 20;

struct StillBusy : Error {
  using Error::Error;
};

Duration slowest_upload(const Request& request) {
  return from_seconds(static_cast<double>(request.body.size()) / kSlowestBytesPerSecond);
}

std::string header_word(std::string_view what, const std::string& text) {
  std::string word(absl::StripAsciiWhitespace(text));
  require(!word.empty() && std::ranges::all_of(word, absl::ascii_isgraph),
          "the {} is empty, or has spaces or characters that are not ASCII", what);
  return word;
}

net::HttpReply checked(net::HttpReply reply) {
  api::check_body_digest(reply.headers, reply.body);
  return reply;
}

[[noreturn]] void throw_failure(const std::string& url, const net::HttpReply& reply) {
  const Json body = Json::parse(reply.body, nullptr, false);
  if (!body.is_object() || !body.contains("error") || !body["error"].contains("kind")) {
    if (reply.status >= 502 && reply.status <= 504) fail(ErrorKind::unavailable, "HTTP status {}", reply.status);
    fail(ErrorKind::invalid, "{} doesn't seem to be a Loomsplit cluster: it answered with HTTP status {}", url,
         reply.status);
  }
  const Json& problem = body["error"];
  if (problem["kind"] == "stale_lease") fail(ErrorKind::unavailable, "it honours none of the leases that it gives");
  const bool is_reading = problem["kind"] == "reading_files";
  if (problem["kind"] != "missing_chunks" && !is_reading) throw api::error_from(problem);
  ChunksWanted wanted(api::field<std::string>(problem, "message"));
  if (is_reading) {
    wanted.read_of_files = {api::field<uint64_t>(problem, "bytes_done"), api::field<uint64_t>(problem, "bytes")};
    throw wanted;
  }
  for (const Json& hash : api::list_field(problem, "missing")) {
    wanted.digests.push_back(store::digest_from_hex(api::convert<std::string>(hash, "missing")));
  }
  if (const auto urgent = api::optional_field<uint32_t>(problem, "urgent"); urgent && *urgent < wanted.digests.size())
    wanted.digests.resize(*urgent);
  throw wanted;
}

}  // namespace

Session::Session(const SessionOptions& options)
    : options_(options), roster_(std::ranges::count(options.url, ',') + 1, options.first) {
  net::TlsContext tls;
  for (const auto part : absl::StrSplit(options.url, ',')) {
    const std::string text(absl::StripAsciiWhitespace(part));
    const net::Url url = net::parse_url(text);
    require(url.tls || options.token.empty() || net::is_loopback(url.address),
            "a token is never sent unencrypted beyond this machine: use https in place of {}", text);
    if (url.tls && !tls) tls = net::make_tls_context({.ca = options.ca}, net::TlsRole::http_client);
    const net::HttpClientOptions http{.address = url.address, .max_body_bytes = size_t{4} << 30, .follows_name = true};
    servers_.push_back({text, std::make_unique<net::HttpClient>(http, url.tls ? tls : nullptr)});
  }
  headers_["Loomsplit-Release"] = reference::this_release();
  if (!options.token.empty()) headers_["Authorization"] = "Bearer " + header_word("token", options.token);
  if (!options.user.empty()) headers_["Loomsplit-User"] = header_word("user's name", options.user);
}

Bytes Session::exchange(const Request& request) {
  if (const uint64_t given_up = given_up_; request.method == "GET" && given_up > voided_) {
    repeat({.method = "DELETE", .target = "/v1/lease", .stop = request.stop}, nullptr);
    voided_ = given_up;
  }
  return repeat(request, nullptr);
}

std::optional<Bytes> Session::exchange_within(Request request, double seconds) {
  constexpr Duration kLongerThanAnyExchange = 24h;
  const std::stop_token caller = request.stop;
  std::stop_source either;
  const std::stop_callback on_stop(caller, [&] { either.request_stop(); });
  const std::jthread timer([&](const std::stop_token& answered) {
    if (sleep_for(from_seconds(std::min(seconds, to_seconds(kLongerThanAnyExchange))), answered)) either.request_stop();
  });
  request.stop = either.get_token();
  try {
    return exchange(request);
  } catch (const Stopped&) {
    if (caller.stop_requested()) throw;
    return std::nullopt;
  }
}

Bytes Session::change(const Request& request, const std::function<void(const ChunksWanted&)>& send_chunks) {
  // All rounds have one id: once the chunks are there, a copy of a try that lacked them can take effect.
  PendingChange change(leases_, request.began);
  while (true) {
    try {
      return repeat(request, &change);
    } catch (const ChunksWanted& wanted) {
      absl::Cleanup unless_sent = [&] { leases_.start_afresh(); };  // Another change may bring the chunks.
      if (!send_chunks) throw;
      send_chunks(wanted);
      std::move(unless_sent).Cancel();
    } catch (...) {
      if (change.may_arrive_late()) ++given_up_;
      throw;
    }
  }
}

Json Session::send(const std::string& method, const std::string& target, const Json& body) {
  return api::parse_object(change({.method = method, .target = target, .body = api::to_exact_text(body)}));
}

void Session::check_release(const std::stop_token& stop) {
  Json health;
  try {
    health = api::parse_object(exchange({.target = "/v1/health", .stop = stop}));
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::refused) throw;
    return;  // A full cluster may still answer a key's retry, and any that says so checks the release itself.
  }
  reference::require_same_bits(reference::this_release(), health.value("release", "0.1.0"));
}

std::optional<Bytes> Session::ask(size_t server, const net::HttpCall& call, PendingChange* change, std::string& problem,
                                  bool& was_busy) {
  bool answered = false, served = false;
  roster_.begin(server);
  const absl::Cleanup at_exit = [&] { roster_.end(server, served || call.stop.stop_requested()); };
  try {
    net::HttpClient& http = *servers_[server].http;
    net::HttpReply reply = change != nullptr ? change->send(http, call) : checked(http.call(call));
    answered = true;
    was_busy = is_busy(reply);
    served = reply.status < 500 || was_busy;
    if (served) last_served_ = Clock::now();
    if (reply.status == 400) {
      servers_[server].has_other_release->store(reply.headers["loomsplit-release"] != reference::this_release());
      // In an upgrade, another may have this one.
      const auto has_other = [](const auto& each) { return each.has_other_release->load(); };
      served = !has_other(servers_[server]) || std::ranges::all_of(servers_, has_other);
    }
    if (reply.status != 200) throw_failure(servers_[server].url, reply);
    return std::move(reply.body);
  } catch (const Error& error) {
    if (!answered && error.kind() == ErrorKind::denied) {
      fail(ErrorKind::denied, "{}; give the cluster's certificate authority with the option `ca` or in LOOMSPLIT_CA",
           error.what());
    }
    if (error.kind() != ErrorKind::unavailable && (served || !answered || error.kind() != ErrorKind::invalid)) throw;
    // A coordinator's own account of why it is unavailable says more than a timeout does.
    if (answered || problem.empty()) problem = error.what();
    return std::nullopt;
  }
}

Bytes Session::repeat(const Request& request, PendingChange* change) {
  try {
    return ask_watched(request, change, Clock::now());
  } catch (const StillBusy&) {
    Bytes answer;
    turned_away_.take(request.body.size() + request.into.size(), request.stop,
                      [&, until = Clock::now() + kLongestBusy] { answer = ask_watched(request, change, until); });
    return answer;
  }
}

Bytes Session::ask_watched(const Request& request, PendingChange* change, Instant busy_until) {
  if (request.body.size() < kWatchedBytes) return ask_in_turn(request, change, busy_until);
  std::stop_source either;
  const std::stop_callback on_stop(request.stop, [&] { either.request_stop(); });
  std::optional<std::vector<std::string>> outage;
  try {
    const std::jthread watcher([&](const std::stop_token& done) {
      if ((outage = await_outage(slowest_upload(request), done))) either.request_stop();
    });
    Request watched = request;
    watched.stop = either.get_token();
    return ask_in_turn(watched, change, busy_until);
  } catch (const Stopped&) {
    if (!outage || request.stop.stop_requested()) throw;
    give_up(*outage);
  }
}

std::optional<std::vector<std::string>> Session::await_outage(Duration slow_upload, const std::stop_token& stop) {
  const Instant began = Clock::now();
  const auto deadline = [&] { return std::max(began, last_served_.load()) + give_up_after_.load(); };
  const std::vector<size_t> order = roster_.order();
  std::vector<std::string> problems(servers_.size());
  Instant refused;
  for (size_t turn = 0; sleep_for(kProbeEvery, stop);) {
    if (Clock::now() < last_served_.load() + kProbeEvery) continue;
    const size_t server = order[turn % order.size()];
    try {
      const net::HttpReply reply =
          servers_[server].http->call({.target = "/v1/health",
                                       .headers = headers_,
                                       .timeout = std::clamp<Duration>(deadline() - Clock::now(), 1s, kProbePatience),
                                       .stop = stop});
      if (reply.status < 500) {
        last_unclogged_ = last_served_ = Clock::now();
        continue;
      }
      refused = Clock::now();
      problems[server].clear();
      throw_failure(servers_[server].url, reply);
    } catch (const std::exception& error) {
      if (problems[server].empty()) problems[server] = error.what();
    }
    ++turn;
    // On a full link, it may be just the probes that don't get through. A tunnel even hides that bytes move.
    const bool is_refused = refused > last_served_.load();
    const auto is_quiet = [](const Server& each) { return Clock::now() > each.http->last_transfer() + kProbeEvery; };
    const bool means_silence = last_unclogged_.load() > began || Clock::now() >= deadline() + slow_upload;
    const bool is_silent = means_silence && std::ranges::all_of(servers_, is_quiet);
    if (Clock::now() >= deadline() && (is_refused || is_silent || last_outage_.load() > began)) {
      last_outage_ = Clock::now();
      return problems;
    }
  }
  return std::nullopt;
}

Bytes Session::ask_in_turn(const Request& request, PendingChange* change, Instant busy_until) {
  net::HttpCall call{.method = request.method,
                     .target = request.target,
                     .headers = headers_,
                     .body = request.body,
                     .into = request.into,
                     .is_patient = true,
                     .stop = request.stop};
  call.headers["Content-Type"] = request.content_type;
  if (request.can_resend) call.headers["Loomsplit-Can-Resend"] = "1";
  Instant began = Clock::now();
  Instant deadline = began + give_up_after_.load();
  int renewals = 0;
  std::vector<std::string> problems(servers_.size());
  const std::vector<size_t> order = roster_.order();
  // The system takes megabytes at once, so a slow upload looks like silence.
  const Duration slow_upload = slowest_upload(request);
  Duration patience = servers_.size() > 1 ? kFirstPatience : kGiveUpAfter, time_left = patience;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 500ms)) {
    // Until there is a sign of a slow link or disk, silence more likely means a coordinator that has stopped.
    const bool is_slow = uploads_are_slow_ || patience > kFirstPatience;
    for (const size_t server : order) {
      if (request.stop.stop_requested()) throw Stopped();
      const Instant start = Clock::now();
      call.timeout = std::min(patience, std::max<Duration>(time_left, 1s)) + request.extra_time;
      if (is_slow) call.timeout += slow_upload;
      bool was_busy = false;
      if (auto answer = ask(server, call, change, problems[server], was_busy)) {
        if (slow_upload > 1s) uploads_are_slow_ = Clock::now() - start > kFirstPatience / 2;
        if (request.body.size() >= kTellingBytes && Clock::now() - start < kProbeEvery) last_unclogged_ = Clock::now();
        return *std::move(answer);
      }
      if (server == order.back()) sleep_for(pause, request.stop);
      if (was_busy) {
        // The cluster is there, so the time for an outage starts again.
        sleep_for(kBusyPause - (Clock::now() - start), request.stop);
        began = Clock::now();
        deadline = began + give_up_after_.load();
        if (began >= busy_until) throw StillBusy(ErrorKind::unavailable, problems[server]);
      }
      // The cluster wasn't away while bytes were moving.
      const Instant moved = servers_[server].http->last_transfer();
      if (moved > start + kFirstPatience && renewals++ < kMostRenewals) deadline = moved + give_up_after_.load();
      if (last_outage_.load() > began) deadline = began + give_up_after_.load();
      time_left = deadline - Clock::now();
      if (time_left <= 0s && !request.stop.stop_requested()) give_up(problems);
    }
    patience = std::min<Duration>(4 * patience, kGiveUpAfter);
  }
}

void Session::give_up(const std::vector<std::string>& problems) {
  std::string causes;
  for (size_t i = 0; i < servers_.size(); ++i) {
    if (!problems[i].empty())
      causes += fmt::format("{}{}: {}", causes.empty() ? "" : "; ", servers_[i].url, problems[i]);
  }
  const std::string message =
      fmt::format("the cluster has not been available for {:.0f} s ({})", to_seconds(give_up_after_.load()), causes);
  turns_.fail_waiting(message);
  turned_away_.fail_waiting(message);
  throw Error(ErrorKind::unavailable, message);
}

}  // namespace loomsplit::client
