#include "cores/roster.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <bit>

#include "base/rounding.h"

namespace loomsplit::cores {
namespace {

using ::testing::ElementsAre;

TEST(Roster, EveryMemberHasOneKeeperWhoIsPresentAndNoneHasTooMany) {
  constexpr uint32_t kThreads = 7;
  for (const uint32_t members : {7, 8, 14, 20}) {
    for (uint32_t present = 1; present < 1U << kThreads; ++present) {
      Roster roster(members, kThreads);
      for (uint32_t thread = 0; thread < kThreads; ++thread) {
        if ((present >> thread & 1) == 0) roster.mark_absent(thread);
      }
      std::vector<int> kept(members);
      for (uint32_t thread = 0; thread < kThreads; ++thread) {
        if ((present >> thread & 1) == 0) continue;
        Roster::View view;
        roster.attend(thread, view);
        ASSERT_LE(view.members.size(), divide_up<uint32_t>(members, std::popcount(present)));
        for (const uint32_t member : view.members) ++kept[member];
      }
      ASSERT_EQ(std::ranges::count(kept, 1), members) << "present: " << present;
    }
  }
}

TEST(Roster, MembersMoveOnlyWhileTheirOwnThreadIsAbsent) {
  Roster roster(4, 4);
  Roster::View first, last;
  roster.attend(3, last);
  roster.mark_absent(3);
  roster.attend(0, first);
  EXPECT_THAT(first.members, ElementsAre(0, 3));
  EXPECT_THAT(first.keepers, ElementsAre(0, 1, 2, 0));

  roster.mark_absent(3);
  EXPECT_TRUE(roster.is_current(first));
  roster.attend(3, last);
  roster.attend(0, first);
  EXPECT_THAT(last.members, ElementsAre(3));
  EXPECT_THAT(first.members, ElementsAre(0));
}

}  // namespace
}  // namespace loomsplit::cores
