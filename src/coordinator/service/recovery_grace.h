#pragma once

#include "state/etcd.h"

namespace loomsplit::coordinator {

/// Counts `store::kSparedAfterRecovery` down in the records. No wall clock is trusted, so an outage only lengthens it.
class RecoveryGrace {
 public:
  explicit RecoveryGrace(state::Etcd& etcd) : etcd_(etcd) {}

  void begin();
  /// Ask it every few minutes at least.
  bool lasts(Instant now = Clock::now());

 private:
  state::Etcd& etcd_;
  state::Revision seen_ = 0;
  Instant seen_at_;
};

}  // namespace loomsplit::coordinator
