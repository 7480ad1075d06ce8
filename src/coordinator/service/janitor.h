#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "coordinator/service/recovery_grace.h"
#include "coordinator/service/router.h"
#include "store/maintenance.h"

namespace loomsplit::coordinator {

/// How long to put off the next pass over the store. A repair that is under way isn't put off.
Duration rest_after(Duration pass, const std::optional<store::MaintenanceReport>& report);

struct JanitorOptions {
  Duration compact_every = std::chrono::seconds(10);
  Duration maintain_every = std::chrono::seconds(15);
  /// At its quota of 8 GiB, etcd would stop the whole cluster. This leaves room for the accepted runs to end.
  uint64_t max_etcd_bytes = uint64_t{6} << 30;
  /// See `store::NodeWatch`. A return ends any rest.
  std::function<std::stop_token()> next_return = [] { return std::stop_token(); };
  /// The storage nodes that are. Passes then come often, and in a hurry.
  std::function<std::vector<std::string>()> short_of_room = [] { return std::vector<std::string>(); };
  store::CheckStore check_store;
  std::function<store::Site*()> site = [] { return nullptr; };
};

/// While this coordinator is elected: compacts etcd's history, repairs and collects the store, and tells the scheduler
/// how much of it each user has. Thread-safe.
class Janitor {
 public:
  Janitor(Router& router, state::Etcd& etcd, store::Client& store, JanitorOptions options = {})
      : router_(router), etcd_(etcd), store_(store), options_(std::move(options)) {}

  /// On any coordinator: throws if etcd had too much in use when it was last asked. The error is `unavailable`, since
  /// `refused` would be false of a repeated submission.
  void check_room_in_etcd() const;
  std::vector<std::string> short_of_room() const { return options_.short_of_room(); }
  void set_extra_roots(UsersLiveChunks roots, NameHolders name_holders = {});
  /// Of this term: an earlier one's says nothing about what the store has been through since.
  std::optional<store::MaintenanceReport> last_report() const;

 private:
  struct Known {
    RootDocument root;  ///< Not set if the document is lost.
    std::string user;
    std::vector<store::ChunkRef> chunks;
  };

  void compact(const std::stop_token& stop);
  void maintain(const std::stop_token& stop);
  /// Returns whether it got through, and knew of all chunks.
  bool pass(const std::optional<state::ElectedMember>& leader, const std::stop_token& stop,
            const std::stop_token& interrupt);
  std::string describe_loss(const std::vector<store::ChunkRef>& lost);
  std::vector<store::ChunkRef> live_chunks(const std::stop_token& stop);
  UploadedChunks uploaded_chunks();
  bool may_collect();
  Known read(RootDocument root);

  Router& router_;
  state::Etcd& etcd_;
  store::Client& store_;
  const JanitorOptions options_;
  RecoveryGrace recovery_grace_{etcd_};
  std::atomic<uint64_t> etcd_bytes_ = 0;
  /// What each run's detail refers to, so that a pass reads only those that have changed.
  std::map<RunId, Known> known_;
  std::vector<std::string> doubts_;  ///< Why the last list of live chunks may lack some.
  bool roots_are_partial_ = false;
  bool has_other_records_ = false;                     ///< Which an operator may go back to.
  std::optional<std::vector<store::Claim>> attempts_;  ///< Of the last list, if that was made in a hurry.

  std::mutex roots_mutex_;
  UsersLiveChunks extra_roots_;
  NameHolders name_holders_;
  mutable std::mutex report_mutex_;
  std::optional<store::MaintenanceReport> last_report_;
  std::optional<state::ElectedMember> reported_by_;

  std::jthread compactor_{[this](const std::stop_token& stop) { compact(stop); }};
  std::jthread maintainer_{[this](const std::stop_token& stop) { maintain(stop); }};
};

}  // namespace loomsplit::coordinator
