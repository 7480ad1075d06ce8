// How a coordinator's etcd member is started.
#pragma once

#include "launch/config.h"
#include "launch/process.h"

namespace loomsplit::launch {

/// What etcd needs to know when it has no data yet. With data, it ignores this.
struct InitialCluster {
  std::vector<CoordinatorRef> members;
  std::string token = "loomsplit";  ///< Decides the cluster's identity.
  bool exists = false;
};

std::filesystem::path etcd_data(const Config& config);
bool has_log(const Config& config);

/// Throws unless the etcd on `PATH` is of a version that keeps what it has confirmed.
void check_etcd_version();
std::string etcd_peer_url(const CoordinatorRef& coordinator);

/// Throws `not_found` if etcd isn't installed.
std::filesystem::path find_etcd();

Command etcd_command(const Config& config, const InitialCluster& initial, const std::filesystem::path& log);

}  // namespace loomsplit::launch
