#include "launch/init.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "api/token.h"
#include "base/file.h"
#include "launch/certificates.h"
#include "launch/config_file.h"
#include "launch/member_state.h"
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

CoordinatorRef parse_voter(const std::string& text) {
  const Machine machine = parse_machine(text);
  // etcd can't read a certificate with an empty label.
  require(!machine.host.ends_with('.') && machine.host.find("..") == std::string::npos,
          "the coordinator or voter \"{}\" has a stray dot in its name: leave that out", machine.host);
  CoordinatorRef voter{machine.name, machine.host};
  for (const auto& [name, port] : kPorts) voter.ports.*port = machine.port(Ports{}.*port);
  return voter;
}

void require_trusted(bool is_trusted, const std::string& voter) {
  require(is_trusted,
          "{} is a worker machine, and a voter holds all records and a coordinator's rights: name a storage node, or a "
          "machine of its own",
          voter);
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

Config read_common(const ClusterFiles& files) {
  require(fs::exists(common_config(files)), "{} wasn't written by `loomsplit init`", files.root.string());
  return read_config(common_config(files));
}

Secrets read_secrets(const ClusterFiles& files) {
  return {{read_file(files.ca()), read_file(authority_key(files))}, read_file(shared_secret(files))};
}

void require_absent(const fs::path& path) {
  require(!fs::exists(fs::symlink_status(path)), "{} exists already, and won't be overwritten", path.string());
}

void write_credentials(const fs::path& folder, const Config& config, const Secrets& secrets,
                       const CertifiedKey& identity) {
  create_directories_durably(folder, 0700);
  write_tls_files({folder / config.tls.ca, folder / config.tls.certificate, folder / config.tls.key}, secrets.authority,
                  identity);
  write_file_durably(folder / config.secret, secrets.shared, 0600);
}

fs::path write_machine(const fs::path& folder, const Config& config, const Secrets& secrets) {
  const CoordinatorRef* voter = config.own_voter();
  const CertifiedKey identity =
      issue(secrets.authority, folder.filename(), voter ? voter->host : "", /*shared=*/config.name.empty());
  write_credentials(folder, config, secrets, identity);
  write_config(folder / "node.toml", config);
  return folder / "node.toml";
}

std::optional<CoordinatorRef> choose_voter(const InitOptions& options) {
  const auto computes = [&](const std::string& machine) { return std::ranges::count(options.workers, machine) > 0; };
  if (!options.voter.empty()) {
    require_trusted(!computes(options.voter) || std::ranges::count(options.storage, options.voter) > 0, options.voter);
    return parse_voter(options.voter);
  }
  if (options.no_voter || options.coordinators.size() == 1 || options.storage.empty()) return std::nullopt;
  return parse_voter(*std::ranges::min_element(options.storage, {}, computes));
}

Config describe_cluster(const InitOptions& options) {
  Config common{.settings = options.settings};
  for (const std::string& text : options.coordinators) common.coordinators.push_back(parse_voter(text));
  for (const std::string& text : options.storage) {
    const Machine machine = parse_machine(text);
    common.storage.push_back({machine.name, {machine.host, machine.port(Ports{}.store)}});
  }
  common.voter = choose_voter(options);
  common.no_voter = options.no_voter && common.coordinators.size() > 1;
  validate(common);
  require(common.voter || common.no_voter || common.coordinators.size() == 1,
          "{} coordinators need a {} voter, or one that is reverted to a snapshot can lose confirmed changes. Name a "
          "further trusted machine with --voter HOST, or accept that risk with --no-voter",
          common.coordinators.size(), ordinal_of_extra_voter(common.coordinators.size()));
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
  if (common.voter) (machines[common.voter->name] = common).workers.count = 0;
  for (const std::string& text : options.workers) {
    const Machine machine = parse_machine(text);
    (machines[machine.name] = common).workers = workers_on(machine, options.workers_per_machine);
  }
  for (const std::string& rack : options.racks) put_in_rack(rack, machines);
  for (auto& [name, config] : machines) {
    config.name = name;
    if (!config.own_voter()) config.voter.reset();
    if (config.own_coordinator() && !options.s3.empty()) config.s3 = "s3.toml";
    validate(config);
  }
  return machines;
}

}  // namespace

Config init_cluster(const ClusterFiles& files, const InitOptions& options) {
  const std::string token = api::make_token();
  Config common = describe_cluster(options);
  common.api.admin_token_hash = api::hash_token(token);
  const std::map<std::string, Config> machines = describe_machines(common, options);
  require(options.s3.empty() || !s3::lacks_word_on_http(s3::read_account(options.s3)), "{}: {}", s3::kHttpIsUnchecked,
          s3::kHowToAcceptHttp);

  create_directories_durably(files.root);
  const Descriptor lock = lock_directory(files.root);
  for (const fs::path& path : {files.admin(), files.machines(), files.ca()}) require_absent(path);
  const Secrets secrets{make_authority(common.voters()), absl::BytesToHexString(net::random_bytes(32))};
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
  return common;
}

fs::path add_machine(const ClusterFiles& files, const std::string& text, bool shared, std::optional<uint32_t> workers,
                     const std::string& rack) {
  const Config common = read_common(files);
  const Descriptor lock = lock_directory(files.root);
  const Machine machine = parse_machine(text);
  Config config{.name = shared ? "" : machine.name,
                .rack = rack,
                .coordinators = common.coordinators,
                .storage = common.storage,
                .workers = workers_on(machine, workers)};
  require_absent(files.machines() / machine.name);
  require(!config.own_storage_node(), "{} is one of the cluster's coordinators or storage nodes", machine.name);
  if (shared) config.workers.address.clear();
  validate(config);
  return write_machine(files.machines() / machine.name, config, read_secrets(files));
}

fs::path add_voter(const ClusterFiles& files, const std::string& machine) {
  const Config common = read_common(files);
  const Descriptor lock = lock_directory(files.root);
  if (common.voter) {
    fail(ErrorKind::invalid, "the cluster has a {} voter already: {}",
         ordinal_of_extra_voter(common.coordinators.size()), common.voter->name);
  }
  const CoordinatorRef voter = parse_voter(machine);
  const Config config{.name = voter.name,
                      .coordinators = common.coordinators,
                      .storage = common.storage,
                      .voter = voter,
                      .voter_certificate = "voter.pem",
                      .voter_authority = "voter-ca.pem",
                      .workers = {.count = 0}};
  validate(config);
  const fs::path folder = files.machines() / voter.name, file = folder / "node.toml";
  std::string text = config_text(config);
  if (fs::exists(file)) {
    const bool is_voter = read_config(file).voter.has_value();
    require_trusted(is_voter || config.own_storage_node(), voter.name);
    text = read_file(file) + (is_voter ? "" : "\n" + voter_section(config));
  }
  const Secrets secrets = read_secrets(files);
  // The cluster's authority allows no further host.
  const CertifiedKey identity = issue(secrets.authority, voter.name, kCoordinatorName);
  write_credentials(folder, config, secrets, identity);
  write_file_durably(folder / config.voter_authority, widened(secrets.authority, config.voters()).certificate);
  write_file_durably(folder / config.voter_certificate, certify_host(secrets.authority, voter, identity.key));
  write_file_durably(file, text, 0600);
  return folder;
}

}  // namespace loomsplit::launch
