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

LogSummary read_log(const Config& config) { return LogReader(etcd_log_folder(config)).catch_up(); }

std::string closed_text(const LogSummary& log) {
  return fmt::format("closed {} {} {}\n", log.file, log.bytes, log.crc);
}

void keep_note(const Descriptor& file, const LogNote& note) {
  overwrite(file, fmt::format("{} {} {} {}\n", kOpen, note.bytes, note.watch, note.file));
}

/// Under the clerk's lock, after etcd has ended.
void close_if_open(const Descriptor& file, const Config& config, const Descriptor& events) {
  std::string word;
  LogNote note;
  std::istringstream(text_of(file)) >> word >> note.bytes >> note.watch >> note.file;
  if (word != kOpen) return;
  keep_note(file, {});  // If this process is killed now, the next must not judge by the events that are left.
  const std::optional<LogSummary> log = log_as_left(etcd_log_folder(config), note, events);
  overwrite(file, log ? closed_text(*log) : "");
}

/// A clerk holds this lock for as long as it lives. It is of another kind than etcd's, so the two don't conflict.
bool try_clerks_lock(const Descriptor& file) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

bool await_clerk(const std::function<bool()>& is_done) {
  for (const Instant limit = Clock::now() + kClerksTime; !is_done(); std::this_thread::sleep_for(2ms)) {
    if (Clock::now() > limit) return false;
  }
  return true;
}

}  // namespace

bool Receipt::matches() {
  const Descriptor file = own_file(config_);
  await_clerk([&] { return !text_of(file).starts_with(kOpen) || try_clerks_lock(file); });
  try {
    closed_ = text_of(file);
    if (!is_contradicted()) return true;
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}", config_.name, error.what());
  }
  discard();
  return false;
}

bool Receipt::is_contradicted() const { return closed_ && *closed_ != closed_text(read_log(config_)); }

void Receipt::open(std::optional<Process>& etcd, Command command) {
  discard();
  try {
    // The coordinators of `loomsplit up` have no note, and start only together.
    if (!config_.started_note.empty()) {
      file_ = open_file(place_of(config_), O_RDWR | O_CREAT | O_EXCL, 0600);
      command.input = std::make_shared<const Descriptor>(own_file(config_));
      if (flock(command.input->get(), LOCK_EX | LOCK_NB) != 0) fail_on_file("lock", place_of(config_));
      watch_.emplace(etcd_log_folder(config_), config_.running_file());
      keep_note(file_, watch_->note());
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}; so its next start counts as one after a reboot", config_.name, error.what());
    discard();
  }
  etcd.emplace(command);
  if (!file_) return;
  reading_guard_ = guard_reading(etcd_log_folder(config_), watch_->note(), etcd->id());
  Process clerk({.program = "/proc/self/exe",
                 .arguments = {program_invocation_name, kRoleCommand, "clerk", config_.running_file()},
                 .log = command.log,
                 .extra = watch_->events()});
  await_clerk([&] { return clerk.exit().has_value(); });
}

void Receipt::follow(const Process& etcd) {
  if (file_) watch_->look_at(etcd.id(), [this](const LogNote& note) { keep_note(file_, note); });
}

void Receipt::close() {
  reading_guard_ = {};
  const Descriptor file = std::move(file_);
  if (!file) return;
  closed_ = "";
  try {
    if (await_clerk([&] { return try_clerks_lock(file); })) close_if_open(file, config_, *watch_->events());
    closed_ = text_of(file);
    // It makes the file anew, since systemd empties /dev/shm of a user who logs out.
    write_file_durably(place_of(config_), *closed_, 0600);
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}", config_.name, error.what());
  }
}

void Receipt::discard() {
  file_ = Descriptor();
  closed_.reset();
  const fs::path place = place_of(config_);
  if (struct stat status{}; lstat(place.c_str(), &status) == 0 && status.st_uid == geteuid()) fs::remove(place);
}

void work_as_clerk(const Config& config) {
  const Descriptor file = own_file(config);
  if (!file || !try_clerks_lock(file) || daemon(0, 0) != 0 || flock(file.get(), LOCK_EX) != 0) return;
  close_if_open(file, config, Descriptor(kExtraDescriptor));
}

}  // namespace loomsplit::launch
