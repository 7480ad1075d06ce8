#include "files/gate.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "files/secrets.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

bool is_there(const fs::path& path) {
  struct stat status {};
  const bool is_found = lstat(path.c_str(), &status) == 0;
  check_lookup(is_found);
  return is_found;
}

mode_t mode_of(const Descriptor& file) {
  struct stat status {};
  check_call(fstat(file.get(), &status) == 0);
  return status.st_mode;
}

Descriptor try_open(const fs::path& path, uint64_t flags) {
  open_how how{.flags = flags | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
  Descriptor file(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  check_lookup(static_cast<bool>(file));
  return file;
}

Descriptor reopen(const Descriptor& found) {
  Descriptor file(open(path_through(found).c_str(), O_RDONLY | O_CLOEXEC));
  check_call(static_cast<bool>(file));
  return file;
}

}  // namespace

fs::path path_through(const Descriptor& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

fs::path real_path_of(const Descriptor& file) {
  std::error_code unknown;
  return fs::read_symlink(path_through(file), unknown);
}

void fail_by_errno() {
  const int number = errno;
  const bool lasts = number == ENOTDIR || number == ELOOP || number == ENAMETOOLONG || number == EROFS ||
                     number == EFBIG || number == EISDIR || number == EINVAL || number == EOPNOTSUPP;
  throw Error(lasts ? ErrorKind::invalid : kind_of_file_error(number), std::generic_category().message(number));
}

void check_call(bool ok) {
  if (!ok) fail_by_errno();
}

void check_lookup(bool ok) {
  check_call(ok || errno == ENOENT || errno == ENOTDIR || errno == EACCES || errno == EPERM || errno == ELOOP ||
             errno == ENAMETOOLONG || errno == EINVAL);
}

std::set<std::string> names_in(const Descriptor& folder) {
  std::set<std::string> names;
  std::error_code failure;
  for (fs::directory_iterator entry(path_through(folder), failure), end; entry != end; entry.increment(failure))
    names.insert(entry->path().filename());
  errno = failure.value();
  check_call(!failure || errno == ENOENT);
  return names;
}

Gate::Gate(const Machine& machine, const Access& access) : is_owner_(access.is_owner), own_{"/proc", "/sys"} {
  if (access.is_owner) writable_ = {"/"};
  // These count as they are spelt, since their user may be able to put a link in their place.
  for (const fs::path folder : access.writable) writable_.push_back(folder.lexically_normal());
  readable_ = writable_;
  for (const fs::path folder : access.readable) readable_.push_back(folder.lexically_normal());
  for (const fs::path& path : machine.own) {
    std::error_code missing;
    if (const fs::path real = fs::canonical(path, missing); !missing) own_.push_back(real);
  }
}

bool Gate::is_the_clusters(const fs::path& folder) {
  if (cleared_.contains(folder)) return false;
  if (is_marked_as_the_clusters(folder)) return true;
  cleared_.insert(folder);
  return false;
}

/// NFS remembers for up to a minute what a name led to, or that it led nowhere, unless its folder is opened.
void Gate::refresh(const fs::path& folder) {
  if (!folder.has_relative_path() || !refreshed_.insert(folder).second) return;
  refresh(folder.parent_path());
  try_open(folder, O_RDONLY | O_DIRECTORY);
}

/// With FUSE, "no such file" outlasts even that, and an absent chunk would read as fill values.
void Gate::expect_unlisted(const Descriptor& folder, const fs::path& path) {
  struct statfs system {};
  if (fstatfs(folder.get(), &system) != 0 || system.f_type != FUSE_SUPER_MAGIC) return;
  if (!listings_.contains(path.parent_path())) listings_.emplace(path.parent_path(), names_in(folder));
  if (listings_.at(path.parent_path()).contains(path.filename())) {
    fail(ErrorKind::unavailable, "its file system lists `{}`, but for now says that there is no such file",
         path.filename().string());
  }
}

Descriptor Gate::find(const fs::path& path, const Paths& allowed) {
  refresh(path.parent_path());
  Descriptor found = try_open(path, O_PATH);
  if (!found) {
    // Why it failed is only for those who may look there.
    const int number = errno;
    if (is_owner_ && is_there(path)) fail(ErrorKind::not_found, "a link to it is broken");
    if (!path.has_relative_path() || is_there(path)) refuse_as_unlisted();
    const Descriptor folder = find(path.parent_path(), allowed);
    errno = number;
    check_call(number == ENOENT);
    if (folder) expect_unlisted(folder, path);
    return found;
  }
  const fs::path real = real_path_of(found);
  if (real.empty() || !lies_in_any(real, allowed)) refuse_as_unlisted();
  if (lies_in_any(real, own_) || is_the_clusters(S_ISDIR(mode_of(found)) ? real : real.parent_path())) refuse_as_own();
  const auto opens_it = [&](const std::string& listed) {
    return lies_in_any(real, {listed}) && !is_private_to_the_cluster(found, real, listed, path);
  };
  if (!is_owner_ && std::ranges::none_of(allowed, opens_it))
    fail(ErrorKind::denied,
         "only the cluster's account may read it, so it may be among the cluster's own files; if it isn't, let its "
         "group read it");
  return found;
}

Descriptor Gate::open_to_read(const fs::path& path) {
  const Descriptor found = find(path, readable_);
  if (!found || S_ISDIR(mode_of(found))) return Descriptor();
  require(S_ISREG(mode_of(found)), "it is a pipe, a socket or a device");
  return reopen(found);
}

Descriptor Gate::open_folder_to_write(const fs::path& path) {
  const Descriptor found = find(path, writable_);
  if (!found || !S_ISDIR(mode_of(found))) fail(ErrorKind::not_found, "its folder doesn't exist");
  return reopen(found);
}

}  // namespace loomsplit::files
