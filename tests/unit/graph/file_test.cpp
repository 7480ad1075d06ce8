#include "graph/file.h"

#include "graph/text.h"
#include "unit/graph/example.h"

namespace loomsplit {
namespace {

TEST(GraphFile, RoundTrips) {
  const Bytes file = save_graph(example_graph());
  EXPECT_EQ(to_string(load_graph(file)), to_string(example_graph()));
  EXPECT_EQ(save_graph(load_graph(file)), file);
}

TEST(GraphFile, NoticesEveryCutAndEveryFlippedBit) {
  const Bytes file = save_graph(example_graph());
  for (size_t size = 1; size < file.size(); ++size) {
    EXPECT_THAT([&] { load_graph(file.substr(0, size)); }, is_rejected("truncated"));
  }
  for (size_t bit = 0; bit < 8 * file.size(); ++bit) {
    Bytes damaged = file;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_THROW(load_graph(damaged), Error);
  }
}

TEST(GraphFile, RefusesOtherFilesAndNewerVersions) {
  EXPECT_THAT([] { load_graph(""); }, is_rejected("empty"));
  EXPECT_THAT([] { load_graph("PK\3\4"); }, is_rejected("not a Loomsplit graph"));
  Bytes file = save_graph(example_graph());
  file[8] = 2;
  EXPECT_THAT([&] { load_graph(file); }, is_rejected("version 2, but this Loomsplit reads version 1; upgrade"));
}

}  // namespace
}  // namespace loomsplit
