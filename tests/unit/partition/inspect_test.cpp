#include <gtest/gtest.h>

#include <limits>
#include <numeric>

#include "partition/layout/indices.h"

namespace loomsplit::partition {
namespace {

template <class Index>
void expect_one_odd_index_to_be_seen(DType dtype) {
  constexpr Index kSize = 600;
  for (const size_t place : {0, 255, 256, 257, 511, 512, 599}) {
    const auto inspect_with = [&](Index odd) {
      std::vector<Index> all(kSize);
      std::iota(all.begin(), all.end(), 0);
      all[place] = odd;
      const auto found = Indices::inspect(dtype, {reinterpret_cast<char*>(all.data()), kSize * sizeof odd}, kSize);
      return !found ? "outside" : found->counts_from_end() ? "negative" : found->is_sorted() ? "sorted" : "unsorted";
    };
    EXPECT_STREQ(inspect_with(static_cast<Index>(place)), "sorted");
    EXPECT_STREQ(inspect_with(place < 300 ? kSize - 1 : 0), "unsorted");
    EXPECT_STREQ(inspect_with(-kSize), "negative");
    for (const Index odd : {kSize, -kSize - 1, std::numeric_limits<Index>::min(), std::numeric_limits<Index>::max()})
      EXPECT_STREQ(inspect_with(odd), "outside");
  }
}

TEST(Indices, OneThatIsOddIsSeenWhereverItLies) {
  expect_one_odd_index_to_be_seen<int32_t>(DType::int32);
  expect_one_odd_index_to_be_seen<int64_t>(DType::int64);
}

}  // namespace
}  // namespace loomsplit::partition
