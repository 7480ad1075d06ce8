#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "coordinator/service/router.h"
#include "store/maintenance.h"

namespace loomsplit::coordinator {

/// While this coordinator is elected: compacts etcd's history, repairs and collects the store, and tells the scheduler
/// how much of it each user has. Thread-safe.
class Janitor {
 public:
  Janitor(Router& router, state::Etcd& etcd, store::Client& store, Duration maintain_every = std::chrono::seconds(15))
      : router_(router), etcd_(etcd), store_(store), maintain_every_(maintain_every) {}

  void set_extra_roots(UsersLiveChunks roots);
  /// Of this term: an earlier one's says nothing about what the store has been through since.
  std::optional<store::MaintenanceReport> last_report() const;

 private:
  struct Known {
    RootDocument root;
    std::vector<store::ChunkRef> chunks;
  };

  void compact(const std::stop_token& stop);
  void maintain(const std::stop_token& stop);
  void pass(const std::optional<state::Leader>& leader, const std::stop_token& stop);
  std::vector<store::ChunkRef> live_chunks(const std::stop_token& stop);
  ChunksByUser uploaded_chunks();
  Known read(RootDocument root);

  Router& router_;
  state::Etcd& etcd_;
  store::Client& store_;
  const Duration maintain_every_;
  /// What each run's detail refers to, so that a pass reads only those that have changed.
  std::map<RunId, Known> known_;

  std::mutex roots_mutex_;
  UsersLiveChunks extra_roots_;
  mutable std::mutex report_mutex_;
  std::optional<store::MaintenanceReport> last_report_;
  std::optional<state::Leader> reported_by_;

  std::jthread compactor_{[this](const std::stop_token& stop) { compact(stop); }};
  std::jthread maintainer_{[this](const std::stop_token& stop) { maintain(stop); }};
};

}  // namespace loomsplit::coordinator
