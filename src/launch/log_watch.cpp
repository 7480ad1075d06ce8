#include "launch/log_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/time.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// A process that ends lets go of its files one after another.
constexpr Duration kTimeToLetGo = 1s;

/// The kernel grants a lease for reading only then.
bool has_no_writer(const fs::path& path) {
  const Descriptor file = open_file(path, O_RDONLY);
  fcntl(file.get(), F_SETSIG, SIGURG);  // If a writer comes just now, SIGIO would end this process.
  return fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 && fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

size_t waiting_bytes(const Descriptor& events) {
  int bytes = 0;
  if (ioctl(events.get(), FIONREAD, &bytes) != 0) fail_on_file("count the writers of", "etcd's log");
  return bytes;
}

Bytes take(const Descriptor& events, size_t bytes) {
  Bytes taken(bytes, '\0');
  if (bytes > 0 && read(events.get(), taken.data(), bytes) != std::ssize(taken)) {
    fail_on_file("list the writers of", "etcd's log");
  }
  return taken;
}

/// The newest file of the log that a process has open, and its link in /proc. Both are empty if there is none.
std::pair<std::string, fs::path> newest_open_file(pid_t process) {
  std::pair<std::string, fs::path> newest;
  std::error_code gone;
  for (fs::directory_iterator link(fmt::format("/proc/{}/fd", process), gone); link != end(link);
       link.increment(gone)) {
    const fs::path file = fs::read_symlink(*link, gone).filename();
    if (file.extension() == ".wal" && file.string() > newest.first) newest = {file, *link};
  }
  return newest;
}

/// Nothing unless the descriptor behind `link` is for writing.
std::optional<uint64_t> writing_offset(const fs::path& link) {
  std::ifstream info(link.parent_path().parent_path() / "fdinfo" / link.filename());
  std::string label;
  uint64_t offset = 0;
  int flags = 0;
  info >> label >> offset >> label >> std::oct >> flags;
  return info && (flags & O_ACCMODE) != O_RDONLY ? std::optional(offset) : std::nullopt;
}

std::optional<LogPlace> place_in(const std::string& file, const fs::path& link) {
  const std::optional<uint64_t> offset = file.empty() ? std::nullopt : writing_offset(link);
  std::error_code gone;
  if (!offset || fs::read_symlink(link, gone).filename() != file) return std::nullopt;
  return LogPlace(file, *offset);
}

}  // namespace

std::optional<LogPlace> place_of(pid_t etcd) {
  const auto [file, link] = newest_open_file(etcd);
  return place_in(file, link);
}

LogWatch::LogWatch(fs::path folder, const LogSummary& log)
    : folder_(std::move(folder)),
      events_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)),
      file_(log.file),
      bytes_(log.bytes),
      watch_(file_.empty() ? -1 : watch(folder_ / file_)) {}

/// inotify merges equal events that follow each other. Those of the folder keep the file's apart.
int LogWatch::watch(const fs::path& file) const {
  if (inotify_add_watch(events_.get(), folder_.c_str(), IN_CLOSE_WRITE) < 0) return -1;
  return inotify_add_watch(events_.get(), file.c_str(), IN_CLOSE_WRITE);
}

bool LogWatch::has_moved_on() const {
  std::error_code gone;
  const auto is_newer = [&](const fs::path& path) { return path.extension() == ".wal" && path.filename() > file_; };
  return !place_in(file_, link_) || std::ranges::any_of(fs::directory_iterator(folder_, gone), is_newer) || gone;
}

/// It forgets the writers whose work the new offset would show.
void LogWatch::look_at(pid_t etcd) {
  if (!events_) return;
  const size_t earlier_events = waiting_bytes(events_);
  // A search goes through all of etcd's connections.
  const auto [file, link] = has_moved_on() ? newest_open_file(etcd) : std::pair(file_, link_);
  if (file.empty() || file < file_) return;
  const int number = watch(link);
  const std::optional<LogPlace> place = place_in(file, link);
  if (number < 0 || !place) return;
  std::tie(file_, bytes_) = *place;
  link_ = link;
  watch_ = number;
  take(events_, earlier_events);
}

/// etcd itself closes the noted file once, as it ends. Of a later file, nothing is known.
bool LogWatch::shows_other_writes(ByteView events) const {
  int writers = 0;
  for (inotify_event event{}; !events.empty(); events.remove_prefix(sizeof event + event.len)) {
    std::memcpy(&event, events.data(), sizeof event);
    const ByteView padded = events.substr(sizeof event, event.len), name = padded.substr(0, padded.find('\0'));
    if ((event.mask & IN_Q_OVERFLOW) != 0 || (name.ends_with(".wal") && name > file_)) return true;
    writers += event.wd == watch_;
  }
  return writers > 1;
}

std::optional<LogSummary> LogWatch::log_as_left() && {
  const fs::path file = folder_ / file_;
  if (watch_ < 0 || !fs::exists(file)) return std::nullopt;
  const LogSummary log = LogReader(folder_).catch_up();
  for (const Instant limit = Clock::now() + kTimeToLetGo; !has_no_writer(file); std::this_thread::sleep_for(2ms)) {
    if (Clock::now() > limit) return std::nullopt;
  }
  const bool is_whole = log.file == file_ && log.bytes >= bytes_ && watch(file) == watch_ &&
                        !shows_other_writes(take(events_, waiting_bytes(events_)));
  return is_whole ? std::optional(log) : std::nullopt;
}

}  // namespace loomsplit::launch
