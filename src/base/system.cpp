#include "base/system.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <system_error>

#include "base/error.h"

namespace loomsplit {
namespace {

namespace fs = std::filesystem;

/// The least number in the files called `name` of a control group and its ancestors.
uint64_t least_in_group(const fs::path& mount, fs::path group, const char* name) {
  uint64_t least = UINT64_MAX;
  for (;; group = group.parent_path()) {
    if (uint64_t limit = 0; std::ifstream(mount / group.relative_path() / name) >> limit)
      least = std::min(least, limit);
    if (!group.has_relative_path()) return least;
  }
}

}  // namespace

void fail_with_errno(std::string_view action) {
  fail(ErrorKind::unavailable, "can't {}: {}", action, std::generic_category().message(errno));
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

uint64_t memory_limit() {
  uint64_t limit = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  std::ifstream groups("/proc/self/cgroup");
  for (std::string id, controller, group;
       std::getline(groups, id, ':') && std::getline(groups, controller, ':') && std::getline(groups, group);) {
    if (controller.empty()) limit = std::min(limit, least_in_group("/sys/fs/cgroup", group, "memory.max"));
    if (controller == "memory") {
      limit = std::min(limit, least_in_group("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

uint64_t available_memory() {
  std::ifstream figures("/proc/meminfo");
  for (std::string word; figures >> word;) {
    if (uint64_t kib = 0; word == "MemAvailable:" && figures >> kib) return std::min(kib << 10, memory_limit());
  }
  return memory_limit();
}

void reserve_descriptors(int count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const auto last = static_cast<int>(std::min<rlim_t>(count, limit.rlim_cur)) - 1;
  if (const int copy = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last); copy >= 0) ::close(copy);
}

}  // namespace loomsplit
