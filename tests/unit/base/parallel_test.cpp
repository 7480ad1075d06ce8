#include "base/parallel.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace loomsplit {
namespace {

TEST(ParallelFor, DoesEachOnceAndPassesOnAFailure) {
  std::vector<int> done(100);
  parallel_for(done.size(), 4, [&](size_t i) { ++done[i]; });
  EXPECT_THAT(done, testing::Each(1));
  EXPECT_THAT([] { parallel_for(100, 4, [](size_t i) { require(i != 57, "at {}", i); }); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("at 57")));
}

}  // namespace
}  // namespace loomsplit
