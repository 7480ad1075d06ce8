#include "base/system.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <system_error>

#include "base/error.h"

namespace loomsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kGroupsMount = "/sys/fs/cgroup";

std::string own_groups() {
  return std::string(std::istreambuf_iterator<char>(std::ifstream("/proc/self/cgroup").rdbuf()), {});
}

/// The least that `read` finds in the folders of a process's control groups and their ancestors: those of version 2,
/// and those of version 1 for that controller.
uint64_t least_in_groups(const std::string& groups, const fs::path& mount, const std::string& controller,
                         uint64_t (*read)(const fs::path& folder)) {
  uint64_t least = UINT64_MAX;
  std::istringstream lines(groups);
  for (std::string id, controllers, name;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, name);) {
    if (!controllers.empty() && ("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
    for (fs::path group = name;; group = group.parent_path()) {
      least = std::min(least, read(mount / controllers / group.relative_path()));
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

uint64_t memory_of_group(const fs::path& folder) {
  uint64_t bytes = 0;
  const bool limited =
      std::ifstream(folder / "memory.max") >> bytes || std::ifstream(folder / "memory.limit_in_bytes") >> bytes;
  return limited ? bytes : UINT64_MAX;
}

/// Rounded down, since workers poll: one too many would spend the others' time.
uint64_t processors_of_group(const fs::path& folder) {
  int64_t quota = 0, period = 0;
  if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
    std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
    std::ifstream(folder / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::max<int64_t>(quota / period, 1) : UINT64_MAX;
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

uint64_t processor_quota(const std::string& groups, const std::string& mount) {
  return least_in_groups(groups, mount, "cpu", processors_of_group);
}

uint32_t processor_count() {
  static const uint64_t quota = processor_quota(own_groups(), kGroupsMount);
  cpu_set_t allowed;
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  return std::min<uint64_t>(quota, known ? CPU_COUNT(&allowed) : sysconf(_SC_NPROCESSORS_ONLN));
}

uint64_t memory_limit() {
  const uint64_t physical = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(physical, least_in_groups(own_groups(), kGroupsMount, "memory", memory_of_group));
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
