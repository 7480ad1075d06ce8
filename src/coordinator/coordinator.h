// One of a cluster's coordinators. Each serves calls; the elected one also schedules.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordinator/compiler/compilers.h"
#include "coordinator/coordinators_health.h"
#include "coordinator/policy.h"
#include "coordinator/run_service.h"
#include "coordinator/service/black_box.h"
#include "coordinator/service/file_errands.h"
#include "net/credentials.h"
#include "state/etcd.h"
#include "store/maintenance.h"
#include "store/seals.h"

namespace loomsplit::coordinator {

struct Options {
  std::string name = "coordinator";  ///< Unique in the cluster, and the same after a restart.
  net::Credentials credentials;
  net::Address listen{"127.0.0.1", 0};       ///< For workers' channels. Port 0 picks a free one.
  net::Address peer_listen{"127.0.0.1", 0};  ///< For other coordinators, which learn the port through etcd.
  std::string advertised_host;               ///< How they reach this machine, if not by `peer_listen.host`.
  state::EtcdOptions etcd;                   ///< The coordinator uses the keys under "election/" and "scheduler/".
  std::vector<store::NodeRef> storage_nodes;
  Policy policy;
  std::function<CoordinatorsHealth()> coordinators_health = [] { return CoordinatorsHealth(); };
  store::CheckStore check_store;
  bool has_site = false;
  std::function<store::Site*()> site = [] { return nullptr; };                ///< Null until it is in use.
  std::function<store::Sealing()> sealing = [] { return store::Sealing(); };  ///< It must not block.
  Command compiler;                                                           ///< See `Compilers`.
  Descriptor black_box = BlackBox::make_memory();
  files::Notary notary;
};

/// Works on its own threads from construction to destruction. It doesn't wait for etcd or the store to be up.
/// The elected one compacts etcd's history, and runs the store's repair and collection.
class Coordinator {
 public:
  explicit Coordinator(const Options& options);
  ~Coordinator();

  RunService& runs();
  Compilers& compilers();
  store::Client& store();
  state::Etcd& etcd();
  store::Sealing sealing() const;
  /// With the workers that the scheduler has now.
  FileErrands file_errands(const files::Access& access, const std::stop_token& stop);

  /// Blocks briefly. Has the quick checkpoints stored, and is false while those or a stopped run's last are on their
  /// way. It waits `kLeaversPatience` for an answer, unless `is_deserted` says that none can come. For one thread.
  bool may_leave(const std::function<bool(bool has_had_scheduler)>& is_deserted);
  /// It can't ask such a scheduler, and may leave at once.
  bool follows_another_build() const;

  /// `Options::listen`, with the real port.
  net::Address address() const;

  /// Names the chunks that something other than a run keeps, such as users' uploads. Call it on every coordinator:
  /// nothing is collected before that. `roots` is called from another thread; an empty one withdraws it, and returns
  /// once no call is in progress.
  void set_extra_roots(UsersLiveChunks roots, NameHolders name_holders = {});

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace loomsplit::coordinator
