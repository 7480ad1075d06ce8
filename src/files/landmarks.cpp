#include "files/landmarks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>
#include <xxhash.h>

#include "files/gate.h"
#include "files/storage.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

struct statx status_of(const fs::path& path) {
  struct statx status {};
  check_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &status) == 0);
  return status;
}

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

}  // namespace loomsplit::files
