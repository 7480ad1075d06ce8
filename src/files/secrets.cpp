#include "files/secrets.h"

#include <sys/stat.h>
#include <unistd.h>

#include <optional>

#include "files/gate.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;
using Status = struct stat;

std::optional<Status> status_of(const fs::path& path) {
  Status status{};
  if (lstat(path.c_str(), &status) == 0) return status;
  check_call(errno == ENOENT || errno == EACCES);
  return std::nullopt;
}

bool is_closed_to_others(const Status& status) {
  return (status.st_mode & (S_ISDIR(status.st_mode) ? S_IXGRP | S_IXOTH : S_IRGRP | S_IROTH)) == 0;
}

/// Anyone may leave a file of any name in a shared folder. Other machines may have other accounts.
bool has_mark(const fs::path& folder, const char* name, bool is_public = false) {
  const std::optional<Status> mark = status_of(folder / name);
  if (!mark || S_ISDIR(mark->st_mode)) return false;
  return mark->st_uid == geteuid() ||
         (mark->st_uid == status_of(folder).value_or(*mark).st_uid && (is_public || is_closed_to_others(*mark)));
}

/// Outputs are private in a folder that others can't list. A secret that is renamed to `.npy` doesn't parse, but it
/// would as a chunk, so a store counts only if nobody else can move files into it.
bool is_an_output(const fs::path& path, const Status& folder) {
  return path.native().ends_with(".npy") ||
         (path.parent_path().native().ends_with(".zarr") && folder.st_uid == geteuid() && (folder.st_mode & 066) == 0);
}

bool has_a_chunks_name(const fs::path& path) {
  return path.filename().native().find_first_not_of("c.0123456789") == std::string::npos;
}

}  // namespace

bool is_marked_as_the_clusters(const fs::path& folder) {
  if (has_mark(folder, "secret") &&
      (has_mark(folder, "node.toml", /*is_public=*/true) || has_mark(folder, "cluster.toml", /*is_public=*/true)))
    return true;
  for (fs::path above = folder; above.has_relative_path(); above = above.parent_path()) {
    const auto holds = [&](const char* name) { return status_of(above / name).has_value(); };
    if ((has_mark(above, "running.toml") && (holds("logs") || holds("store") || holds("etcd"))) ||
        has_mark(above, "LOOMSPLIT-STORE", /*is_public=*/true) ||
        (has_mark(above, "LABEL") && has_mark(above, "FORMAT", /*is_public=*/true)))
      return true;
  }
  return false;
}

// A folder that has just been moved away can't be judged, so it counts against the user.
bool is_private_to_the_cluster(const Descriptor& file, const fs::path& path, const fs::path& listed,
                               const fs::path& asked) {
  const auto is_private = [](const Status& status) {
    return status.st_uid == geteuid() && is_closed_to_others(status);
  };
  Status own{};
  check_call(fstat(file.get(), &own) == 0);
  if (path == listed) return false;
  if (asked == path) {
    if (S_ISDIR(own.st_mode) || !is_private(own)) return false;
    const std::optional<Status> folder = status_of(path.parent_path());
    return !folder || !(is_closed_to_others(*folder) || is_an_output(path, *folder));
  }
  // A group or an ACL may open root's keys to this account, and only as a chunk are any bytes an array.
  if (has_a_chunks_name(asked) && !has_a_chunks_name(path) && (own.st_uid == 0 || own.st_uid == geteuid()) &&
      (own.st_mode & S_IROTH) == 0)
    return true;
  for (fs::path above = path.parent_path(); above != listed && above.has_relative_path(); above = above.parent_path()) {
    if (const std::optional<Status> folder = status_of(above); !folder || is_private(*folder)) return true;
  }
  return is_private(own);
}

}  // namespace loomsplit::files
