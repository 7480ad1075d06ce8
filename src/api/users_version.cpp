#include "api/users_version.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/user_records.h"
#include "net/credentials.h"
#include "protocol/build.h"
#include "state/election.h"

namespace loomsplit::api {

Bytes UsersVersion::current() {
  using state::TransactionOp;
  const Instant asked = Clock::now(), deadline = asked + etcd_.options().timeout;
  {
    std::unique_lock lock(mutex_);
    if (!read_ended_.wait_until(lock, deadline, [&] { return !is_reading_; }))
      fail(ErrorKind::unavailable, "no majority of the coordinators answered in time");
    if (asked < trusted_until_) return version_;
    is_reading_ = true;
  }
  const absl::Cleanup end_read = [&] {
    const std::lock_guard lock(mutex_);
    is_reading_ = false;
    read_ended_.notify_all();
  };
  const Instant began = Clock::now();
  const state::Outcome found = etcd_.commit(
      {.then = {TransactionOp::get(coordinator::kUsersVersionKey), TransactionOp::get(state::kLeaderKey)}}, deadline);
  const std::optional<state::Entry>&version = found.reads.at(0), &leader = found.reads.at(1);
  // Another build's scheduler may change users without a trace, so a version holds only within a term of this one's.
  const bool is_kept_up = leader && state::leader_in(*leader).build == protocol::this_build();
  version_ = is_kept_up ? fmt::format("{} {}", leader->modified, version ? version->value : "") : net::random_bytes(16);
  trusted_until_ = began + trusted_for_;
  return version_;
}

}  // namespace loomsplit::api
