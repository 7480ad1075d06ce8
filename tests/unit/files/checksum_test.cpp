#include "files/checksum.h"

#include <gtest/gtest.h>

#include <set>

#include "base/error.h"

namespace loomsplit::files {
namespace {

constexpr ByteView kText = "Workers cut an array anywhere, even within a word.";

TEST(Checksum, PartsAddUpWhereverTheyAreCut) {
  for (size_t first = 0; first <= kText.size(); ++first) {
    for (size_t second = first; second <= kText.size(); ++second) {
      Checksum sum = Checksum::of(second, kText.substr(second));
      sum += Checksum::of(0, kText.substr(0, first));
      sum += Checksum::of(first, kText.substr(first, second - first));
      ASSERT_EQ(sum, Checksum::of(0, kText));
    }
  }
}

TEST(Checksum, EveryBitAndEveryPlaceCounts) {
  std::set seen{Checksum::of(0, kText)};
  for (size_t bit = 0; bit < 8 * kText.size(); ++bit) {
    Bytes changed(kText);
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    EXPECT_TRUE(seen.insert(Checksum::of(0, changed)).second);
    EXPECT_TRUE(seen.insert(Checksum::of(bit + 1, kText)).second);
  }
}

TEST(Checksum, StaysAsRunsHaveStoredIt) {
  EXPECT_EQ(to_string(Checksum::of(3, kText)), "fe1de280b8877ed078b84e6401bd1d77");
  EXPECT_EQ(Checksum::parse("fe1de280b8877ed078b84e6401bd1d77"), Checksum::of(3, kText));
  EXPECT_THROW(Checksum::parse("12"), Error);
  EXPECT_EQ(block_bytes_for(uint64_t{16} << 30), 1U << 20);
  EXPECT_EQ(block_bytes_for((uint64_t{16} << 30) + 1), 2U << 20);
}

}  // namespace
}  // namespace loomsplit::files
