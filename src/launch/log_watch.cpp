#include "launch/log_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/sleep.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// A process that ends lets go of its files one after another.
constexpr Duration kTimeToLetGo = 5s;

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

/// etcd itself closes the noted file once, as it ends. Of a later file, nothing is known.
bool shows_other_writes(ByteView events, const LogNote& note) {
  int writers = 0;
  for (inotify_event event{}; !events.empty(); events.remove_prefix(sizeof event + event.len)) {
    std::memcpy(&event, events.data(), sizeof event);
    const ByteView padded = events.substr(sizeof event, event.len), name = padded.substr(0, padded.find('\0'));
    if ((event.mask & IN_Q_OVERFLOW) != 0 || (name.ends_with(".wal") && name > note.file)) return true;
    writers += event.wd == note.watch;
  }
  return writers > 1;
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

auto version_of(const fs::path& file) {
  struct stat status {};
  stat(file.c_str(), &status);
  return std::tuple(status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

bool reaches(const fs::path& folder, const LogNote& note) try {
  const LogSummary log = LogReader(folder).catch_up();
  return std::tie(log.file, log.bytes) >= std::tie(note.file, note.bytes);
} catch (const std::exception&) {
  return false;
}

}  // namespace

LogWatch::LogWatch(fs::path folder, const fs::path& own_file)
    : folder_(std::move(folder)), events_(std::make_shared<const Descriptor>(inotify_init1(IN_NONBLOCK | IN_CLOEXEC))) {
  if (!*events_ || !has_no_writer(own_file)) fail_on_file("watch", folder_);
  const LogSummary log = LogReader(folder_).catch_up();
  if (log.file.empty()) return;
  at_start_ = note_ = {log.file, log.bytes, watch(folder_ / log.file)};
  if (note_.watch < 0) fail_on_file("watch", folder_);
}

/// inotify merges equal events that follow each other. Those of the folder keep the file's apart.
int LogWatch::watch(const fs::path& file) const {
  if (inotify_add_watch(events_->get(), folder_.c_str(), IN_CLOSE_WRITE) < 0) return -1;
  return inotify_add_watch(events_->get(), file.c_str(), IN_CLOSE_WRITE);
}

void LogWatch::look_at(pid_t etcd, const std::function<void(const LogNote&)>& keep) {
  const size_t earlier_events = waiting_bytes(*events_);
  const auto [file, link] = newest_open_file(etcd);
  if (file.empty() || file < note_.file) return;
  const int number = watch(link);
  const std::optional<uint64_t> offset = writing_offset(link);
  std::error_code gone;
  if (number < 0 || !offset || fs::read_symlink(link, gone).filename() != file) return;
  // As it starts, etcd reads through that descriptor.
  note_ = {file, std::max(*offset, file == at_start_.file ? at_start_.bytes : 0), number};
  keep(note_);
  take(*events_, earlier_events);
}

std::jthread guard_reading(fs::path folder, LogNote judged, pid_t etcd) {
  if (judged.file.empty()) return {};
  return std::jthread([folder = std::move(folder), judged = std::move(judged), etcd](const std::stop_token& stop) {
    const auto before = version_of(folder / judged.file);
    if (reaches(folder, judged)) {
      while (version_of(folder / judged.file) == before) {
        if (!sleep_for(2ms, stop)) return;
      }
      if (reaches(folder, judged)) return;
    }
    if (!stop.stop_requested()) kill(etcd, SIGKILL);
  });
}

std::optional<LogSummary> log_as_left(const fs::path& folder, const LogNote& note, const Descriptor& events) {
  const fs::path file = folder / note.file;
  if (note.file.empty() || !fs::exists(file)) return std::nullopt;
  const LogSummary log = LogReader(folder).catch_up();
  for (const Instant limit = Clock::now() + kTimeToLetGo; !has_no_writer(file); std::this_thread::sleep_for(2ms)) {
    if (Clock::now() > limit) return std::nullopt;
  }
  const bool is_whole = log.file == note.file && log.bytes >= note.bytes &&
                        inotify_add_watch(events.get(), file.c_str(), IN_CLOSE_WRITE) == note.watch &&
                        !shows_other_writes(take(events, waiting_bytes(events)), note);
  return is_whole ? std::optional(log) : std::nullopt;
}

}  // namespace loomsplit::launch
