#include "launch/start_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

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

Mount mount_at(const fs::path& path) {
  struct statx own {};
  struct statx parent {};
  if (statx(AT_FDCWD, path.c_str(), 0, 0, &own) != 0) return Mount::none;
  if (statx(AT_FDCWD, path.parent_path().c_str(), 0, 0, &parent) != 0) return Mount::none;
  if (own.stx_dev_major != parent.stx_dev_major || own.stx_dev_minor != parent.stx_dev_minor) return Mount::file_system;
  return (own.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ? Mount::bound : Mount::none;
}

std::string line_for(Mount mount, const fs::path& path) {
  return fmt::format("{} {}\n", mount == Mount::bound ? "Bound:" : "Mounted:", path.string());
}

/// The folder and all above it, but for the root.
std::vector<fs::path> way_to(const fs::path& folder) {
  std::vector<fs::path> way;
  for (fs::path path = fs::weakly_canonical(folder); path.has_relative_path(); path = path.parent_path()) {
    way.push_back(path);
  }
  return way;
}

std::optional<fs::path> missing_mount(const Config& config) {
  if (!config.own_storage_node() || !fs::exists(config.started_note)) return std::nullopt;
  const Bytes note = read_file(config.started_note);
  std::vector<fs::path> empty;
  if (!has_store(config)) empty.push_back(store_directory(config));
  if (config.own_coordinator() && !has_log(config)) empty.push_back(etcd_data(config));
  for (const fs::path& folder : empty) {
    for (const fs::path& path : way_to(folder)) {
      for (const Mount noted : {Mount::bound, Mount::file_system}) {
        if (note.find(line_for(noted, path)) != Bytes::npos && mount_at(path) < noted) return path;
      }
    }
  }
  return std::nullopt;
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
    if (!(config.own_coordinator() ? has_log(config) : has_store(config))) return false;
    std::string note(kHeading);
    for (const fs::path& folder : {store_directory(config), etcd_data(config)}) {
      for (const fs::path& path : way_to(folder)) {
        const Mount mount = mount_at(path);
        if (mount != Mount::none && note.find(line_for(mount, path)) == Bytes::npos) note += line_for(mount, path);
      }
    }
    if (!fs::exists(config.started_note) || read_file(config.started_note) != note) {
      write_file_durably(config.started_note, note);
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}; without that file, a disk that isn't mounted looks like a new one", error.what());
  }
  return true;
}

void await_mounts(const Config& config) {
  for (bool said = false; const std::optional<fs::path> mount = missing_mount(config);) {
    if (!std::exchange(said, true)) {
      fmt::print(stderr,
                 "{}: waiting: its data was on a disk at {}, where none is mounted. To go on without one, delete {}\n",
                 config.name, mount->string(), config.started_note.string());
    }
    std::this_thread::sleep_for(200ms);
  }
}

}  // namespace loomsplit::launch
