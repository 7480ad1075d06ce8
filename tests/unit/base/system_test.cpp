#include "base/system.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <string>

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

}  // namespace
}  // namespace loomsplit
