#pragma once

#include <stop_token>

#include "coordinator/scheduler/records/stored.h"
#include "state/etcd.h"

namespace loomsplit::coordinator {

/// The scheduler's records in etcd, as one term sees them. Not thread-safe.
///
/// Every transaction carries the election's fence. Every write also compares and replaces one sequence key, so a
/// write whose answer was lost can be sent again: at most one copy takes effect, and never after a later write.
///
/// Calls keep trying while etcd is out of reach. They throw `unavailable` once the fence has failed, or on `stop`,
/// and `invalid` for what etcd will never take.
class RecordTable {
 public:
  RecordTable(state::Etcd& etcd, std::vector<state::Compare> fence, std::stop_token stop)
      : etcd_(etcd), fence_(std::move(fence)), stop_(std::move(stop)) {}

  /// Call this first. Writes of earlier tables that are still on their way can't take effect after it.
  Snapshot open();
  /// With no changes, only confirms that the fence holds.
  void commit(const Changes& changes);

 private:
  std::vector<RunRecord> read_runs();
  std::vector<RequestRecord> read_requests();
  void write(std::vector<state::TransactionOp> operations);
  void confirm_fence();
  template <class Action>
  auto persist(const Action& action);

  state::Etcd& etcd_;
  const std::vector<state::Compare> fence_;
  const std::stop_token stop_;
  state::Revision sequence_ = 0;
};

}  // namespace loomsplit::coordinator
