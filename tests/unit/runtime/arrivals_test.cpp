#include "runtime/arrivals.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace loomsplit::runtime {
namespace {

TEST(Arrivals, ABundleIsWholeWithItsLastNewFragment) {
  std::mt19937 random(1);
  std::array parts{Bytes(2 * plan::kFragmentBytes + 5, 0), Bytes(), Bytes(3, 0), Bytes(2 * plan::kFragmentBytes, 0)};
  std::vector<wire::Fragment> fragments;
  for (uint32_t sender = 0; sender < parts.size(); ++sender) {
    for (char& byte : parts[sender]) byte = static_cast<char>(random());
    for (wire::Fragment next{sender, 0, parts[sender].size()}; next.number == 0 || next.offset() < next.part_bytes;
         ++next.number)
      fragments.insert(fragments.end(), 2, next);
  }
  Bytes room(8 * bundle_words(4, 4 * plan::kFragmentBytes + 8), 0);
  Buffer buffer{.data = room.data()};
  Arrivals arrivals;
  for (int trial = 0; trial < 50; ++trial) {
    std::ranges::fill(room, '?');
    std::ranges::shuffle(fragments, random);
    std::set<std::pair<uint32_t, uint32_t>> seen;
    for (const wire::Fragment& fragment : fragments) {
      seen.emplace(fragment.sender, fragment.number);
      const ByteView data = ByteView(parts[fragment.sender]).substr(fragment.offset(), plan::kFragmentBytes);
      const bool is_whole = arrivals.add({}, 0, room.size(), 4, fragment, data, [&] { return &buffer; }) &&
                            arrivals.take({}, 0, 4, [](size_t) {}) != nullptr;
      ASSERT_EQ(is_whole, 2 * seen.size() == fragments.size());
      if (is_whole) break;
    }
    for (size_t sender = 0; sender < parts.size(); ++sender) ASSERT_TRUE(bundle_part(room, sender) == parts[sender]);
  }
}

}  // namespace
}  // namespace loomsplit::runtime
