#include "launch/etcd_release.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "launch/etcd_command.h"

namespace loomsplit::launch {
namespace {

using testing::Contains;
using testing::HasSubstr;

auto says(const char* text) { return testing::ThrowsMessage<Error>(HasSubstr(text)); }

TEST(EtcdRelease, DataMovesUpOneSeriesAtATime) {
  EXPECT_FALSE(converts({3, 5, 16}, {3, 5, 30}));
  EXPECT_TRUE(converts({3, 5, 16}, {3, 4, 23}));
  EXPECT_TRUE(converts({3, 6, 1}, {3, 5, 26}));
  EXPECT_TRUE(converts({3, 7, 0}, {3, 6, 1}));
  EXPECT_THAT([] { converts({3, 4, 23}, {3, 5, 16}); }, says("install 3.5 again"));
  EXPECT_THAT([] { converts({3, 6, 1}, {3, 4, 23}); }, says("upgrade to 3.5 first"));
  EXPECT_THAT([] { converts({3, 6, 1}, {3, 5, 16}); }, says("under 3.5.26"));
}

TEST(EtcdRelease, FlagsHaveTheNamesThatTheReleaseKnows) {
  const Config config{.name = "a", .coordinators = {{"a", "127.0.0.1"}}};
  const auto flags = [&](EtcdRelease release) { return etcd_command({"etcd", release}, config, {}, "log").arguments; };
  EXPECT_THAT(flags({3, 5, 30}), Contains("--experimental-peer-skip-client-san-verification"));
  EXPECT_THAT(flags({3, 7, 1}), Contains("--peer-skip-client-san-verification"));
  EXPECT_THAT(flags({3, 7, 1}), testing::Each(testing::Not(HasSubstr("experimental"))));
}

}  // namespace
}  // namespace loomsplit::launch
