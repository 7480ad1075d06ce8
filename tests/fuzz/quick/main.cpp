// The fuzz targets as a plain test: each on its seeds, and on a fixed series of damaged copies.
#include <gtest/gtest.h>

#include "fuzz/targets.h"
#include "sim/random.h"
#include "transport/frame.h"

namespace loomsplit::fuzz {
namespace {

constexpr int kDamagedCopies = 5000;

Bytes damage(Bytes input, sim::Random& random) {
  for (int64_t edits = random.between(1, 3); edits > 0 && !input.empty(); --edits) {
    const size_t at = random.below(input.size());
    const auto byte = static_cast<char>(random.among<int64_t>({0, 1, 0x7f, 0xff, input[at] + 1, input[at] - 1}));
    const size_t removed = random.among<size_t>({1, 1, 1, 1, 0, 8, input.size()});
    input.replace(at, removed, removed == 8 ? 8 : 1, byte);
  }
  return input;
}

class Fuzz : public testing::TestWithParam<const Target*> {};

TEST_P(Fuzz, TakesItsSeedsAndRefusesDamageCleanly) {
  const Target& target = *GetParam();
  const std::vector<Bytes> seeds = target.seeds();
  ASSERT_FALSE(seeds.empty());
  for (const Bytes& seed : seeds) ASSERT_NO_THROW(target.parse(seed)) << testing::PrintToString(seed);

  sim::Random random(1);
  int refused = 0;
  for (int copy = 0; copy < kDamagedCopies; ++copy) {
    const Bytes input = damage(seeds[random.below(seeds.size())], random);
    ASSERT_NO_THROW(refused += !try_input(target, input)) << testing::PrintToString(input);
  }
  EXPECT_GT(refused, 0);
}

TEST(Found, AStoreRequestOfAnUnknownKindIsRefused) {
  EXPECT_FALSE(try_input(kStore, ByteView("\1\0\0\0\x7f\0\0\0", 8)));
}

TEST(Found, AFrameHeaderAloneTakesLittleMemory) {
  const transport::FrameHeader header{.bytes = uint64_t{1} << 39};
  EXPECT_TRUE(try_input(kFrames, '\xff' + Bytes(transport::bytes_of(header))));
}

INSTANTIATE_TEST_SUITE_P(Parsers, Fuzz, testing::ValuesIn(kTargets),
                         [](const auto& test) { return std::string(test.param->name); });

}  // namespace
}  // namespace loomsplit::fuzz
