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
  Janitor(Router& router, state::Etcd& etcd, store::Client& store) : router_(router), etcd_(etcd), store_(store) {}

  void set_extra_roots(UsersLiveChunks roots);
  std::optional<store::MaintenanceReport> last_report() const;

 private:
  struct Known {
    RootDocument root;
    std::vector<store::ChunkRef> chunks;
  };

  void compact(const std::stop_token& stop);
  void maintain(const std::stop_token& stop);
  std::vector<store::ChunkRef> live_chunks(const std::stop_token& stop);
  ChunksByUser uploaded_chunks();
  Known read(RootDocument root);

  Router& router_;
  state::Etcd& etcd_;
  store::Client& store_;
  /// What each run's detail refers to, so that a pass reads only those that have changed.
  std::map<RunId, Known> known_;

  std::mutex roots_mutex_;
  UsersLiveChunks extra_roots_;
  mutable std::mutex report_mutex_;
  std::optional<store::MaintenanceReport> last_report_;

  std::jthread compactor_{[this](const std::stop_token& stop) { compact(stop); }};
  std::jthread maintainer_{[this](const std::stop_token& stop) { maintain(stop); }};
};

}  // namespace loomsplit::coordinator
