#include "files/signature.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include "files/gate.h"

namespace loomsplit::files {
namespace {

constexpr const char* kAttribute = "user.loomsplit";

/// Never 0, which every file has where times are whole seconds.
long nanoseconds_for(const std::string& signature) {
  return static_cast<long>(1 + XXH3_64bits(signature.data(), signature.size()) % 999'999) * 1000;
}

}  // namespace

void try_to_sign(const Descriptor& file, const std::string& signature) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || S_ISLNK(status.st_mode)) return;
  if (setxattr(path_through(file).c_str(), kAttribute, signature.data(), signature.size(), 0) == 0) return;
  const timespec times[] = {{0, UTIME_OMIT}, {status.st_mtim.tv_sec, nanoseconds_for(signature)}};
  utimensat(AT_FDCWD, path_through(file).c_str(), times, 0);
}

bool has_attribute(const Descriptor& file) { return getxattr(path_through(file).c_str(), kAttribute, nullptr, 0) >= 0; }

bool bears_signature(const Descriptor& file, const std::string& signature) {
  std::string found(signature.size(), '\0');
  if (getxattr(path_through(file).c_str(), kAttribute, found.data(), found.size()) >= 0 || errno == ERANGE)
    return found == signature;
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_mtim.tv_nsec == nanoseconds_for(signature);
}

}  // namespace loomsplit::files
