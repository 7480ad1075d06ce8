// How a coordinator's etcd member is started.
#pragma once

#include "base/process.h"
#include "launch/config.h"
#include "launch/etcd_release.h"

namespace loomsplit::launch {

/// What etcd needs to know when it has no data yet. With data, it ignores this.
struct InitialCluster {
  std::vector<CoordinatorRef> members;
  std::string token = "loomsplit";  ///< Decides the cluster's identity.
  bool exists = false;
};

std::filesystem::path etcd_data(const Config& config);
std::filesystem::path etcd_log_folder(const Config& config);
/// A lone coordinator's `state::RevisionFloor`.
std::filesystem::path revision_file(const Config& config);
/// Its copy beside the configuration, if there is such a place.
std::filesystem::path revision_note(const Config& config);
bool has_log(const Config& config);
std::filesystem::path etcd_certificate(const Config& config);
std::string etcd_peer_url(const CoordinatorRef& coordinator);

Command etcd_command(const EtcdProgram& etcd, const Config& config, const InitialCluster& initial,
                     const std::filesystem::path& log);
/// A member fetches entries and sends its answers over connections that it opens itself, but only the leader opens one
/// for a snapshot. So a member that listens where no peer looks works as usual, and can't be sent one.
Command shielded_from_snapshots(Command etcd);
Command with_peer_certificate(Command etcd, std::shared_ptr<const Descriptor> file);

}  // namespace loomsplit::launch
