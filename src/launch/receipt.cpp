#include "launch/receipt.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "api/token.h"
#include "launch/etcd_command.h"
#include "launch/roles.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kClerksTime = 20s;
constexpr size_t kReceiptBytes = 256;
constexpr std::string_view kOpen = "open";
/// An empty file beside the log, which nothing writes. etcd overlooks such names.
constexpr char kSeal[] = "seal.tmp";

/// It doesn't depend on how the machine is started, or some start could miss a receipt that it should void. Only
/// /dev/shm is memory that both a service and any user may write.
fs::path place_of(const Config& config) {
  return "/dev/shm/loomsplit-receipt-" + api::hash_token(read_file(config.tls.ca) + config.name);
}

/// None if another user has put it there.
Descriptor own_file(const Config& config) {
  Descriptor file(::open(place_of(config).c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_uid == geteuid() ? std::move(file) : Descriptor();
}

std::string text_of(const Descriptor& file) {
  char text[kReceiptBytes] = {};
  return pread(file.get(), text, sizeof text - 1, 0) > 0 ? text : "";
}

void overwrite(const Descriptor& file, std::string text) {
  text.resize(kReceiptBytes);
  if (pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text)) fail_on_file("write", "the receipt");
}

auto status_of(const Config& config, const std::string& file) {
  struct statx status {};
  statx(AT_FDCWD, (etcd_log_folder(config) / file).c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

/// A copy has another, and so has a folder whose files were all overwritten where they lie.
std::string identity_of(const Config& config, const std::string& file) {
  const auto log = status_of(config, file);
  const statx_timestamp sealed = status_of(config, kSeal).stx_ctime;
  return fmt::format("{}:{}:{}:{}.{}:{}.{}", log.stx_dev_major, log.stx_dev_minor, log.stx_ino, log.stx_btime.tv_sec,
                     log.stx_btime.tv_nsec, sealed.tv_sec, sealed.tv_nsec);
}

/// A tool that overwrites only the files that differ also gives them their old times, which etcd never does.
bool was_backdated(const Config& config, const std::string& file) {
  const auto log = status_of(config, file);
  return log.stx_mtime.tv_sec != log.stx_ctime.tv_sec || log.stx_mtime.tv_nsec != log.stx_ctime.tv_nsec;
}

LogSummary read_log(const Config& config) { return LogReader(etcd_log_folder(config)).catch_up(); }

std::string closed_text(const LogSummary& log) {
  return fmt::format("closed {} {} {}\n", log.file, log.bytes, log.crc);
}

/// Empty unless the log has only grown since.
std::string closing_after(const std::string& open_text, const Config& config) {
  const LogSummary log = read_log(config);
  std::string word, file, identity;
  uint64_t bytes = 0;
  std::istringstream(open_text) >> word >> file >> identity >> bytes;
  const bool has_grown =
      identity == identity_of(config, file) && std::tie(log.file, log.bytes) >= std::tie(file, bytes);
  return has_grown && !was_backdated(config, log.file) ? closed_text(log) : "";
}

/// A clerk holds this lock for as long as it lives. It is of another kind than etcd's, so the two don't conflict.
bool try_clerks_lock(const Descriptor& file) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

void await_clerk(const std::function<bool()>& is_done) {
  for (const Instant limit = Clock::now() + kClerksTime; !is_done() && Clock::now() < limit;) {
    std::this_thread::sleep_for(2ms);
  }
}

}  // namespace

bool Receipt::matches() {
  const Descriptor file = own_file(config_);
  await_clerk([&] { return !text_of(file).starts_with(kOpen) || try_clerks_lock(file); });
  try {
    if (file && text_of(file) == closed_text(read_log(config_))) return true;
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}", config_.name, error.what());
  }
  discard();
  return false;
}

void Receipt::open(std::optional<Process>& etcd, Command command) {
  discard();
  try {
    // The coordinators of `loomsplit up` have no note, and start only together.
    if (!config_.started_note.empty()) {
      file_ = open_file(place_of(config_), O_RDWR | O_CREAT | O_EXCL, 0600);
      command.input = std::make_shared<const Descriptor>(own_file(config_));
      if (flock(command.input->get(), LOCK_EX | LOCK_NB) != 0) fail_on_file("lock", place_of(config_));
      log_.emplace(etcd_log_folder(config_));
      newest_file_.clear();
      follow();
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}; so its next start counts as one after a reboot", config_.name, error.what());
    discard();
  }
  etcd.emplace(command);
  if (!file_) return;
  Process clerk(
      {"/proc/self/exe", {program_invocation_name, kRoleCommand, "clerk", config_.running_file()}, command.log});
  await_clerk([&] { return clerk.exit().has_value(); });
}

void Receipt::follow() {
  if (!file_) return;
  const LogSummary log = log_->catch_up();
  if (std::exchange(newest_file_, log.file) != log.file) {
    open_file(etcd_log_folder(config_) / kSeal, O_RDONLY | O_CREAT, 0600);
    identity_ = identity_of(config_, log.file);
  }
  overwrite(file_, text_ = fmt::format("{} {} {} {}\n", kOpen, log.file, identity_, log.bytes));
}

/// It makes the file anew, since systemd empties /dev/shm of a user who logs out.
void Receipt::close() const {
  if (file_) write_file_durably(place_of(config_), closing_after(text_, config_), 0600);
}

void Receipt::discard() {
  file_ = Descriptor();
  const fs::path place = place_of(config_);
  if (struct stat status{}; lstat(place.c_str(), &status) == 0 && status.st_uid == geteuid()) fs::remove(place);
}

void work_as_clerk(const Config& config) {
  const Descriptor file = own_file(config);
  if (!file) return;
  try_clerks_lock(file);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && (daemon(0, 0) != 0 || flock(file.get(), LOCK_EX) != 0)) return;
  if (const std::string text = text_of(file); text.starts_with(kOpen)) overwrite(file, closing_after(text, config));
}

}  // namespace loomsplit::launch
