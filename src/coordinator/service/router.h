#pragma once

#include <mutex>

#include "coordinator/coordinators_health.h"
#include "coordinator/service/driver.h"
#include "net/rpc.h"

namespace loomsplit::coordinator {

/// How long a call goes on trying, apart from the time that it asked to wait. It covers a change of scheduler.
constexpr Duration kCallTimeout = std::chrono::seconds(10);

/// Takes a call to the elected scheduler, wherever that is, and follows it through elections. Thread-safe.
class Router {
 public:
  Router(Driver& driver, const state::Election& election, net::Credentials credentials,
         std::function<CoordinatorsHealth()> coordinators_health)
      : driver_(driver),
        election_(election),
        credentials_(std::move(credentials)),
        coordinators_health_(std::move(coordinators_health)) {}

  /// The call may be made more than once. Throws the scheduler's error, or `unavailable`.
  template <class Call>
  typename Call::Answer call(const Caller& caller, Call call, Duration timeout = kCallTimeout) {
    Request request{caller, std::move(call)};
    return std::get<typename Call::Answer>(route(request, timeout));
  }

  /// The same for a call that changes something, which takes effect at most once.
  template <class Call>
  typename Call::Answer change(const Change& change, Call call) {
    return std::get<typename Call::Answer>(settle(change, {change.caller, std::move(call), change.ticket}));
  }

  /// For a repeated request, gives the answer of an earlier try that took effect. If there is none, none ever will.
  template <class Call>
  std::optional<typename Call::Answer> recall(const Change& change) {
    if (!change.ticket.first_lease) return std::nullopt;
    Reply reply = settle(change, {change.caller, call::Recall{}, change.ticket});
    auto* answer = std::get_if<typename Call::Answer>(&reply);
    return answer ? std::optional(std::move(*answer)) : std::nullopt;
  }

  /// See `RunService::refuse`.
  void refuse(const Change& change, Problem refusal) {
    settle(change, {change.caller, call::Recall{std::move(refusal)}, change.ticket});
  }

  bool elected() const { return driver_.elected(); }
  std::optional<state::ElectedMember> leader() const { return election_.leader(); }
  std::vector<std::string> troubles() const { return coordinators_health_().troubles; }
  CoordinatorsHealth coordinators_health() const { return coordinators_health_(); }
  /// Throws `unavailable` if the scheduler has another build, whose calls may have another form.
  void check_build() const;

 private:
  Reply settle(const Change& change, Request request);
  Reply route(Request& request, Duration timeout);
  Reply ask(const Request& request, Instant deadline);
  std::shared_ptr<net::RpcClient> client_for(const state::ElectedMember& leader);

  Driver& driver_;
  const state::Election& election_;
  const net::Credentials credentials_;
  const std::function<CoordinatorsHealth()> coordinators_health_;

  std::mutex mutex_;
  state::ElectedMember client_leader_;
  std::shared_ptr<net::RpcClient> client_;
};

/// Answers a call that another coordinator has forwarded. It is never forwarded again.
Bytes answer_forwarded(Driver& driver, ByteView request);

}  // namespace loomsplit::coordinator
