#include "launch/recovery.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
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
constexpr char kMemberFolder[] = "member";  // All that etcd keeps.
constexpr Duration kPatience = 5min;

void check_owner(const fs::path& data) {
  struct stat status {};
  if (stat(data.c_str(), &status) != 0) fail_on_file("examine", data);
  require(status.st_uid == geteuid(), "{} belongs to the user {}: run this as that user, who must read what it writes",
          data.string(), status.st_uid);
}

/// A member in `folder`, under other ports and another authority, so that no machine that still runs can hear or reach
/// it.
Config in_isolation(Config config, const fs::path& folder, const Ports& ports) {
  config.data = folder;
  config.listen.clear();
  config.voter.reset();
  config.coordinators = {{config.name, kLoopback, ports}};
  config.tls = {folder / "ca.pem", folder / "certificate.pem", folder / "key.pem"};
  const CertifiedKey authority = make_authority(config.coordinators);
  create_directories_durably(folder, 0700);
  write_tls_files(config.tls, authority, issue(authority, config.name, kLoopback));
  return config;
}

/// Not the room that etcd has reserved for its log.
bool is_worth_copying(const fs::path& path) { return path.extension() != ".tmp"; }

/// Neither the library's copy nor etcd would name a full disk as the cause.
void require_room_to_copy(const fs::path& folder) {
  constexpr uint64_t kMiB = 1 << 20;
  uint64_t needed = 80 * kMiB;  // etcd reserves the next file of its log, and its database may grow.
  for (const auto& entry : fs::recursive_directory_iterator(folder, fs::directory_options::follow_directory_symlink)) {
    if (entry.is_regular_file() && is_worth_copying(entry.path())) needed += entry.file_size();
  }
  if (const uint64_t room = fs::space(folder).available; room < needed) {
    fail(ErrorKind::refused, "a recovery works on a copy of {}, which needs {} MiB, and that disk has {} MiB free",
         folder.string(), needed / kMiB + 1, room / kMiB);
  }
}

void copy_durably(const fs::path& from, const fs::path& to) {
  create_directories_durably(to, 0700);
  for (const fs::path& path : fs::directory_iterator(from)) {
    const fs::path copy = to / path.filename();
    if (fs::is_directory(path)) {
      copy_durably(path, copy);
    } else if (is_worth_copying(path)) {
      std::error_code error;
      fs::copy_file(path, copy, error);
      if (error) {
        fail(kind_of_file_error(error.value()), "a recovery works on a copy, and can't copy {}: {}", path.string(),
             error.message());
      }
      if (fsync(open_file(copy, O_RDONLY).get()) != 0) fail_on_file("sync", copy);
    }
  }
  sync_directory(to);
}

/// In one step, so that an interruption leaves one or the other.
void exchange_durably(const Config& config, const fs::path& copy, const fs::path& original) {
  // Data that has dropped its fellow members must never resume among them. Nor may it outrank their disks before the
  // recovery is on record.
  bool old = true, recovering = false;
  const auto swap_standing = [&] {
    if (config.coordinators.size() == 1) return;
    edit_member_state(config, [&](MemberState& self) {
      std::swap(self.old, old);
      std::swap(self.recovering, recovering);
    });
  };
  swap_standing();
  if (renameat2(AT_FDCWD, copy.c_str(), AT_FDCWD, original.c_str(), RENAME_EXCHANGE) != 0) {
    const int error = errno;
    swap_standing();
    fail(kind_of_file_error(error),
         "can't exchange the recovered copy with {}: {}. If that file system can't exchange folders, as NFS can't, "
         "recover a copy of {} on another with --dir, and put it in that folder's place",
         original.string(), std::generic_category().message(error), config.data.string());
  }
  sync_directory(original.parent_path());
  sync_directory(copy.parent_path());
}

/// `data` is the original, for the errors.
void start_until_it_commits(std::optional<Process>& etcd, const Command& command, const Config& alone,
                            const std::string& data) {
  try {
    commit_every_entry(etcd_log_folder(alone));
  } catch (const Error& error) {
    fail(error.kind(), "etcd can't use {}: in a copy, {}", data, error.what());
  }
  etcd.emplace(command);
  while (!commits(alone, alone.coordinators)) {
    if (const std::optional<Exit>& exit = etcd->exit()) {
      fail(ErrorKind::invalid, "etcd can't use {}. It {}", data, exit->description);
    }
    if (etcd->age() > kPatience) fail(ErrorKind::unavailable, "etcd didn't start on {}", data);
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
  etcd.erase(damaged);  // At once, so that few entries follow the log's own. See `contradicts`.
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

/// Works on a copy, which takes the data's place once it has proved usable. Throws otherwise.
Recovery prepare_data(const EtcdProgram& program, const Config& config, bool drop_damaged) {
  discard_unfinished_recovery(config);
  const fs::path source = data_to_go_back_to(config).value_or(etcd_data(config)), scratch = recovery_folder(config);
  require_room_to_copy(source / kMemberFolder);
  const absl::Cleanup remove_scratch = [&] { discard_unfinished_recovery(config); };
  const PortReservation clients({kLoopback, 0}), peers({kLoopback, 0});
  const Config alone = in_isolation(config, scratch, {.etcd = clients.port(), .etcd_peers = peers.port()});
  copy_durably(source / kMemberFolder, etcd_data(alone) / kMemberFolder);
  const fs::path log = etcd_data(config).replace_filename("recovery.log");
  Command command = etcd_command(program, alone, {.members = alone.coordinators}, log);
  command.arguments.push_back("--force-new-cluster");
  std::optional<Process> etcd;
  start_until_it_commits(etcd, command, alone, source.string());
  const Recovery found = while_it_runs(*etcd, std::bind_front(read_records, alone, drop_damaged));
  state::Etcd records(alone.etcd_options(alone.coordinators));
  if (config.coordinators.size() > 1) forbid_collection(config, records);
  coordinator::RecoveryGrace(records).begin();
  open_roster_after_recovery(config, records);
  etcd.reset();
  exchange_durably(config, etcd_data(alone) / kMemberFolder, source / kMemberFolder);
  fs::remove(log);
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

  const std::vector<MemberState> peers = ask_other_voters(config);
  // Not that of records to go back to: the operator knowingly gives up what has replaced them.
  const LogSummary log = LogReader(etcd_log_folder(config)).catch_up();
  const Recovery found = prepare_data(program, config, drop_damaged);
  finish_going_back(config);
  edit_member_state(config, [&](MemberState& self) {
    self.history = recovered_from(self, log, peers, with_voter(config, self.extra_voter).voters().size());
    self.rival_marks.clear();
    self.rival_changes.clear();
    self.recovering = true;
    self.seal = {};
    if (self.founders.empty()) self.founders[self.name] = self.disk;
  });
  return found;
}

}  // namespace loomsplit::launch
