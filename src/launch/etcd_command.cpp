#include "launch/etcd_command.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "base/file.h"
#include "launch/certificates.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kQuotaBytes = uint64_t{8} << 30;  // The most that etcd recommends. It reserves no disk.

std::string url(const net::Address& address) { return "https://" + net::to_string(address); }

}  // namespace

fs::path etcd_data(const Config& config) { return config.data / "etcd" / "data"; }

/// The same test as etcd's own.
bool has_log(const Config& config) {
  std::error_code missing;
  return std::ranges::any_of(fs::directory_iterator(etcd_data(config) / "member" / "wal", missing),
                             [](const fs::path& file) { return file.extension() == ".wal"; });
}

std::string etcd_peer_url(const CoordinatorRef& coordinator) { return url(coordinator.at(&Ports::etcd_peers)); }

fs::path find_etcd() {
  const char* const path = std::getenv("PATH");
  const std::vector<std::string> folders = absl::StrSplit(path ? path : "/usr/bin", ':', absl::SkipEmpty());
  for (const fs::path folder : folders) {
    if (access((folder / "etcd").c_str(), X_OK) == 0) return folder / "etcd";
  }
  fail(ErrorKind::not_found, "a coordinator needs the program etcd on PATH; on Debian, install etcd-server");
}

void check_etcd_version() {
  using namespace std::chrono_literals;
  const Descriptor memory(memfd_create("etcd-version", MFD_CLOEXEC));  // The disk may be full.
  const fs::path program = find_etcd(), output = fmt::format("/proc/self/fd/{}", memory.get());
  Process etcd({program, {"etcd", "--version"}, output, /*inherit_environment=*/false});
  while (!etcd.exit() && etcd.age() < 30s) std::this_thread::sleep_for(1ms);
  using Version = std::array<int, 3>;
  Version found{};
  require(std::sscanf(read_file(output).c_str(), "etcd Version: %d.%d.%d", &found[0], &found[1], &found[2]) == 3,
          "{} doesn't say which version of etcd it is", program.string());
  require(found >= Version{3, 5, 5} || (found >= Version{3, 4, 21} && found < Version{3, 5, 0}),
          "{} is etcd {}.{}.{}, which can lose confirmed writes: use 3.4.21 or later, but not 3.5.0 to 3.5.4",
          program.string(), found[0], found[1], found[2]);
}

Command etcd_command(const Config& config, const InitialCluster& initial, const fs::path& log) {
  const CoordinatorRef& self = *config.own_coordinator();
  const std::string members = absl::StrJoin(initial.members, ",", [](std::string* out, const CoordinatorRef& member) {
    *out += member.name + "=" + etcd_peer_url(member);
  });
  // A lone member also waits out an election timeout at each start, though it has nobody to hear from.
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
      alone ? "--heartbeat-interval=10" : "--heartbeat-interval=100",
      alone ? "--election-timeout=50" : "--election-timeout=1000",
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
      "--experimental-peer-skip-client-san-verification",
      "--logger=zap",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + config.tls.ca.string());
    arguments.push_back(prefix + "cert-file=" + config.tls.certificate.string());
    arguments.push_back(prefix + "key-file=" + config.tls.key.string());
  }
  // Variables such as ETCD_NAME or HTTPS_PROXY would change what it does.
  return {find_etcd(), std::move(arguments), log, /*inherit_environment=*/false};
}

}  // namespace loomsplit::launch
