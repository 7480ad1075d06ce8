#include "launch/start_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/file.h"
#include "launch/etcd_command.h"
#include "launch/store_probe.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kHeading = "While this file is here, an empty disk doesn't start a new cluster.\n";

/// systemd binds a service's folder onto itself, with or without a disk there, so the two kinds are told apart.
enum class Mount : uint8_t { none, bound, file_system };

struct Folder {
  Mount mount = Mount::none;
  uint64_t inode = 0;
};

Folder folder_at(const fs::path& path) {
  struct statx own {};
  struct statx parent {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &own) != 0) return {};
  if (statx(AT_FDCWD, path.parent_path().c_str(), 0, 0, &parent) != 0) return {};
  if (own.stx_dev_major != parent.stx_dev_major || own.stx_dev_minor != parent.stx_dev_minor) {
    return {Mount::file_system, own.stx_ino};
  }
  return {(own.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ? Mount::bound : Mount::none, own.stx_ino};
}

std::string mounted_line(const fs::path& path) { return fmt::format("Mounted: {}\n", path.string()); }

std::string bound_line(const fs::path& path, std::optional<uint64_t> inode = {}) {
  return fmt::format("Bound: {}\t{}", path.string(), inode ? fmt::format("{}\n", *inode) : "");
}

/// The folders and all above them, but for the root.
std::set<fs::path> ways_to(std::initializer_list<fs::path> folders) {
  std::set<fs::path> ways;
  for (const fs::path& folder : folders) {
    for (fs::path path = fs::weakly_canonical(folder); path.has_relative_path(); path = path.parent_path()) {
      ways.insert(path);
    }
  }
  return ways;
}

/// Data that is there proves nothing: an older copy may lie under the mount point.
std::optional<fs::path> missing_mount(const Config& config, const fs::path& folder) {
  if (!config.keeps_data() || !fs::exists(config.started_note)) return std::nullopt;
  if (folder != etcd_data(config) && fs::exists(store_accept_file(config))) return std::nullopt;
  const Bytes note = read_file(config.started_note);
  const auto says = [&](const std::string& line) { return note.find(line) != Bytes::npos; };
  for (const fs::path& path : ways_to({folder})) {
    const auto [mount, inode] = folder_at(path);
    if (says(mounted_line(path)) && mount != Mount::file_system) return path;
    if (says(bound_line(path)) && mount == Mount::none && !says(bound_line(path, inode))) return path;
  }
  return std::nullopt;
}

bool await_mounts(const Config& config, const fs::path& folder, const std::function<bool()>& pause) {
  for (bool said = false; const std::optional<fs::path> mount = missing_mount(config, folder);) {
    if (!std::exchange(said, true)) {
      fmt::print(stderr,
                 "{}: waiting: its data was on a disk at {}, where none is mounted. To go on without one, delete {}\n",
                 config.name, mount->string(), config.started_note.string());
    }
    if (!pause()) return false;
  }
  return true;
}

}  // namespace

void require_first_start_can_be_noted(const Config& config) {
  if (config.started_note.empty() || has_log(config) || fs::exists(config.started_note)) return;
  require(
      ::access(config.started_note.parent_path().c_str(), W_OK) == 0,
      "{} has no data, and {} can't be written, so a lost disk would look like a first start. Is the disk mounted? If "
      "it is meant to be empty, make that folder writable for this start",
      config.data.string(), config.started_note.string());
}

bool note_start(const Config& config) {
  try {
    if (!(config.own_voter() ? has_log(config) : has_store(config))) return false;
    if (missing_mount(config, store_directory(config))) return false;
    std::string note(kHeading);
    for (const fs::path& path : ways_to({store_directory(config), etcd_data(config)})) {
      const auto [mount, inode] = folder_at(path);
      if (mount != Mount::none) note += mount == Mount::bound ? bound_line(path, inode) : mounted_line(path);
    }
    if (!fs::exists(config.started_note) || read_file(config.started_note) != note) {
      write_file_durably(config.started_note, note);
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}; without that file, a disk that isn't mounted looks like a new one", error.what());
  }
  return true;
}

void await_mounts_of_machine(const Config& config) {
  await_mounts(config, config.own_voter() ? etcd_data(config) : config.data, [] {
    std::this_thread::sleep_for(200ms);
    return true;
  });
}

bool await_mounts_of_store(const Config& config, const std::function<bool()>& pause) {
  return await_mounts(config, store_directory(config), pause);
}

}  // namespace loomsplit::launch
