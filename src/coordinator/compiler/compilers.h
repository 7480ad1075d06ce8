// The processes in which a coordinator has graphs read and compiled, so that no graph can harm it.
#pragma once

#include <future>
#include <memory>

#include "base/process.h"
#include "coordinator/compiler/jobs.h"
#include "coordinator/policy.h"
#include "coordinator/scheduler/records/host.h"

namespace loomsplit::coordinator {

/// Thread-safe. A job fails as `internal` if it passes the policy's limits, or if its process dies twice.
class Compilers {
 public:
  /// The command must call `compiler::serve` on its standard input. A storage node named `machine` is this machine's.
  Compilers(Command command, const std::vector<store::NodeRef>& storage_nodes, const net::Credentials& credentials,
            const Policy& policy, const std::string& machine = {});
  ~Compilers();

  /// Calls `done` on some other thread, unless the request is stopped first.
  template <class Kind>
  void submit(Kind job, Requester requester, Done<typename Kind::Answer> done) {
    using Answer = Result<typename Kind::Answer>;
    post(std::move(job), std::move(requester), [done = std::move(done)](const Result<Bytes>& message) {
      const auto* problem = std::get_if<Problem>(&message);
      done(problem ? *problem : compiler::from_message<Answer>(std::get<Bytes>(message)));
    });
  }

  /// For a caller who waits. Throws what the job threw.
  template <class Kind>
  typename Kind::Answer ask(Kind job, const std::string& user) {
    const auto promise = std::make_shared<std::promise<Result<typename Kind::Answer>>>();
    auto future = promise->get_future();
    const CancelScope cancel_scope;
    submit(std::move(job), {user, cancel_scope.token()},
           [promise](auto result) { promise->set_value(std::move(result)); });
    if (future.wait_for(kLongestWait) != std::future_status::ready) {
      fail(ErrorKind::unavailable, "the graph wasn't read within {:g} s", to_seconds(kLongestWait));
    }
    auto result = future.get();
    if (const auto* problem = std::get_if<Problem>(&result)) throw Error(problem->kind, problem->message);
    return std::get<0>(std::move(result));
  }

 private:
  static constexpr Duration kLongestWait = std::chrono::seconds(20);

  void post(const compiler::Job& job, Requester requester, Done<Bytes> done);

  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// What the policy comes to on this machine.
uint64_t compiler_memory(const Policy& policy);

}  // namespace loomsplit::coordinator
