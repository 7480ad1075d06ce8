#include "launch/roles.h"

#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include "api/server.h"
#include "base/float_environment.h"
#include "base/process.h"
#include "base/sleep.h"
#include "base/system.h"
#include "coordinator/compiler/workshop.h"
#include "coordinator/coordinator.h"
#include "launch/config_file.h"
#include "launch/etcd_command.h"
#include "launch/host.h"
#include "launch/leaving.h"
#include "launch/log_sink.h"
#include "launch/quota_watch.h"
#include "launch/registrar.h"
#include "launch/start_note.h"
#include "launch/store_probe.h"
#include "launch/supervisor.h"
#include "launch/voter_watch.h"
#include "launch/witness.h"
#include "state/revision_floor.h"
#include "store/node.h"
#include "worker/process.h"

namespace loomsplit::launch {

constexpr Duration kLongestLinger = std::chrono::seconds(120);

namespace {

/// A few for each worker of the largest cluster. The table takes 8 bytes for each.
constexpr int kExpectedDescriptors = 4096;
/// By then a new storage node has been called by every coordinator that is there.
constexpr Duration kFoundWithin = std::chrono::milliseconds(1500);

sigset_t termination() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  return signals;
}

void wait_for_termination() {
  const sigset_t signals = termination();
  int received = 0;
  sigwait(&signals, &received);
}

/// After the signal, it stays while checkpoints that would be lost with it are stored.
void await_end(const std::function<bool()>& may_leave) {
  wait_for_termination();
  for (const Instant deadline = Clock::now() + kLongestLinger; !may_leave() && Clock::now() < deadline;) {
    kill(getppid(), kStillStopping);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

/// Each of the allocator's arenas keeps the most that it ever held, and by default there are 8 for each core.
void limit_arenas() {
  mallopt(M_ARENA_MAX, 4);
  mallopt(M_MMAP_THRESHOLD, 17 << 20);  // Only a request's body, of up to 16 MiB, is worth keeping for the next.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);  // Setting the one above would fix this at 128 KiB.
}

files::Notary notary_of(const Config& config) {
  if (config.s3.empty()) return {};
  std::vector<std::string> own;
  if (!config.site_store.s3.empty()) own.push_back(config.site_store.location);
  return files::Notary(s3::read_account(config.s3), own);
}

void run_store(const Config& config) {
  limit_arenas();
  const auto pause = [signals = termination()] {
    const timespec time{.tv_nsec = 200'000'000};
    return sigtimedwait(&signals, nullptr, &time) != SIGTERM;
  };
  if (!await_mounts_of_store(config, pause)) return;
  const store::NodeRef self = config.own_storage_node().value();
  // A local cluster lists its workers as another machine.
  const bool has_workers = config.workers.count > 0U || net::is_loopback(self.address);
  store::StoreNode node(
      {.address = config.listen_address(self.address),
       .directory = store_directory(config),
       .credentials = config.member_credentials(),
       .peers = config.storage_nodes(),
       .site = config.open_site([&] { return store::examine_disk(store_directory(config)).label.cluster; }),
       .needs_admission = true,
       .accept_file = store_accept_file(config),
       .large_chunks = has_workers ? Caching::use : Caching::bypass,
       .answer_others = std::bind_front(&files::Notary::answer, notary_of(config))});
  // Of a coordinator's ports, only its store's is open to all.
  const auto is_deserted = desertion_check(config, &Ports::store);
  const bool leaves_at_once = config.own_coordinator() && (config.coordinators.size() == 1 || config.is_temporary);
  await_end([&, found_by = Clock::now() + kFoundWithin] {
    // A coordinator bids its own store farewell if it has done the waiting for both.
    if (leaves_at_once || (config.own_coordinator() && (node.has_heard_of_a_stop() || is_deserted()))) return true;
    // One that has crashed refuses connections too, until it is restarted.
    const size_t coordinators = config.coordinators.size();
    const bool has_heard = 2 * node.farewells() >= coordinators && (coordinators > 1 || !node.was_used_again());
    return (node.may_leave(protocol::kLeaversPatience) && Clock::now() >= found_by) || (has_heard && is_deserted());
  });
}

api::ServerOptions api_options(const Config& config) {
  api::ServerOptions options{.listen = config.api_listen_address(), .admin_token_hash = config.api.admin_token_hash};
  if (options.admin_token_hash.empty()) return options;
  const bool own = !config.api.certificate.empty();
  options.certificate = own ? config.api.certificate : config.tls.certificate;
  options.private_key = own ? config.api.key : config.tls.key;
  return options;
}

/// A new process spends a fifth of a compile on page faults, unless its heap grows in huge pages and stays.
void tune_compilers_allocator() {
  setenv("GLIBC_TUNABLES",
         "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x800000:glibc.malloc.mmap_threshold=0x2000000:"
         "glibc.malloc.trim_threshold=0x8000000",
         /*replace=*/0);
}

/// Returns whether the scheduler's leave was sought, as that of another build's can't be.
bool coordinate(const Config& config, bool is_local) {
  limit_arenas();
  tune_compilers_allocator();
  const CoordinatorRef* self = config.own_coordinator();
  require(self != nullptr, "{} is not a coordinator", config.name);
  WitnessAsker witness(config);
  state::EtcdOptions etcd = config.etcd_options(config.voters());
  etcd.first_is_own = true;
  std::optional<VoterWatch> voter_watch;
  if (config.coordinators.size() > 1 && !config.voter) {
    voter_watch.emplace(config, witness);
    etcd.added_member = [&] { return voter_watch->client(); };
  }
  api::ServerOptions api = api_options(config);
  if (config.coordinators.size() > 1) {
    api.check_may_change = [&] { witness.check_may_change(); };
    api.check_admin_token = [&] { witness.check_admin_token(); };
  } else {
    etcd.floor = std::make_shared<state::RevisionFloor>(
        revision_file(config), state::RevisionFloor::Copy{revision_note(config), disk_of(config)});
  }
  const auto ask_witness = [&] {
    if (!etcd.floor) return witness.ask();
    coordinator::CoordinatorsHealth health;
    if (const std::optional<std::string> loss = etcd.floor->loss()) health.troubles.push_back(*loss);
    return health;
  };
  Registrar registrar(config, etcd, ask_witness);
  // They may know that this disk has been rolled back.
  if (etcd.floor && !config.storage.empty()) registrar.await_first_checks();
  const files::Notary notary = notary_of(config);
  const auto coordinators_health = [&] {
    coordinator::CoordinatorsHealth health = ask_witness();
    registrar.report(health);
    if (const std::optional<std::string> lack = notary.lacking_setting())
      health.troubles.push_back(fmt::format("coordinator {}: {}", config.name, *lack));
    return health;
  };
  coordinator::Policy policy = make_policy(config.settings);
  policy.leavers_await_fresh_checkpoints = !is_local;
  coordinator::Coordinator coordinator(
      {.name = self->name,
       .credentials = config.member_credentials(),
       .listen = config.listen_address(self->at(&Ports::workers)),
       .peer_listen = config.listen_address(self->at(&Ports::coordinators)),
       .advertised_host = self->host,
       .etcd = etcd,
       .storage_nodes = config.storage_nodes(),
       .policy = policy,
       .coordinators_health = coordinators_health,
       .check_store = [&](size_t node) { registrar.check(node); },
       .has_site = !config.site_store.location.empty(),
       .site = [&] { return registrar.site(); },
       .sealing = [&] { return registrar.sealing(); },
       .compiler = {"/proc/self/exe", {program_invocation_name, kRoleCommand, "compiler"}},
       .black_box = Descriptor(STDIN_FILENO),
       .notary = notary});
  const api::Server server(api, coordinator);
  std::optional<QuotaWatch> quota_watch;  // One of several members has its keeper's.
  if (config.coordinators.size() == 1) quota_watch.emplace(config, QuotaWatch::Member::alone, rest_after({}));
  // An etcd that has served is restarted for as long as its machine's supervisor is there, which has the keeper's port.
  const auto is_deserted = [&, lacks_etcd = desertion_check(config, &Ports::etcd),
                            lacks_machines = desertion_check(config, &Ports::keeper)](bool has_had_scheduler) {
    return has_had_scheduler ? config.coordinators.size() > 1 && lacks_machines() : lacks_etcd();
  };
  await_end([&] { return config.is_temporary || coordinator.may_leave(is_deserted); });
  return !coordinator.follows_another_build();
}

/// The farewell comes after its last write.
void run_coordinator(const Config& config, bool is_local) {
  if (coordinate(config, is_local)) bid_stores_farewell(config);
}

std::string worker_host(const Config& config) {
  if (!config.workers.address.empty()) return config.workers.address;
  for (size_t i = 0;; ++i) {
    try {
      // Its own machine's name may lead to loopback, which is of no use to peers.
      const CoordinatorRef& coordinator = config.coordinators[i];
      const net::Address address = coordinator.at(&Ports::workers);
      const std::string host = address_towards(address);
      require(!net::is_loopback({host}) || net::is_loopback(address),
              "{} leads to loopback here; set `address` under [workers]", address.host);
      return host;
    } catch (const Error&) {
      if (i + 1 == config.coordinators.size()) throw;
    }
  }
}

void run_worker(const Config& config, uint32_t index, uint64_t supervisor, bool is_local) {
  const WorkersConfig& workers = config.workers;
  const auto port = static_cast<uint16_t>(workers.first_port == 0 ? 0 : workers.first_port + index);
  worker::Options options{.id = fmt::format("{}/{}", config.name, index),
                          .machine = config.name,
                          .rack = config.rack,
                          .supervisor = supervisor,
                          .credentials = config.member_credentials(),
                          .storage_nodes = config.storage_nodes(),
                          .listen = {worker_host(config), port},
                          .memory_bytes = workers.memory_bytes,
                          .shared_memory = workers.shared_memory,
                          .index = index,
                          .count = workers.count.value(),
                          .scoreboard = Descriptor(STDIN_FILENO),
                          .shared_chunks = Descriptor(workers.count > 1U ? kExtraDescriptor : -1),
                          .is_deserted = desertion_check(config, &Ports::workers)};
  // It hears only that some coordinator has stopped in order. Others that refuse it may have crashed, and come back.
  if (config.coordinators.size() > 1 && !is_local) options.is_deserted = [] { return false; };
  options.files.own = {config.data, config.secret, config.tls.key, config.api.key, config.s3, config.site_store.s3};
  std::vector<net::Address> notaries;
  for (const CoordinatorRef& each : config.coordinators) {
    options.coordinators.push_back(each.at(&Ports::workers));
    notaries.push_back(each.at(&Ports::store));
  }
  options.files.s3 = files::signing_at(notaries, options.credentials);
  // A temporary cluster's coordinators announce no stop, since its data ends with it.
  const auto is_deserted = desertion_check(config, &Ports::workers);
  worker::run(options, [&](const std::function<bool()>& may_leave) {
    await_end([&] { return may_leave() || (config.is_temporary && is_deserted()); });
  });
}

}  // namespace

void run_role(const RoleArguments& arguments) {
  const auto& [role, config_file, index, started_note, supervisor, is_temporary, is_local] = arguments;
  const sigset_t signals = termination();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const StandardFloatEnvironment environment;
  reserve_descriptors(kExpectedDescriptors);
  prctl(PR_SET_NAME, "loomsplit");  // It was started as /proc/self/exe.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", never_hanging(std::make_shared<spdlog::sinks::stderr_sink_mt>())));
  if (role == "compiler") return coordinator::compiler::serve(STDIN_FILENO);
  Config config = read_config(config_file);
  config.started_note = started_note;
  config.is_temporary = is_temporary;
  if (role == "coordinator") return run_coordinator(config, is_local);
  if (role == "store") return run_store(config);
  require(role == "worker", "there is no process called {}", role);
  run_worker(config, index, supervisor, is_local);
}

}  // namespace loomsplit::launch
