#include "launch/recovery.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "api/users.h"
#include "coordinator/service/record_table.h"
#include "coordinator/service/recovery_grace.h"
#include "launch/certificates.h"
#include "launch/etcd_keeper.h"
#include "launch/etcd_upgrade.h"
#include "launch/extra_voter.h"
#include "launch/host.h"
#include "launch/kept_data.h"
#include "launch/registrar.h"
#include "state/revision_floor.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr char kLoopback[] = "127.0.0.1";
constexpr Duration kPatience = 5min;

void check_owner(const fs::path& data) {
  struct stat status {};
  if (stat(data.c_str(), &status) != 0) fail_on_file("examine", data);
  require(status.st_uid == geteuid(), "{} belongs to the user {}: run this as that user, who must read what it writes",
          data.string(), status.st_uid);
}

/// The same data under other ports and another authority, so that no machine that still runs can hear or reach it.
Config in_isolation(Config config, const fs::path& folder, const Ports& ports) {
  config.listen.clear();
  config.voter.reset();
  config.coordinators = {{config.name, kLoopback, ports}};
  config.tls = {folder / "ca.pem", folder / "certificate.pem", folder / "key.pem"};
  const CertifiedKey authority = make_authority(config.coordinators);
  create_directories_durably(folder, 0700);
  write_tls_files(config.tls, authority, issue(authority, config.name, kLoopback));
  return config;
}

/// etcd ignores new entries until its log is as long as its database remembers. So if it answers but takes no write, it
/// is started again with a longer log.
void start_until_it_commits(std::optional<Process>& etcd, const Command& command, const Config& config) {
  constexpr uint64_t kBlankEntries = 10'000;
  const Instant deadline = Clock::now() + kPatience;
  rewrite_log(etcd_log_folder(config));
  commit_every_entry(etcd_log_folder(config));
  etcd.emplace(command);
  for (bool answered = false; !commits(config, config.coordinators); answered = answers(config)) {
    if (const std::optional<Exit>& exit = etcd->exit()) {
      fail(ErrorKind::invalid, "etcd can't use {}. It {}", etcd_data(config).string(), exit->description);
    }
    if (Clock::now() > deadline) fail(ErrorKind::unavailable, "etcd didn't start on {}", etcd_data(config).string());
    if (!answered) continue;
    etcd.reset();
    commit_every_entry(etcd_log_folder(config), kBlankEntries);
    etcd.emplace(command);
  }
}

/// Reads every record, as a scheduler will.
Recovery read_records(const Config& config, bool drop_damaged, const std::stop_token& stop) {
  state::Etcd etcd(config.etcd_options(config.coordinators));
  Recovery found;
  const std::vector<Bytes> damaged = etcd.damaged_keys();
  std::ranges::transform(damaged, std::back_inserter(found.dropped),
                         [](const Bytes& key) { return absl::CEscape(key); });
  require(drop_damaged || damaged.empty(),
          "{} records are damaged: {:.1000}. Use another disk or a backup, or give them up with --drop-damaged",
          damaged.size(), absl::StrJoin(found.dropped, ", "));
  for (const Bytes& key : damaged) etcd.commit({.then = {state::TransactionOp::erase(key)}});
  found.suspended_users = api::suspend_tokens(etcd);
  coordinator::RecordTable table(etcd, /*fence=*/{}, stop);
  found.runs = table.open().runs.size();
  return found;
}

/// Stops `work` if etcd ends or takes too long, since the scheduler's table would try for ever.
Recovery while_it_runs(Process& etcd, const std::function<Recovery(const std::stop_token&)>& work) {
  std::stop_source stop;
  auto result = std::async(std::launch::async, work, stop.get_token());
  while (result.wait_for(20ms) != std::future_status::ready) {
    if (!etcd.exit() && etcd.age() < kPatience) continue;
    stop.request_stop();
    fail(ErrorKind::unavailable, "etcd {}", etcd.exit() ? etcd.exit()->description : "didn't answer in time");
  }
  return result.get();
}

/// Throws if the data is unusable.
Recovery prepare_data(const EtcdProgram& program, const Config& config, bool drop_damaged) {
  const fs::path scratch = config.data / "etcd" / "recovery";
  const PortReservation clients({kLoopback, 0}), peers({kLoopback, 0});
  const Config alone = in_isolation(config, scratch, {.etcd = clients.port(), .etcd_peers = peers.port()});
  Command command = etcd_command(program, alone, {.members = alone.coordinators}, scratch / "etcd.log");
  command.arguments.push_back("--force-new-cluster");
  std::optional<Process> etcd;
  start_until_it_commits(etcd, command, alone);
  const Recovery found = while_it_runs(*etcd, std::bind_front(read_records, alone, drop_damaged));
  state::Etcd records(alone.etcd_options(alone.coordinators));
  if (config.coordinators.size() > 1) forbid_collection(config, records);
  coordinator::RecoveryGrace(records).begin();
  open_roster_after_recovery(config, records);
  fs::remove_all(scratch);
  return found;
}

}  // namespace

Descriptor lock_stopped_coordinator(const Config& config) {
  require(config.own_voter() != nullptr, "{} is not a coordinator or voter", config.name);
  require(has_log(config), "{} holds no etcd data", config.data.string());
  check_owner(etcd_data(config));
  umask(0077);
  return lock_directory(config.data);
}

Recovery recover(const Config& config, bool drop_damaged) {
  const Descriptor lock = lock_stopped_coordinator(config);
  const EtcdProgram program = admit_etcd(config);
  if (config.coordinators.size() == 1) {
    const fs::path note = revision_note(config);
    require(note.empty() || access(note.parent_path().c_str(), W_OK) == 0,
            "{} can't be written, so a disk from before this recovery would pass for current. Make its folder writable",
            note.string());
    const Recovery found = prepare_data(program, config, drop_damaged);
    state::RevisionFloor::recover(revision_file(config), note);
    return found;
  }

  // Data that has dropped its fellow members must never resume among them. Nor may it outrank their disks before it
  // has proved usable.
  edit_member_state(config, [](MemberState& self) {
    self.old = true;
    self.recovering = false;
  });
  finish_going_back(config);
  const Recovery found = prepare_data(program, config, drop_damaged);
  const std::vector<MemberState> peers = ask_other_voters(config);
  edit_member_state(config, [&](MemberState& self) {
    self.history = recovered_from(self, peers, with_voter(config, self.extra_voter).voters().size());
    self.rival_marks.clear();
    self.recovering = true;
    self.seal = {};
    if (self.founders.empty()) self.founders[self.name] = self.disk;
  });
  return found;
}

}  // namespace loomsplit::launch
