#include "state/gateway.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/parallel.h"
#include "net/credentials.h"
#include "state/ballot.h"
#include "state/revision_floor.h"

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHedgeAfter = 400ms;
/// After one member has answered, another gets as long again and this much more.
constexpr Duration kLagAllowed = 50ms;
constexpr Duration kShortestPause = 20ms, kLongestPause = 200ms;
constexpr Duration kTrustedFor = 1s;
constexpr Duration kGivenUpAfter = 1500ms;

/// What an error reply says about the request. Anything not listed may have come after the request took effect.
ErrorKind kind_of(int grpc_code, const std::string& message) {
  enum { invalid_argument = 3, not_found = 5, resource_exhausted = 8, failed_precondition = 9, out_of_range = 11 };
  switch (grpc_code) {
    case invalid_argument:
    case out_of_range:
      return ErrorKind::invalid;
    case not_found:
      return ErrorKind::not_found;
    case failed_precondition:
      return ErrorKind::refused;
    case resource_exhausted:
      // etcd applies the write that crosses its quota, and then reports that there is no space.
      return message.ends_with("space exceeded") ? ErrorKind::unavailable : ErrorKind::refused;
    default:
      return ErrorKind::unavailable;
  }
}

}  // namespace

uint64_t integer_at(const Json& object, const char* name) { return std::stoull(object.value(name, "0")); }

Gateway::Gateway(const EtcdOptions& options)
    : stop_(options.stop),
      floor_(options.floor),
      first_is_own_(options.first_is_own),
      order_(options.endpoints.size()) {
  require(!options.endpoints.empty(), "no etcd endpoints are given");
  std::iota(order_.begin(), order_.end(), 0);
  for (const net::Address& address : options.endpoints) {
    auto client = std::make_shared<net::HttpClient>(net::HttpClientOptions{
        .address = address, .tls = options.credentials ? options.credentials->tls() : std::nullopt});
    members_.push_back({.client = [client] { return client; }});
  }
  if (options.added_member) members_.push_back({.client = options.added_member});
}

Json Gateway::read(const char* path, const Json& request, Instant deadline) { return poll(1, path, request, deadline); }

Json Gateway::read_confirmed(const char* path, const Json& request, Instant deadline) {
  return poll(order().size() / 2 + 1, path, request, deadline);
}

Json Gateway::poll(size_t needed, const char* path, const Json& request, Instant deadline) {
  Ballot ballot(needed);
  const std::stop_callback on_stop(stop_, [&] { ballot.abandon(); });
  const auto ask = [&](const std::stop_token& stop, size_t member) {
    do {
      try {
        const Instant asked = Clock::now();
        ballot.cast(member, answer_of(member, path, request, deadline, stop));
        if (ballot.wait(std::min(deadline, Clock::now() + (Clock::now() - asked) + kLagAllowed))) return;
        ballot.stumble("too few members did");
        if (member == 0 || !first_is_own_) ballot.accept(member, voters_known_to(member, deadline, stop) / 2 + 1);
      } catch (const std::exception& error) {
        if (!stop.stop_requested()) ballot.stumble(error.what());
      }
    } while (!ballot.wait(std::min(deadline, Clock::now() + pause_for(member))) && Clock::now() < deadline);
  };
  if (members_.size() == 1) {
    ask(stop_, 0);
    return ballot.take();
  }
  // A slow member keeps its request. Giving up on it would close the connection, and the next try would have to start
  // with a handshake.
  std::vector<std::jthread> askers;
  for (const size_t member : order()) {
    askers.emplace_back(ask, member);
    if (askers.size() < needed) continue;
    if (ballot.wait(std::min(deadline, Clock::now() + kHedgeAfter), /*or_stumble=*/true)) break;
  }
  ballot.wait(deadline);
  for (std::jthread& asker : askers) asker.request_stop();
  askers.clear();
  prefer(ballot.winners());
  return ballot.take();
}

std::variant<Json, Error> Gateway::answer_of(size_t member, const char* path, const Json& request, Instant deadline,
                                             const std::stop_token& stop) {
  try {
    return call(member, path, request, deadline - Clock::now(), stop);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::unavailable || error.kind() == ErrorKind::denied) throw;
    return error;
  }
}

size_t Gateway::voters_known_to(size_t member, Instant deadline, const std::stop_token& stop) {
  const Json list = call(member, "/v3/cluster/member/list", Json::object(), deadline - Clock::now(), stop);
  return std::ranges::count_if(list.at("members"), [](const Json& one) { return !one.value("isLearner", false); });
}

/// Every waiting call asks every member, which in a long outage could take the processors from what would end it.
Duration Gateway::pause_for(size_t member) {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  return std::clamp((now - members_[member].failing_since.value_or(now)) / 5, kShortestPause, kLongestPause);
}

std::vector<size_t> Gateway::order() {
  const std::lock_guard lock(mutex_);
  if (order_.size() < members_.size() && members_.back().client()) order_.push_back(order_.size());
  return order_;
}

void Gateway::prefer(const std::vector<size_t>& members) {
  const std::lock_guard lock(mutex_);
  std::ranges::stable_partition(order_, [&](size_t member) { return std::ranges::count(members, member) > 0; });
}

Gateway::Written Gateway::write(const char* path, const Json& request, Instant deadline) {
  const auto [member, stop] = member_for_write(deadline);
  try {
    return {call(member, path, request, deadline - Clock::now(), stop), member};
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::unavailable) throw;
    throw OutcomeUnknown(fmt::format("the coordinators didn't confirm a write (etcd: {})", error.what()));
  }
}

std::optional<std::vector<Json>> Gateway::further_opinions(size_t member, const char* path, const Json& quick,
                                                           const Json& patient, Instant deadline) {
  std::vector<size_t> others = order();
  std::vector<Json> opinions(others.size() / 2);
  std::erase(others, member);
  try {
    const Duration timeout = std::min(kHedgeAfter, (deadline - Clock::now()) / 2);
    parallel_for(opinions.size(), opinions.size(), [&](size_t index) {
      std::variant<Json, Error> answer = answer_of(others[index], path, quick, Clock::now() + timeout, stop_);
      opinions[index] =
          answer.index() == 0 ? std::get<Json>(std::move(answer)) : call(others[index], path, patient, timeout, stop_);
    });
    return opinions;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::pair<size_t, std::stop_token> Gateway::member_for_write(Instant deadline) {
  std::unique_lock lock(mutex_);
  const Member& last = members_[order_.front()];
  if (last.failing_since || !last.answered_at || Clock::now() - *last.answered_at > kTrustedFor) {
    lock.unlock();
    read("/v3/kv/range", {{"key", "AA=="}, {"count_only", true}}, deadline);
    lock.lock();
  }
  return {order_.front(), members_[order_.front()].writes.get_token()};
}

Json Gateway::call(size_t member, const char* path, const Json& request, Duration timeout, std::stop_token stop) {
  const std::string body = request.dump();
  const Revision floor = floor_ ? floor_->current() : 0;
  try {
    const net::HttpReply reply = members_[member].client()->call(
        {.method = "POST", .target = path, .body = body, .timeout = timeout, .stop = std::move(stop)});
    Json answer = Json::parse(reply.body, nullptr, false);
    if (!answer.is_object()) fail(ErrorKind::unavailable, "status {}: {:.200}", reply.status, reply.body);
    if (reply.status != 200 || answer.contains("error")) {
      const std::string message = answer.value("message", "no cause given");
      throw Error(kind_of(answer.value("code", 0), message), message);
    }
    const Json header = answer.value("header", Json::object());
    if (floor_ && std::string_view(path).starts_with("/v3/kv/")) {
      floor_->admit(floor, static_cast<Revision>(integer_at(header, "revision")));
    }
    note_answer(member, integer_at(header, "raft_term"));
    return answer;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::unavailable) note_failure(member);
    throw;
  }
}

void Gateway::note_answer(size_t member, uint64_t raft_term) {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  members_[member].answered_at = now;
  members_[member].failing_since.reset();

  // etcd silently drops the writes that were on their way to a leader that died, and admits it only after 7 s.
  const bool leader_changed = raft_term_ != 0 && raft_term > raft_term_;
  raft_term_ = std::max(raft_term_, raft_term);
  for (Member& other : members_) {
    if (leader_changed || (other.failing_since && now - *other.failing_since > kGivenUpAfter)) {
      std::exchange(other.writes, {}).request_stop();
    }
  }
}

void Gateway::note_failure(size_t member) {
  const std::lock_guard lock(mutex_);
  if (!members_[member].failing_since) members_[member].failing_since = Clock::now();
}

}  // namespace loomsplit::state
