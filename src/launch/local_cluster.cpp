#include "launch/local_cluster.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <grp.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <random>
#include <regex>

#include "launch/certificates.h"
#include "launch/config_file.h"
#include "launch/host.h"
#include "launch/machine.h"
#include "net/http_client.h"
#include "store/client.h"
#include "store/digest.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kReadyTimeout = 100s;
constexpr char kLoopback[] = "127.0.0.1";
constexpr char kRecord[] = "cluster.toml";
constexpr char kTemporaryPrefix[] = "loomsplit-temporary-";

fs::path default_directory() {
  const char* const state = std::getenv("XDG_STATE_HOME");
  if (state && *state) return fs::path(state) / "loomsplit";
  const char* const home = std::getenv("HOME");
  require(home && *home, "HOME isn't set, so give --dir or --temporary");
  return fs::path(home) / ".local" / "state" / "loomsplit";
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::error_code unreadable;
    for (const fs::path& other : fs::directory_iterator(fs::temp_directory_path(), unreadable))
      remove_if_abandoned(other);
    std::string pattern = fs::temp_directory_path() / fmt::format("{}XXXXXX", kTemporaryPrefix);
    if (!mkdtemp(pattern.data())) fail_on_file("create", pattern);
    path_ = pattern;
  }

  ~TemporaryDirectory() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  const fs::path& path() const { return path_; }

 private:
  /// A cluster that was killed couldn't tidy up. Its owner makes "logs" only once it holds the lock.
  static void remove_if_abandoned(const fs::path& folder) {
    struct stat status {};
    if (!folder.filename().string().starts_with(kTemporaryPrefix) || lstat(folder.c_str(), &status) != 0) return;
    if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid()) return;
    try {
      if (!fs::exists(folder / "logs")) return;
      const Descriptor lock = lock_directory(folder);
      fs::remove_all(folder);
    } catch (const std::exception&) {
      // It is in use, or somebody else is removing it.
    }
  }

  fs::path path_;
};

/// Many systems give each user a group of their own, and let it write to every new folder.
bool is_own_group(gid_t id) {
  const passwd* user = getpwuid(geteuid());
  const group* found = getgrgid(id);
  return user && found && user->pw_gid == id && std::string_view(found->gr_name) == user->pw_name && !*found->gr_mem;
}

/// They could put folders and secrets of their own in place of the cluster's. The supervisor closes an empty one.
void check_others_cannot_write(const fs::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0 || (status.st_uid == geteuid() && fs::is_empty(directory))) return;
  const auto refuse_if = [&](bool may_write, const char* who) {
    require(!may_write, "{} may write to {}: give --dir a folder of your own", who, directory.string());
  };
  refuse_if((status.st_mode & S_IWOTH) != 0, "every user");
  refuse_if(status.st_uid != geteuid(), "another user, its owner,");
  refuse_if((status.st_mode & S_IWGRP) != 0 && !is_own_group(status.st_gid), "other users of its group");
}

/// The folder may hold other things, but none under a name that a new cluster would write to.
void check_names_are_free(const fs::path& directory) {
  if (fs::exists(directory / kRecord)) return;
  const auto check = [](const fs::path& folder, const char* names) {
    std::error_code missing;
    for (const fs::path& path : fs::directory_iterator(folder, missing)) {
      require(!std::regex_match(path.filename().string(), std::regex(names)) || fs::is_empty(path),
              "{} is in the way of a new cluster's files: give --dir another folder", path.string());
    }
  };
  check(directory, R"(workers|coordinator-\d)");
  check(directory / "logs", R"((supervisor|(etcd|store|coordinator|worker)-\d+)\.log(\.1)?)");
}

/// etcd's members remember each other's addresses, so those must be free again at every start. Each cluster of several
/// therefore has loopback addresses of its own.
std::vector<CoordinatorRef> new_coordinators(uint32_t count) {
  std::random_device random;
  const std::string network = fmt::format("127.{}.{}", 1 + random() % 254, random() % 256);
  std::vector<CoordinatorRef> coordinators;
  for (uint32_t i = 0; i < count; ++i) {
    const std::string host = count == 1 ? kLoopback : fmt::format("{}.{}", network, i + 1);
    coordinators.push_back({fmt::format("coordinator-{}", i), host, {.etcd_peers = 0}});
  }
  return coordinators;
}

PortReservation reserve_api_port(std::optional<uint16_t> first, size_t index) {
  const size_t port = first == 0 ? 0 : first.value_or(Ports{}.api) + index;
  require(port <= UINT16_MAX, "the coordinators' ports don't fit from {} on", first.value_or(0));
  const net::Address address{kLoopback, static_cast<uint16_t>(port)};
  if (first) return PortReservation(address);
  try {
    return PortReservation(address, /*patience=*/100ms);
  } catch (const Error&) {
    return PortReservation({kLoopback, 0});
  }
}

/// Chooses the addresses, and records those that must last.
Config lay_out(const LocalOptions& options, const fs::path& directory, std::vector<PortReservation>& ports) {
  const fs::path record = directory / kRecord;
  const bool exists = fs::exists(record);
  // A further voter on the same machine would go back with the others.
  Config config{.encrypt = false, .no_voter = true, .workers = options.workers, .settings = options.settings};
  config.coordinators = exists ? read_config(record).coordinators : new_coordinators(options.coordinators.value_or(1));
  const size_t count = config.coordinators.size();
  require(options.coordinators.value_or(count) == count, "{} holds a cluster of {} coordinators, and that can't change",
          directory.string(), count);
  for (size_t i = 0; i < count; ++i) {
    CoordinatorRef& coordinator = config.coordinators[i];
    if (count == 1) coordinator.ports.etcd_peers = 0;
    const uint16_t recorded = coordinator.ports.etcd_peers;
    if (recorded != 0) ports.emplace_back(coordinator.at(&Ports::etcd_peers));
    // The API's port must differ from the others, but it is on another address, so the system doesn't see to that.
    do {
      coordinator.ports.api = ports.emplace_back(reserve_api_port(options.port, i)).port();
    } while (coordinator.ports.api == recorded && options.port.value_or(0) == 0);
    for (const auto& [name, port] : kPorts) {
      if (port == &Ports::api || (port == &Ports::etcd_peers && recorded != 0)) continue;
      do {
        coordinator.ports.*port = ports.emplace_back(net::Address{coordinator.host, 0}).port();
      } while (coordinator.ports.*port == coordinator.ports.api);
    }
  }
  config.settings.try_emplace("expected_workers", *options.workers.count);
  config.workers.address = config.api.listen = kLoopback;
  config.workers.first_port = 0;
  validate(config);
  if (!exists) write_config(record, config);
  return config;
}

/// The secrets are new at each start: nothing stored depends on them, and only these processes need them.
net::Credentials start_all(Supervisor& supervisor, Config config, const fs::path& directory) {
  const CertifiedKey authority = make_authority(config.coordinators);
  config.data = directory / "workers";
  config.secret = config.data / "secret";
  create_directories_durably(config.data, 0700);
  write_file_durably(config.secret, absl::BytesToHexString(net::random_bytes(32)), 0600);
  for (size_t i = 0; i < config.coordinators.size(); ++i) {
    Config machine = config;
    machine.name = config.coordinators[i].name;
    machine.data = directory / machine.name;
    machine.tls = {machine.data / config.tls.ca, machine.data / config.tls.certificate, machine.data / config.tls.key};
    machine.workers.count = 0;
    create_directories_durably(machine.data, 0700);
    write_tls_files(machine.tls, authority, issue(authority, machine.name, config.coordinators[i].host));
    start_machine(supervisor, machine, fmt::format("-{}", i), ShutdownOrder::coordinators_first);
  }
  config.name = "local";
  config.s3.clear();
  start_machine(supervisor, config, "", ShutdownOrder::coordinators_first);
  return config.member_credentials();
}

/// What keeps a coordinator from being ready, or nothing.
std::string obstacle(net::HttpClient& api, store::Client& store, uint32_t workers) {
  try {
    const net::HttpReply reply = api.call({.target = "/v1/health", .timeout = 500ms});
    const nlohmann::json health = nlohmann::json::parse(reply.body);
    // A full store must start, or nobody could delete from it.
    if (reply.status != 200 && health.at("error").at("kind") != "refused") return reply.body;
    store.missing(std::array{store::chunk_of("")});  // It throws unless a majority of the nodes answer.
    const size_t joined = health.at("workers");
    return joined >= workers ? "" : fmt::format("only {} of {} workers have joined", joined, workers);
  } catch (const Error& error) {
    return error.what();
  }
}

/// Returns false if it is told to stop first.
bool wait_until_ready(Supervisor& supervisor, const std::vector<net::Url>& urls, store::Client& store,
                      uint32_t workers) {
  const Instant deadline = Clock::now() + kReadyTimeout;
  Instant next_word = Clock::now() + 10s;
  for (const net::Url& url : urls) {
    net::HttpClient api({.address = url.address});
    for (std::string cause; !(cause = obstacle(api, store, workers)).empty();) {
      if (!supervisor.tend()) return false;
      supervisor.check_health();
      if (Clock::now() > deadline) fail(ErrorKind::unavailable, "the cluster didn't become ready: {}", cause);
      if (Clock::now() < next_word) continue;
      spdlog::warn("waiting: {}", cause);
      next_word = Clock::now() + 30s;
    }
  }
  return true;
}

}  // namespace

void run_local_cluster(const LocalOptions& options, const OnReady& on_ready) {
  std::optional<TemporaryDirectory> temporary;
  fs::path directory = options.temporary ? temporary.emplace().path() : options.directory;
  directory = fs::weakly_canonical(fs::absolute(directory.empty() ? default_directory() : directory));

  check_others_cannot_write(directory);
  check_names_are_free(directory);
  Supervisor supervisor(directory);
  if (options.until_input_closes) supervisor.stop_when_input_closes();
  std::vector<PortReservation> ports;
  Config config = lay_out(options, directory, ports);
  config.is_temporary = options.temporary;
  if (!options.s3.empty()) config.s3 = fs::absolute(options.s3);
  store::Client store(config.storage_nodes(), start_all(supervisor, config, directory), {.timeout = 500ms});

  std::vector<net::Url> urls;
  for (const CoordinatorRef& each : config.coordinators) urls.push_back({.address = {kLoopback, each.ports.api}});
  if (!wait_until_ready(supervisor, urls, store, *options.workers.count)) return;
  on_ready(absl::StrJoin(urls, ",", [](std::string* out, const net::Url& url) { *out += net::to_string(url); }),
           directory);
  while (supervisor.tend()) {
  }
}

}  // namespace loomsplit::launch
