#include "base/system.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "unit/net/helpers.h"

namespace loomsplit {
namespace {

int room_for_descriptors() {
  std::ifstream status("/proc/self/status");
  int room = 0;
  for (std::string word; status >> word;) {
    if (word == "FDSize:") status >> room;
  }
  return room;
}

auto open_descriptors() { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); }

TEST(System, ReservesDescriptorsUpToTheLimitAndLeavesNoneOpen) {
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit low{.rlim_cur = 1000, .rlim_max = before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  const auto open = open_descriptors();
  reserve_descriptors(4096);
  EXPECT_GE(room_for_descriptors(), 1000);
  EXPECT_EQ(open_descriptors(), open);
  setrlimit(RLIMIT_NOFILE, &before);
}

TEST(System, CountsTheProcessorsThatAGroupAndItsAncestorsPayFor) {
  const ScratchDirectory mount;
  const auto write = [&](const std::string& file, const char* text) {
    std::filesystem::create_directories((mount.path() / file).parent_path());
    std::ofstream(mount.path() / file) << text;
  };
  write("jobs/cpu.max", "250000 100000\n");
  write("jobs/free/cpu.max", "max 100000\n");
  write("jobs/tiny/cpu.max", "10000 100000\n");
  write("cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write("cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write("cpu,cpuacct/old/cpu.cfs_quota_us", "150000\n");
  write("cpu,cpuacct/old/cpu.cfs_period_us", "50000\n");
  EXPECT_EQ(processor_quota("0::/jobs/free\n", mount.path()), 2);
  EXPECT_EQ(processor_quota("0::/jobs/tiny\n", mount.path()), 1);
  EXPECT_EQ(processor_quota("3:cpuset:/jobs\n2:cpu,cpuacct:/old\n0::/\n", mount.path()), 3);
  EXPECT_EQ(processor_quota("2:cpu,cpuacct:/\n0::/\n", mount.path()), UINT64_MAX);
}

}  // namespace
}  // namespace loomsplit
