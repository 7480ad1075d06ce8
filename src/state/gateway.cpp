#include "state/gateway.h"

#include <thread>

#include "net/credentials.h"

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstTry = 500ms;  // Doubles with each round, so that a slow cluster still gets to answer.
constexpr Duration kPauseBetweenRounds = 20ms;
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

Gateway::Gateway(const EtcdOptions& options) {
  require(!options.endpoints.empty(), "no etcd endpoints are given");
  for (const net::Address& address : options.endpoints) {
    members_.emplace_back(net::HttpClientOptions{
        .address = address, .tls = options.credentials ? options.credentials->tls() : std::nullopt});
  }
}

Json Gateway::read(const char* path, const Json& request, Instant deadline) {
  const size_t first = preferred_;
  std::string cause = "no time was left";
  for (Duration patience = kFirstTry; Clock::now() < deadline; patience = std::min<Duration>(patience * 2, 1min)) {
    for (size_t step = 0; step < members_.size() && Clock::now() < deadline; ++step) {
      const Duration left = deadline - Clock::now();
      try {
        const Duration timeout = members_.size() == 1 ? left : std::min(patience, left);
        return call((first + step) % members_.size(), path, request, timeout, {});
      } catch (const Error& error) {
        if (error.kind() != ErrorKind::unavailable && error.kind() != ErrorKind::denied) throw;
        cause = error.what();
      }
    }
    std::this_thread::sleep_for(std::min(kPauseBetweenRounds, deadline - Clock::now()));
  }
  fail(ErrorKind::unavailable, "no majority of the coordinators answered in time (etcd: {})", cause);
}

Json Gateway::write(const char* path, const Json& request, Instant deadline) {
  const auto [member, stop] = member_for_write(deadline);
  try {
    return call(member, path, request, deadline - Clock::now(), stop);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::unavailable) throw;
    throw OutcomeUnknown(fmt::format("the coordinators didn't confirm a write (etcd: {})", error.what()));
  }
}

std::pair<size_t, std::stop_token> Gateway::member_for_write(Instant deadline) {
  std::unique_lock lock(mutex_);
  const Member& last = members_[preferred_];
  if (last.failing_since || !last.answered_at || Clock::now() - *last.answered_at > kTrustedFor) {
    lock.unlock();
    read("/v3/kv/range", {{"key", "AA=="}, {"count_only", true}}, deadline);
    lock.lock();
  }
  return {preferred_.load(), members_[preferred_].writes.get_token()};
}

Json Gateway::call(size_t member, const char* path, const Json& request, Duration timeout, std::stop_token stop) {
  const std::string body = request.dump();
  try {
    const net::HttpReply reply = members_[member].client.call(
        {.method = "POST", .target = path, .body = body, .timeout = timeout, .stop = std::move(stop)});
    Json answer = Json::parse(reply.body, nullptr, false);
    if (!answer.is_object()) fail(ErrorKind::unavailable, "status {}: {:.200}", reply.status, reply.body);
    // A streaming call wraps its result or its error.
    if (answer.contains("result")) answer = Json(answer["result"]);
    if (reply.status != 200 || answer.contains("error")) {
      const Json& error = answer["error"].is_object() ? answer["error"] : answer;
      const std::string message = error.value("message", "no cause given");
      throw Error(kind_of(error.value("code", 0), message), message);
    }
    note_answer(member, integer_at(answer.value("header", Json::object()), "raft_term"));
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
  if (members_[preferred_].failing_since) preferred_ = member;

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
