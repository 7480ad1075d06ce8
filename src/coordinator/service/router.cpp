#include "coordinator/service/router.h"

#include <fmt/ranges.h>

#include <thread>

#include "protocol/build.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kRetryAfter = std::chrono::milliseconds(25);
/// How often a forwarded call checks that it is still waiting for the right coordinator.
constexpr Duration kLeaderCheck = std::chrono::milliseconds(200);

/// Earlier releases forward calls without looking at the scheduler's build.
Bytes heading() { return fmt::format("{}\n", protocol::this_build()); }

Duration wait_of(const Request& request) {
  const auto* watch = std::get_if<call::Watch>(&request.call);
  return watch != nullptr ? watch->wait : Duration{};
}

Reply ask_here(Driver& driver, Request request, Instant deadline) {
  std::future<Reply> future = driver.call(std::move(request));
  if (future.wait_until(deadline) != std::future_status::ready) {
    fail(ErrorKind::unavailable, "the scheduler can't get its records agreed by a majority of coordinators");
  }
  try {
    return future.get();
  } catch (const std::future_error&) {
    fail(ErrorKind::unavailable, "the scheduler has stood down");
  }
}

Reply unless_problem(Reply reply) {
  if (const auto* problem = std::get_if<Problem>(&reply)) throw Error(problem->kind, problem->message);
  return reply;
}

}  // namespace

Reply Router::settle(const Change& change, Request request) {
  for (const Instant give_up = Clock::now() + kCallTimeout; Clock::now() < give_up;) {
    const auto [answer, lease] = std::get<Settled>(route(request, give_up - Clock::now()));
    if (answer) {
      change.on_answer(lease);
      return unless_problem(decode_reply(*answer));
    }
    change.before_retry(lease);
    request.ticket->lease = lease;
  }
  fail(ErrorKind::unavailable, "the scheduler honours none of the leases that it gives");
}

Reply Router::route(Request& request, Duration timeout) {
  const Instant wait_until = Clock::now() + wait_of(request);
  Instant give_up = wait_until + timeout;
  while (true) {
    Reply reply;
    try {
      reply = ask(request, give_up);
    } catch (const Error& error) {
      give_up = std::min(give_up, Clock::now() + timeout);
      if (error.kind() != ErrorKind::unavailable) throw;
      if (Clock::now() + 2 * kRetryAfter >= give_up) {
        std::vector<std::string> causes = troubles();
        causes.insert(causes.begin(), error.what());
        fail(ErrorKind::unavailable, "{}", fmt::join(causes, "; "));
      }
      if (request.ticket) request.ticket->note_no_answer();
      std::this_thread::sleep_for(kRetryAfter);
      // Whatever wait is left must fit in the time that is left, with room for the answer.
      if (auto* watch = std::get_if<call::Watch>(&request.call)) {
        watch->wait = std::min(wait_until, give_up - timeout / 2) - Clock::now();
      }
      continue;
    }
    return unless_problem(std::move(reply));
  }
}

void Router::check_build() const {
  const std::optional<state::ElectedMember> leader = election_.leader();
  if (!leader || leader->build == election_.options().build) return;
  fail(ErrorKind::unavailable,
       "the scheduler on {} has another build than this coordinator, which serves once most have its own",
       leader->name);
}

Reply Router::ask(const Request& request, Instant deadline) {
  if (driver_.elected()) return ask_here(driver_, request, deadline);
  const std::optional<state::ElectedMember> leader = election_.leader();
  if (!leader) fail(ErrorKind::unavailable, "no scheduler is elected: a majority of coordinators can't be reached");
  check_build();

  const auto promise = std::make_shared<std::promise<net::RpcResult>>();
  std::future<net::RpcResult> future = promise->get_future();
  const std::shared_ptr<net::RpcClient> client = client_for(*leader);
  client->start_call(heading() + encode(request), deadline - Clock::now(),
                     [promise](net::RpcResult result) { promise->set_value(std::move(result)); });
  while (future.wait_for(kLeaderCheck) != std::future_status::ready) {
    if (election_.leader() != leader) fail(ErrorKind::unavailable, "the scheduler on {} was replaced", leader->name);
  }
  const net::RpcResult result = future.get();
  if (const auto* error = std::get_if<Error>(&result)) {
    fail(ErrorKind::unavailable, "the scheduler on {} doesn't answer: {}", leader->name, error->what());
  }
  return decode_reply(std::get<Bytes>(result));
}

std::shared_ptr<net::RpcClient> Router::client_for(const state::ElectedMember& leader) {
  const std::lock_guard lock(mutex_);
  if (!client_ || client_leader_ != leader) {
    client_ = std::make_shared<net::RpcClient>(net::parse_address(leader.address), credentials_);
    client_leader_ = leader;
  }
  return client_;
}

Bytes answer_forwarded(Driver& driver, ByteView request) {
  if (!request.starts_with(heading()))
    fail(ErrorKind::unavailable, "it has the build {}, and this coordinator another", protocol::this_build());
  Request decoded = decode_request(request.substr(heading().size()));
  const Instant deadline = Clock::now() + wait_of(decoded) + kCallTimeout;
  return encode(ask_here(driver, std::move(decoded), deadline));
}

}  // namespace loomsplit::coordinator
