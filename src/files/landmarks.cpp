#include "files/landmarks.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>
#include <xxhash.h>

#include <climits>

#include "files/gate.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

struct statx status_of(const fs::path& path) {
  struct statx status {};
  check_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &status) == 0);
  return status;
}

/// The innermost of the table's mount points that holds the path. Those that are only mounted by hand don't count.
fs::path mount_point_in(const char* table, const fs::path& path) {
  fs::path innermost = "/";
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table, "re"), endmntent);
  std::string line(size_t{3} * PATH_MAX, '\0');
  for (mntent entry{};
       file && getmntent_r(file.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr;) {
    const fs::path point = (fs::path(entry.mnt_dir) / "").lexically_normal().parent_path();
    if (hasmntopt(&entry, MNTOPT_NOAUTO) == nullptr && lies_in_any(path, {point}) && lies_in_any(point, {innermost}))
      innermost = point;
  }
  return innermost;
}

fs::path mount_point_of(const fs::path& path) { return mount_point_in("/proc/self/mounts", path); }

uint64_t hash_of(const std::string& text) { return XXH3_64bits(text.data(), text.size()); }

std::string name_of(const Machine& machine) {
  utsname system{};
  check_call(uname(&system) == 0);
  return fmt::format("{} {}", system.nodename, machine.own.empty() ? "" : machine.own.front().string());
}

}  // namespace

std::vector<uint64_t> landmarks_of(const Machine& machine, const Descriptor& folder) {
  const fs::path path = real_path_of(folder), point = mount_point_of(path);
  struct statfs system {};
  check_call(fstatfs(folder.get(), &system) == 0);
  const struct statx root = status_of(point);
  // Machines' own disks look alike, and one's export is another's bare mount point.
  const std::string owner = point == "/" || root.stx_dev_major != 0 ? name_of(machine) : "";
  return {hash_of(fmt::format("{} {}", status_of(path_through(folder)).stx_ino, path.string())),
          hash_of(fmt::format("{} {} {} {} {}", system.f_type, root.stx_ino, point.string(), path.string(), owner))};
}

void expect_mounted(const Descriptor& folder, const char* table) {
  const fs::path path = real_path_of(folder), due = mount_point_in(table, path);
  if (!lies_in_any(mount_point_of(path), {due}))
    fail(ErrorKind::not_found, "nothing is mounted on {}, though {} says that it should be", due.string(), table);
}

}  // namespace loomsplit::files
