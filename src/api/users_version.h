#pragma once

#include <condition_variable>
#include <mutex>

#include "state/etcd.h"

namespace loomsplit::api {

/// Tells whether any user's token or role has changed, with one read of etcd for all users. Thread-safe.
class UsersVersion {
 public:
  UsersVersion(state::Etcd& etcd, Duration trusted_for) : etcd_(etcd), trusted_for_(trusted_for) {}

  /// As of at most `trusted_for` before this call. If two calls give the same, nothing changed between those moments.
  Bytes current();

 private:
  state::Etcd& etcd_;
  const Duration trusted_for_;
  /// The thread sanitizer can't follow a `timed_mutex`.
  std::mutex mutex_;
  std::condition_variable read_ended_;
  bool is_reading_ = false;
  Bytes version_;
  Instant trusted_until_;
};

}  // namespace loomsplit::api
