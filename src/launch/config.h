// One machine's configuration. docs/operators/operating.md describes the file.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "launch/settings.h"
#include "net/credentials.h"
#include "state/etcd.h"
#include "store/client.h"

namespace loomsplit::store {
class Site;
}

namespace loomsplit::launch {

struct Ports {
  uint16_t api = 7070;
  uint16_t workers = 7071;
  uint16_t coordinators = 7072;
  uint16_t store = 7073;
  uint16_t etcd = 7074;
  uint16_t etcd_peers = 7075;
  uint16_t keeper = 7076;
};

/// The ports by their names in the file, in their default order.
inline constexpr std::pair<const char*, uint16_t Ports::*> kPorts[] = {
    {"api", &Ports::api},      {"workers", &Ports::workers}, {"coordinators", &Ports::coordinators},
    {"store", &Ports::store},  {"etcd", &Ports::etcd},       {"etcd_peers", &Ports::etcd_peers},
    {"keeper", &Ports::keeper}};

inline constexpr uint16_t Ports::*kVotersPorts[] = {&Ports::etcd, &Ports::etcd_peers, &Ports::keeper};

struct CoordinatorRef {
  std::string name;
  std::string host;
  Ports ports;

  net::Address at(uint16_t Ports::*port) const { return {host, ports.*port}; }
};

struct WorkersConfig {
  std::optional<uint32_t> count;  ///< By default, one for each processor.
  uint64_t memory_bytes = 0;      ///< For each. 0 shares out most of the machine's.
  std::string address;            ///< Where peers reach them. By default, the one that leads to the coordinators.
  uint16_t first_port = 7100;     ///< 0 picks free ports.
  bool shared_memory = true;
};

struct ApiConfig {
  std::string listen;                      ///< By default, as the coordinator's other ports.
  std::string admin_token_hash;            ///< Without it, the API has no tokens and no TLS, and stays on loopback.
  std::filesystem::path certificate, key;  ///< By default, the machine's.
};

/// See store/site/object.h. Only storage nodes and coordinators read it. With it, large data no longer passes through
/// three nodes. It is off, since only an admin can vouch for the store that holds the only copy. Turn it on where the
/// nodes limit loading and saving. See journal/site-store.md.
struct SiteStoreConfig {
  std::string location;                 ///< Empty if there is none.
  std::filesystem::path s3;             ///< The file with its server and keys.
  bool durable = false;                 ///< The admin's word.
  std::optional<bool> trusted_workers;  ///< See `store::SiteOptions`.
};

struct Config {
  std::string name;  ///< The machine is the coordinator or storage node of this name, if there is one.
  std::string rack;  ///< See `protocol::Hello`.
  std::filesystem::path data = "data";
  std::string listen;  ///< Overrides `listen_address`.

  std::filesystem::path secret = "secret";
  net::TlsFiles tls{"ca.pem", "certificate.pem", "key.pem"};
  bool encrypt = true;  ///< Only loopback allows false. etcd uses TLS either way.

  std::vector<CoordinatorRef> coordinators;
  std::vector<store::NodeRef> storage;  ///< Besides the coordinators.
  std::optional<CoordinatorRef> voter;  ///< See extra_voter.h.
  bool no_voter = false;                ///< On a coordinator: the operator has declined one, so `health` asks for none.
  /// On a voter that was added later: its etcd's certificate, and the `widened` authority that allows it.
  std::filesystem::path voter_certificate, voter_authority;
  std::shared_ptr<const Descriptor> etcd_authority;  ///< Set by `with_voter`, to take the place of `tls.ca`.
  SiteStoreConfig site_store;
  WorkersConfig workers;
  ApiConfig api;
  Settings settings;
  std::filesystem::path s3;  ///< On a coordinator: the account for users' buckets. See `s3::read_account`.
  /// Kept apart from `data`, and written once the machine has some. It tells a lost disk from a first start.
  std::filesystem::path started_note;
  bool is_temporary = false;  ///< `data` is deleted when it stops. No file says so.

  /// The copy of this configuration that the running processes read.
  std::filesystem::path running_file() const { return data / "running.toml"; }

  /// Null on a machine that isn't one.
  const CoordinatorRef* own_coordinator() const;
  /// The coordinator or extra voter that this machine is, or null.
  const CoordinatorRef* own_voter() const;
  std::vector<CoordinatorRef> voters() const;
  bool keeps_data() const { return own_voter() || own_storage_node(); }
  std::optional<store::NodeRef> own_storage_node() const;
  std::vector<store::NodeRef> storage_nodes() const;

  /// What to bind in order to be reached at `address`: itself if it is numeric, and otherwise every interface.
  net::Address listen_address(const net::Address& address) const;
  net::Address api_listen_address() const;
  /// All coordinators, separated by commas, as clients name them.
  std::string url() const;

  /// Null if there is none. `cluster` gives the cluster's id.
  std::shared_ptr<store::Site> open_site(std::function<std::string()> cluster) const;

  net::Credentials member_credentials() const;
  state::EtcdOptions etcd_options(const std::vector<CoordinatorRef>& members) const;
};

bool is_numeric_host(const std::string& host);

/// Throws `invalid` unless the text is safe as a file's name and in etcd's flags.
void check_name(const std::string& name, std::string_view owner = "machine");

/// Throws `invalid`, naming the cause.
void validate(const Config& config);

}  // namespace loomsplit::launch
