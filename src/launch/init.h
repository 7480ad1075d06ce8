// `loomsplit init`, `add-machine` and `add-voter`: write the folders that are copied to a cluster's machines.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

/// Machines are given as "HOST" or "HOST:FIRST_PORT". One that is listed twice has both roles.
struct InitOptions {
  std::vector<std::string> coordinators;
  std::vector<std::string> storage;  ///< Besides the coordinators.
  std::vector<std::string> workers;
  std::vector<std::string> racks;  ///< Each is "RACK=MACHINE,...", with some of `workers`.
  std::string voter;               ///< See extra_voter.h. By default a storage node.
  bool no_voter = false;           ///< Without it, three or five coordinators must have one.
  std::optional<uint32_t> workers_per_machine;
  Settings settings;
  std::filesystem::path s3;  ///< Each coordinator gets a copy.
};

/// Where things lie in the directory that `init_cluster` writes.
struct ClusterFiles {
  std::filesystem::path root;

  std::filesystem::path ca() const { return root / "ca.pem"; }
  std::filesystem::path admin() const { return root / "admin"; }
  std::filesystem::path admin_token() const { return admin() / "token"; }
  std::filesystem::path machines() const { return root / "machines"; }
};

/// Returns what all machines share. Writes nothing if an option is wrong or the directory already holds a cluster.
Config init_cluster(const ClusterFiles& files, const InitOptions& options);

/// Writes the folder of a further worker machine, and returns its configuration file. With `shared`, `machine` only
/// names the folder, and any number of machines may use it, each under its own host name.
std::filesystem::path add_machine(const ClusterFiles& files, const std::string& machine, bool shared,
                                  std::optional<uint32_t> workers, const std::string& rack = {});

/// Makes a storage node or a new machine the extra voter, and returns its folder. No other machine's changes.
std::filesystem::path add_voter(const ClusterFiles& files, const std::string& machine);

}  // namespace loomsplit::launch
