#include "files/marker.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "files/gate.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

std::optional<struct statx> status_of(const fs::path& path) {
  struct statx status {};
  const bool is_found = statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) == 0;
  check_call(is_found || errno == ENOENT);
  return is_found ? std::optional(status) : std::nullopt;
}

bool is_listed(const fs::path& folder, const Access& access) {
  return std::ranges::any_of(access.writable,
                             [&](const fs::path& listed) { return (listed / "").lexically_normal() == folder / ""; });
}

}  // namespace

std::string how_to_mark(const std::string& listed) {
  return fmt::format("check that {} is mounted, and only then run `touch {}`", listed,
                     shell_word(fs::path(listed) / kMarkerName));
}

std::string doubt_about_mount(const Access& access, const Descriptor& folder) {
  if (access.is_owner) return "";
  // By way of the open folder, since a mount may have come to cover it.
  fs::path path = real_path_of(folder), way = path_through(folder) / ".";
  for (; !is_listed(path, access); path = path.parent_path(), way /= "..") {
    if (!path.has_relative_path()) refuse_as_unlisted();
    const auto status = status_of(way);
    if (status && (status->stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      return fmt::format(
          "{} is a mount of its own, which no marker above it can vouch for: an admin must list it too, with "
          "`loomsplit user folders`, and {}",
          path.string(), how_to_mark(path));
    }
  }
  if (status_of(way / kMarkerName)) return "";
  return fmt::format("its folder has no marker, so it may be a bare mount point: {}", how_to_mark(path));
}

}  // namespace loomsplit::files
