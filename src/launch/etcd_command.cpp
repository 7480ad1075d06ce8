#include "launch/etcd_command.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "launch/certificates.h"
#include "launch/log_watch.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kQuotaBytes = uint64_t{8} << 30;  // The most that etcd recommends. It reserves no disk.

std::string url(const net::Address& address) { return "https://" + net::to_string(address); }

}  // namespace

fs::path etcd_data(const Config& config) { return config.data / "etcd" / "data"; }

fs::path etcd_log_folder(const Config& config) { return etcd_data(config) / "member" / "wal"; }

fs::path revision_file(const Config& config) { return config.data / "etcd" / "revision"; }

fs::path revision_note(const Config& config) {
  return config.started_note.empty() ? fs::path() : fs::path(config.started_note).replace_extension(".revision");
}

/// The same test as etcd's own.
bool has_log(const Config& config) {
  std::error_code missing;
  return std::ranges::any_of(fs::directory_iterator(etcd_log_folder(config), missing),
                             [](const fs::path& file) { return file.extension() == ".wal"; });
}

std::string etcd_peer_url(const CoordinatorRef& coordinator) { return url(coordinator.at(&Ports::etcd_peers)); }

fs::path etcd_certificate(const Config& config) {
  const bool was_added = config.etcd_authority && !config.voter_certificate.empty();
  return was_added ? config.voter_certificate : config.tls.certificate;
}

Command etcd_command(const EtcdProgram& etcd, const Config& config, const InitialCluster& initial,
                     const fs::path& log) {
  const CoordinatorRef& self = *config.own_voter();
  const std::string members = absl::StrJoin(initial.members, ",", [](std::string* out, const CoordinatorRef& member) {
    *out += member.name + "=" + etcd_peer_url(member);
  });
  // A lone member also waits out an election timeout at each start, though it has nobody to hear from. But each
  // of its ticks wakes six threads, and holds up a team on the same cores.
  const bool alone = config.coordinators.size() == 1;
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + self.name,
      "--data-dir=" + etcd_data(config).string(),
      "--listen-client-urls=" + url(config.listen_address(self.at(&Ports::etcd))),
      "--advertise-client-urls=" + url(self.at(&Ports::etcd)),
      "--listen-peer-urls=" + url(config.listen_address(self.at(&Ports::etcd_peers))),
      "--initial-advertise-peer-urls=" + etcd_peer_url(self),
      "--initial-cluster=" + members,
      "--initial-cluster-token=" + initial.token,
      initial.exists ? "--initial-cluster-state=existing" : "--initial-cluster-state=new",
      alone ? "--heartbeat-interval=50" : "--heartbeat-interval=100",
      alone ? "--election-timeout=250" : "--election-timeout=1000",
      "--pre-vote",
      // The check would refuse a learner while any member is down. The keeper's changes never weaken a majority.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10m",
      "--snapshot-count=10000",
      fmt::format("--quota-backend-bytes={}", kQuotaBytes),
      fmt::format("--max-txn-ops={}", state::max_transaction_operations),
      fmt::format("--max-request-bytes={}", state::max_transaction_bytes),
      "--client-cert-auth",
      "--peer-client-cert-auth",
      // The same check on clients would lock out etcd's own JSON gateway, so workers are kept out by their key usage.
      fmt::format("--peer-cert-allowed-hostname={}", kCoordinatorName),
      // The name above identifies a coordinator. Its source address needn't be the one that it listens on.
      etcd.release < EtcdRelease{3, 6} ? "--experimental-peer-skip-client-san-verification"
                                       : "--peer-skip-client-san-verification",
      "--logger=zap",
  };
  const fs::path authority =
      config.etcd_authority ? fs::path(fmt::format("/proc/self/fd/{}", kExtraDescriptor)) : config.tls.ca;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + authority.string());
    arguments.push_back(prefix + "cert-file=" + etcd_certificate(config).string());
    arguments.push_back(prefix + "key-file=" + config.tls.key.string());
  }
  // Variables such as ETCD_NAME or HTTPS_PROXY would change what it does. It unblocks SIGINT and SIGHUP, and must end
  // last.
  return {etcd.path,
          std::move(arguments),
          log,
          /*inherit_environment=*/false,
          /*input=*/nullptr,
          config.etcd_authority,
          /*avoids_terminal=*/true,
          /*is_real_program=*/[](pid_t id) { return place_of(id).has_value(); }};
}

Command with_peer_certificate(Command etcd, std::shared_ptr<const Descriptor> file) {
  std::erase_if(etcd.arguments, [](const std::string& argument) { return argument.starts_with("--peer-cert-file="); });
  // Not /proc/self, since a script needn't pass its input on to its child.
  etcd.arguments.front() = std::exchange(etcd.program, "/bin/sh");
  etcd.arguments.insert(etcd.arguments.begin(), {"sh", "-c", R"(exec "$0" "$@" --peer-cert-file=/proc/$$/fd/0)"});
  etcd.input = std::move(file);
  return etcd;
}

Command shielded_from_snapshots(Command etcd) {
  for (std::string& argument : etcd.arguments) {
    if (argument.starts_with("--listen-peer-urls=")) argument = "--listen-peer-urls=" + url({"127.0.0.1", 0});
  }
  return etcd;
}

}  // namespace loomsplit::launch
