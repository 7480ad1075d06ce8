#include "launch/machine.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/parallel.h"
#include "base/system.h"
#include "coordinator/service/black_box.h"
#include "cores/scoreboard.h"
#include "launch/config_file.h"
#include "launch/etcd_upgrade.h"
#include "launch/host.h"
#include "launch/kept_data.h"
#include "launch/leaving.h"
#include "launch/name_watch.h"
#include "launch/roles.h"
#include "launch/start_note.h"
#include "launch/store_probe.h"
#include "s3/account.h"
#include "state/revision_floor.h"
#include "store/site/site.h"
#include "worker/machine_link.h"
#include "worker/shared_chunks.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// The rest is for the workers' own code and buffers, the page cache and the machine's other processes.
constexpr double kWorkersShareOfMemory = 0.75;
constexpr Duration kStartingTime = 10s;

enum StopOrder { first, second, storage, agreement };

Config with_defaults_filled_in(Config config) {
  WorkersConfig& workers = config.workers;
  if (!workers.count) workers.count = processor_count();
  if (workers.memory_bytes == 0 && *workers.count > 0) {
    workers.memory_bytes = static_cast<uint64_t>(kWorkersShareOfMemory * memory_limit() / *workers.count);
  }
  validate(config);
  return config;
}

/// Finds a port that is taken, or a wrong machine, before anything starts.
std::vector<PortReservation> reserve_ports(const Config& config) {
  std::vector<PortReservation> ports;
  if (const CoordinatorRef* self = config.own_coordinator()) {
    for (const auto& [name, port] : kPorts) {
      ports.emplace_back(port == &Ports::api ? config.api_listen_address() : config.listen_address(self->at(port)));
    }
    return ports;
  }
  if (const auto node = config.own_storage_node()) ports.emplace_back(config.listen_address(node->address));
  if (const CoordinatorRef* self = config.own_voter()) {
    for (const auto port : kVotersPorts) ports.emplace_back(config.listen_address(self->at(port)));
  }
  return ports;
}

/// Returns false if it is told to stop first.
bool wait_for_empty_store(Supervisor& supervisor, const Config& config) {
  for (Instant next_word = Clock::now() + 3s; supervisor.tend(); supervisor.check_health()) {
    try {
      require_empty_store(config);
      return true;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::unavailable) throw;
      if (Clock::now() < next_word) continue;
      spdlog::warn("{}: waiting: {}", config.name, error.what());
      next_word = Clock::now() + 1min;
    }
  }
  return false;
}

/// A machine that has served goes on without it, since data may be in the folder. `health` then asks for it.
void require_word_on_workers_at_first_start(const Config& config) {
  if (!config.keeps_data() || fs::exists(config.started_note) || has_log(config) || has_store(config)) return;
  const std::shared_ptr<store::Site> site = config.open_site({});
  require(!site || !site->lacks_word_on_workers(), "{}", store::kAskAboutWorkers);
}

/// For a lone coordinator. Returns false if it is told to stop first.
bool prepare_first_start(Supervisor& supervisor, const Config& config) {
  // A first start that was cut short can leave a log that names no member.
  const bool never_answered = state::RevisionFloor::is_untouched(revision_file(config));
  if (has_log(config) && !never_answered) return true;
  require(never_answered || !fs::exists(config.started_note), "{}: {}", config.data.string(), kAllDataIsGone);
  if (!wait_for_empty_store(supervisor, config)) return false;
  set_aside_replaced(config);
  state::RevisionFloor::create(revision_file(config), revision_note(config));
  return true;
}

/// Returns false if it is told to stop first.
bool start_etcd(Supervisor& supervisor, const Config& config, const std::string& name) {
  require_first_start_can_be_noted(config);
  discard_unfinished_recovery(config);
  const EtcdProgram etcd = admit_etcd(config);
  const Command alone = etcd_command(etcd, config, {.members = config.coordinators}, supervisor.add_log(name));
  if (config.coordinators.size() > 1) {
    supervisor.adopt(std::make_unique<EtcdKeeper>(etcd, config, alone.log));
    return true;
  }
  if (!prepare_first_start(supervisor, config)) return false;
  const auto before_restart = [etcd, config] {
    check_not_replaced(etcd);
    require(has_log(config) || state::RevisionFloor::is_untouched(revision_file(config)),
            "has lost its data in {}. Is the disk mounted?", config.data.string());
    rewrite_log(etcd_log_folder(config));
  };
  rewrite_log(etcd_log_folder(config));
  supervisor.start({name, alone, agreement, before_restart});
  return true;
}

/// A disk that drops out leaves a mount point, which a new process would take for a new disk.
Service store_service(const Config& config, Service service) {
  const auto has_had_a_store = std::make_shared<bool>(has_store(config));
  service.meanwhile = [=] { *has_had_a_store = *has_had_a_store || has_store(config); };
  service.before_restart = [=, next = service.before_restart] {
    require(!*has_had_a_store || has_store(config) || fs::exists(store_accept_file(config)),
            "has lost its data in {}. Is the disk mounted? If it is meant to be empty, restart this machine",
            store_directory(config).string());
    next();
  };
  return service;
}

/// Saves what the children read, so that an edit to the original takes effect for all of them or none.
/// The result writes it again if it is damaged.
std::function<void()> freeze(const Config& config) {
  if (!config.s3.empty()) s3::read_account(config.s3);  // Or they would fail for ever.
  const fs::path file = config.running_file();
  create_directories_durably(config.data, 0700);
  // A full disk mustn't stop a start that changes nothing.
  const auto mend = [file, text = config_text(config)] {
    if (!fs::exists(file) || read_file(file) != text) write_file_durably(file, text, 0600);
  };
  mend();
  return mend;
}

/// Two worker machines of one name may share a folder. The second waits at the scheduler, so it needs a place for its
/// logs.
std::unique_ptr<Supervisor> supervise(Config& config) {
  for (;; config.data /= "namesake") {
    try {
      return std::make_unique<Supervisor>(config.data);
    } catch (const FileError&) {
      throw;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::refused || config.keeps_data()) throw;
      fmt::print(stderr, "{}, so this machine waits for the other of its name to go\n", error.what());
    }
  }
}

/// Returns false if it is told to stop first.
bool await_own_name(Supervisor& supervisor, const Config& config, const NameWatch& name) {
  for (bool said = false; name.bearer() != NameWatch::Bearer::this_machine;) {
    if (!std::exchange(said, true)) {
      spdlog::error("{}: waiting: this name leads to another machine, or to none", config.name);
    }
    if (!supervisor.tend()) return false;
  }
  return true;
}

}  // namespace

void start_machine(Supervisor& supervisor, Config config, const std::string& suffix, ShutdownOrder leaving) {
  config = with_defaults_filled_in(std::move(config));
  const net::Credentials credentials = config.member_credentials();
  require(credentials.may_go_by(config.name) || *config.workers.count == 0,
          "this folder is the machine {}'s, and can't serve as {}: see `loomsplit add-machine --help`",
          credentials.own_name(), config.name);
  if (config.own_storage_node()) config.open_site({});  // Its file of keys may be wrong.
  const std::function<void()> mend_file = freeze(config);
  const auto scoreboard = std::make_shared<const Descriptor>(cores::Scoreboard::make_memory());
  const auto black_box = std::make_shared<const Descriptor>(coordinator::BlackBox::make_memory());
  const auto shared_chunks = std::make_shared<const Descriptor>(worker::SharedChunks::make_memory());
  std::random_device random;
  const uint64_t id = std::uniform_int_distribution<uint64_t>(1)(random);
  const auto service = [&](const std::string& role, const std::string& name, StopOrder order, uint32_t index = 0) {
    // Through /proc, a restarted child is the same version as its siblings, even if the file has been replaced.
    Command command{"/proc/self/exe",
                    {program_invocation_name, kRoleCommand, role, config.running_file(), std::to_string(index)},
                    supervisor.add_log(name),
                    true,
                    role == "coordinator" ? black_box : scoreboard,
                    role == "worker" ? shared_chunks : nullptr};
    if (role != "worker" && !config.started_note.empty()) command.arguments.push_back(config.started_note);
    if (role == "worker") command.arguments.push_back(fmt::format("--supervisor={}", id));
    if (config.is_temporary) command.arguments.emplace_back("--temporary");
    if (leaving != ShutdownOrder::workers_first) command.arguments.emplace_back("--local");
    return Service{name, command, order, mend_file};
  };
  const bool workers_first = leaving == ShutdownOrder::workers_first;
  if (config.own_storage_node()) supervisor.start(store_service(config, service("store", "store" + suffix, storage)));
  if (config.own_voter() && !start_etcd(supervisor, config, "etcd" + suffix)) return;
  if (config.own_coordinator()) {
    Service coordinating = service("coordinator", "coordinator" + suffix, workers_first ? second : first);
    coordinating.on_killed = [box = std::make_shared<coordinator::BlackBox>(*black_box)] { box->note_killed(); };
    supervisor.start(std::move(coordinating));
  } else if (config.own_voter()) {
    supervisor.hold_keepers_until(voters_leave_check(config));
  }
  if (*config.workers.count == 0) return;
  std::vector<net::Address> coordinators;
  for (const CoordinatorRef& each : config.coordinators) coordinators.push_back(each.at(&Ports::workers));
  const auto link = std::make_shared<worker::MachineLink>(config.name, coordinators, credentials);
  link->listen(id);
  for (uint32_t index = 0; index < *config.workers.count; ++index) {
    Service working = service("worker", fmt::format("worker-{}", index), workers_first ? first : second, index);
    working.has_head_start = !workers_first && !config.is_temporary;  // For its runs to take fresh checkpoints.
    working.needs = link;
    supervisor.start(std::move(working));
  }
}

void run_node(Config config) {
  await_mounts_of_machine(config);
  require_word_on_workers_at_first_start(config);
  const std::unique_ptr<Supervisor> owned = supervise(config);
  Supervisor& supervisor = *owned;
  const std::vector<PortReservation> ports = reserve_ports(config);
  std::optional<NameWatch> name;
  if (config.own_voter() && !await_own_name(supervisor, config, name.emplace(config))) return;
  if (config.coordinators.size() > 1) name.reset();  // Its keeper asks the others.
  start_machine(supervisor, config, "", ShutdownOrder::workers_first);
  spdlog::info("{} has started; its logs are in {}", config.name, supervisor.logs().string());
  bool noted = !config.keeps_data();
  // Later on, a process that keeps dying is no reason to take the others down.
  for (const Instant started = Clock::now(); supervisor.tend();) {
    if (name && name->bearer() == NameWatch::Bearer::another) {
      fail(ErrorKind::refused, "{} has been replaced: its name now leads to another machine", config.name);
    }
    noted = noted || note_start(config);
    if (Clock::now() - started < kStartingTime) supervisor.check_health();
  }
}

}  // namespace loomsplit::launch
