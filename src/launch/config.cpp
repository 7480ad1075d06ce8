#include "launch/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <arpa/inet.h>

#include <algorithm>
#include <set>

#include "base/file.h"
#include "net/http_client.h"
#include "store/site/site.h"

namespace loomsplit::launch {
namespace {

constexpr uint32_t kMostWorkers = 4096;

bool is_label(const std::string& text) {
  return !text.empty() && text.size() <= 200 && absl::ascii_isalnum(text.front()) &&
         std::ranges::all_of(text, [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_'; });
}

void validate_servers(const Config& config) {
  std::set<std::string> names;
  for (const store::NodeRef& node : config.storage_nodes()) {
    check_name(node.name);
    require(names.insert(node.name).second, "the machine {} is listed twice", node.name);
  }
  std::vector<net::Address> addresses;
  for (const store::NodeRef& node : config.storage) addresses.push_back(node.address);
  for (const CoordinatorRef& coordinator : config.coordinators) {
    for (const auto& [name, port] : kPorts) addresses.push_back(coordinator.at(port));
  }
  if (const auto& voter = config.voter) {
    check_name(voter->name);
    require(config.coordinators.size() > 1, "only three coordinators, or five, take an extra voter");
    require(std::ranges::count(config.coordinators, voter->name, &CoordinatorRef::name) == 0,
            "{} is a coordinator, and votes already", voter->name);
    for (const auto port : kVotersPorts) addresses.push_back(voter->at(port));
  }
  std::set<net::Address> taken;
  for (const net::Address& address : addresses) {
    require(is_numeric_host(address.host) || is_label(address.host), "\"{}\" is not a host", address.host);
    require(address.host != "0.0.0.0" && address.host != "::", "other machines can't reach {}", address.host);
    require(address.port != 0, "{} needs a port other than 0", address.host);
    require(taken.insert(address).second, "{} is used twice", net::to_string(address));
    require(config.encrypt || net::is_loopback(address), "{} is beyond loopback, so `encrypt` must be true",
            address.host);
  }
}

void validate_site_store(const SiteStoreConfig& site) {
  if (site.location.empty() && site.s3.empty() && !site.durable) return;
  const bool is_bucket = site.location.starts_with(s3::kScheme);
  require(is_bucket || site.location.starts_with('/'),
          "the `location` of [site_store] must be a folder's absolute path, or s3://BUCKET/PREFIX");
  if (is_bucket) s3::parse_object(site.location);
  require(is_bucket != site.s3.empty(),
          "[site_store] needs `s3`, the file with the server and keys, for a bucket alone");
  require(site.durable,
          "[site_store] needs `durable = true`: it will hold the only copy of large data, so first check that it keeps "
          "what it has confirmed through a power cut or a lost disk");
}

}  // namespace

bool is_numeric_host(const std::string& host) {
  in6_addr parsed;
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

void check_name(const std::string& name, std::string_view owner) {
  require(is_label(name), "\"{}\" can't be a {}'s name: use letters, digits, dots, dashes and underscores", name,
          owner);
}

void validate(const Config& config) {
  const size_t coordinators = config.coordinators.size();
  require(coordinators == 1 || coordinators == 3 || coordinators == 5, "a cluster has 1, 3 or 5 coordinators, not {}",
          coordinators);
  if (!config.name.empty()) check_name(config.name);
  if (!config.rack.empty()) check_name(config.rack, "rack");
  validate_servers(config);
  validate_site_store(config.site_store);
  const uint32_t workers = config.workers.count.value_or(1);
  require(workers <= kMostWorkers, "a machine runs at most {} workers, not {}", kMostWorkers, workers);
  require(config.workers.first_port + workers <= 65536, "{} workers don't fit from port {} on", workers,
          config.workers.first_port);
  require(config.api.certificate.empty() == config.api.key.empty(), "the API's certificate and key go together");
  require(!config.own_coordinator() || !config.api.admin_token_hash.empty() ||
              net::is_loopback(config.api_listen_address()),
          "beyond loopback, the API needs `admin_token_hash`");
  require(config.s3.empty() || config.own_coordinator(), "only coordinators may have `s3`, which holds keys");
  make_policy(config.settings);
}

const CoordinatorRef* Config::own_coordinator() const {
  const auto found = std::ranges::find(coordinators, name, &CoordinatorRef::name);
  return found == coordinators.end() ? nullptr : &*found;
}

const CoordinatorRef* Config::own_voter() const { return voter && voter->name == name ? &*voter : own_coordinator(); }

std::vector<CoordinatorRef> Config::voters() const {
  std::vector<CoordinatorRef> all = coordinators;
  if (voter) all.push_back(*voter);
  return all;
}

std::optional<store::NodeRef> Config::own_storage_node() const {
  for (const store::NodeRef& node : storage_nodes()) {
    if (node.name == name) return node;
  }
  return std::nullopt;
}

std::vector<store::NodeRef> Config::storage_nodes() const {
  std::vector<store::NodeRef> nodes;
  for (const CoordinatorRef& coordinator : coordinators)
    nodes.push_back({coordinator.name, coordinator.at(&Ports::store), /*is_coordinator=*/true});
  nodes.insert(nodes.end(), storage.begin(), storage.end());
  return nodes;
}

net::Address Config::listen_address(const net::Address& address) const {
  if (!listen.empty()) return {listen, address.port};
  // A machine's own name often resolves to loopback there, so binding the name wouldn't do.
  return is_numeric_host(address.host) || net::is_loopback(address) ? address : net::Address{"0.0.0.0", address.port};
}

net::Address Config::api_listen_address() const {
  const net::Address address = own_coordinator()->at(&Ports::api);
  return api.listen.empty() ? listen_address(address) : net::Address{api.listen, address.port};
}

std::string Config::url() const {
  return absl::StrJoin(coordinators, ",", [](std::string* out, const CoordinatorRef& coordinator) {
    *out += net::to_string(net::Url{.tls = true, .address = coordinator.at(&Ports::api)});
  });
}

std::shared_ptr<store::Site> Config::open_site(std::function<std::string()> cluster) const {
  if (site_store.location.empty()) return nullptr;
  store::SiteOptions options{
      .location = site_store.location, .cluster = std::move(cluster), .trusts_workers = site_store.trusted_workers};
  if (!site_store.s3.empty()) options.account = s3::read_account(site_store.s3);
  return std::make_shared<store::Site>(std::move(options));
}

net::Credentials Config::member_credentials() const {
  return net::Credentials(std::string(absl::StripAsciiWhitespace(read_file(secret))),
                          encrypt ? std::optional(tls) : std::nullopt);
}

state::EtcdOptions Config::etcd_options(const std::vector<CoordinatorRef>& members) const {
  net::TlsFiles files = tls;
  if (etcd_authority) files.ca = fmt::format("/proc/self/fd/{}", etcd_authority->get());
  state::EtcdOptions options{.credentials = std::make_shared<net::Credentials>(member_credentials().secret(), files)};
  for (const CoordinatorRef& member : members) {
    options.endpoints.insert(member.name == name ? options.endpoints.begin() : options.endpoints.end(),
                             member.at(&Ports::etcd));
  }
  return options;
}

}  // namespace loomsplit::launch
