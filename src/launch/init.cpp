#include "launch/init.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "api/token.h"
#include "base/file.h"
#include "launch/certificates.h"
#include "launch/config_file.h"
#include "s3/account.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

struct Machine {
  std::string name;
  std::string host;
  uint16_t first_port = Ports{}.api;

  /// The ports keep their default distances.
  uint16_t port(uint16_t by_default) const { return first_port + (by_default - Ports{}.api); }
};

Machine parse_machine(const std::string& text) {
  Machine machine{.name = absl::StrReplaceAll(text, {{"[", ""}, {"]", ""}, {"::", "0-"}, {":", "-"}}), .host = text};
  if (text.find(':') != std::string::npos && !is_numeric_host(text)) {
    const net::Address address = net::parse_address(text);
    require(address.port > 0 && address.port <= 65000, "{}: the first port must be from 1 to 65000", text);
    machine.host = address.host;
    machine.first_port = address.port;
  }
  check_name(machine.name);
  return machine;
}

WorkersConfig workers_on(const Machine& machine, std::optional<uint32_t> count) {
  return {.count = count,
          .address = is_numeric_host(machine.host) ? machine.host : "",
          .first_port = machine.port(WorkersConfig{}.first_port)};
}

struct Secrets {
  CertifiedKey authority;
  std::string shared;
};

fs::path authority_key(const ClusterFiles& files) { return files.admin() / "ca.key"; }
fs::path shared_secret(const ClusterFiles& files) { return files.admin() / "secret"; }
fs::path common_config(const ClusterFiles& files) { return files.admin() / "cluster.toml"; }

void require_absent(const fs::path& path) {
  require(!fs::exists(fs::symlink_status(path)), "{} exists already, and won't be overwritten", path.string());
}

fs::path write_machine(const fs::path& folder, const Config& config, const Secrets& secrets) {
  const CoordinatorRef* coordinator = config.own_coordinator();
  const CertifiedKey identity =
      issue(secrets.authority, folder.filename(), coordinator ? coordinator->host : "", /*shared=*/config.name.empty());
  create_directories_durably(folder, 0700);
  write_tls_files({folder / config.tls.ca, folder / config.tls.certificate, folder / config.tls.key}, secrets.authority,
                  identity);
  write_file_durably(folder / config.secret, secrets.shared, 0600);
  write_config(folder / "node.toml", config);
  return folder / "node.toml";
}

Config describe_cluster(const InitOptions& options) {
  Config common{.settings = options.settings};
  for (const std::string& text : options.coordinators) {
    const Machine machine = parse_machine(text);
    // etcd can't read a certificate with an empty label.
    require(!machine.host.ends_with('.') && machine.host.find("..") == std::string::npos,
            "the coordinator \"{}\" has a stray dot in its name: leave that out", machine.host);
    CoordinatorRef& coordinator = common.coordinators.emplace_back(machine.name, machine.host);
    for (const auto& [name, port] : kPorts) coordinator.ports.*port = machine.port(Ports{}.*port);
  }
  for (const std::string& text : options.storage) {
    const Machine machine = parse_machine(text);
    common.storage.push_back({machine.name, {machine.host, machine.port(Ports{}.store)}});
  }
  validate(common);
  return common;
}

void put_in_rack(const std::string& text, std::map<std::string, Config>& machines) {
  const auto [rack, members] = std::pair<std::string, std::string>(absl::StrSplit(text, absl::MaxSplits('=', 1)));
  require(!rack.empty() && !members.empty(), "write a rack as RACK=HOST,..., not as \"{}\"", text);
  for (const std::string& member : std::vector<std::string>(absl::StrSplit(members, ','))) {
    const auto machine = machines.find(parse_machine(member).name);
    require(machine != machines.end(), "{} is in the rack {}, but isn't among the cluster's machines", member, rack);
    require(std::exchange(machine->second.rack, rack).empty(), "{} is given a rack twice", member);
  }
}

std::map<std::string, Config> describe_machines(const Config& common, const InitOptions& options) {
  std::map<std::string, Config> machines;
  for (const store::NodeRef& node : common.storage_nodes()) (machines[node.name] = common).workers.count = 0;
  for (const std::string& text : options.workers) {
    const Machine machine = parse_machine(text);
    (machines[machine.name] = common).workers = workers_on(machine, options.workers_per_machine);
  }
  for (const std::string& rack : options.racks) put_in_rack(rack, machines);
  for (auto& [name, config] : machines) {
    config.name = name;
    if (config.own_coordinator() && !options.s3.empty()) config.s3 = "s3.toml";
    validate(config);
  }
  return machines;
}

}  // namespace

std::string init_cluster(const ClusterFiles& files, const InitOptions& options) {
  const std::string token = api::make_token();
  Config common = describe_cluster(options);
  common.api.admin_token_hash = api::hash_token(token);
  const std::map<std::string, Config> machines = describe_machines(common, options);
  if (!options.s3.empty()) s3::read_account(options.s3);

  create_directories_durably(files.root);
  const Descriptor lock = lock_directory(files.root);
  for (const fs::path& path : {files.admin(), files.machines(), files.ca()}) require_absent(path);
  const Secrets secrets{make_authority(common.coordinators), absl::BytesToHexString(net::random_bytes(32))};
  create_directories_durably(files.admin(), 0700);
  write_file_durably(files.ca(), secrets.authority.certificate);
  write_file_durably(authority_key(files), secrets.authority.key, 0600);
  write_file_durably(shared_secret(files), secrets.shared, 0600);
  write_file_durably(files.admin_token(), token + "\n", 0600);
  write_config(common_config(files), common);
  for (const auto& [name, config] : machines) {
    write_machine(files.machines() / name, config, secrets);
    if (!config.s3.empty()) write_file_durably(files.machines() / name / config.s3, read_file(options.s3), 0600);
  }
  return common.url();
}

fs::path add_machine(const ClusterFiles& files, const std::string& text, bool shared, std::optional<uint32_t> workers,
                     const std::string& rack) {
  require(fs::exists(common_config(files)), "{} wasn't written by `loomsplit init`", files.root.string());
  const Descriptor lock = lock_directory(files.root);
  const Machine machine = parse_machine(text);
  const Config common = read_config(common_config(files));
  Config config{.name = shared ? "" : machine.name,
                .rack = rack,
                .coordinators = common.coordinators,
                .storage = common.storage,
                .workers = workers_on(machine, workers)};
  require_absent(files.machines() / machine.name);
  require(!config.own_storage_node(), "{} is one of the cluster's coordinators or storage nodes", machine.name);
  if (shared) config.workers.address.clear();
  validate(config);
  const Secrets secrets{{read_file(files.ca()), read_file(authority_key(files))}, read_file(shared_secret(files))};
  return write_machine(files.machines() / machine.name, config, secrets);
}

}  // namespace loomsplit::launch
