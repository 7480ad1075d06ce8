#include "state/gateway.h"

#include <condition_variable>
#include <thread>
#include <variant>

#include "net/credentials.h"

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHedgeAfter = 400ms;
constexpr Duration kRetryPause = 20ms;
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

/// The first result of a read that several members are asked for.
class Race {
 public:
  /// Returns whether this result is the first.
  bool finish(std::variant<Json, Error> result) {
    const std::lock_guard lock(mutex_);
    if (result_) return false;
    result_ = std::move(result);
    changed_.notify_all();
    return true;
  }

  void stumble(std::string cause) {
    const std::lock_guard lock(mutex_);
    cause_ = std::move(cause);
    ++stumbles_;
    changed_.notify_all();
  }

  /// Returns whether there is one.
  bool wait_for_result(Instant limit, bool or_stumble = false) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, limit, [&] { return result_ || (or_stumble && stumbles_ > 0); });
    if (or_stumble) stumbles_ = 0;
    return result_.has_value();
  }

  /// Only once nobody asks any more.
  Json take() {
    if (!result_) fail(ErrorKind::unavailable, "no majority of the coordinators answered in time (etcd: {})", cause_);
    if (const Error* error = std::get_if<Error>(&*result_)) throw *error;
    return std::get<Json>(std::move(*result_));
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<std::variant<Json, Error>> result_;
  std::string cause_ = "timed out";
  int stumbles_ = 0;
};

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
  Race race;
  const auto ask = [&](const std::stop_token& stop, size_t member) {
    while (!stop.stop_requested() && Clock::now() < deadline) {
      try {
        Json answer = call(member, path, request, deadline - Clock::now(), stop);
        if (race.finish(std::move(answer))) preferred_ = member;
        return;
      } catch (const Error& error) {
        if (error.kind() != ErrorKind::unavailable && error.kind() != ErrorKind::denied)
          return void(race.finish(error));
        if (!stop.stop_requested()) race.stumble(error.what());
      } catch (const Json::exception& error) {
        race.stumble(error.what());
      }
      race.wait_for_result(std::min(deadline, Clock::now() + kRetryPause));
    }
  };
  if (members_.size() == 1) {
    ask({}, 0);
  } else {
    // A slow member keeps its request. Giving up on it would close the connection, and the next try would have to
    // start with a handshake.
    std::vector<std::jthread> askers;
    for (size_t step = 0, first = preferred_; step < members_.size(); ++step) {
      askers.emplace_back(ask, (first + step) % members_.size());
      if (race.wait_for_result(std::min(deadline, Clock::now() + kHedgeAfter), /*or_stumble=*/true)) break;
    }
    race.wait_for_result(deadline);
    for (std::jthread& asker : askers) asker.request_stop();
  }
  return race.take();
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
    if (reply.status != 200 || answer.contains("error")) {
      const std::string message = answer.value("message", "no cause given");
      throw Error(kind_of(answer.value("code", 0), message), message);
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
