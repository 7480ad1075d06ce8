#include "worker/errand_turns.h"

#include <gtest/gtest.h>

namespace loomsplit::worker {
namespace {

using protocol::ErrandPulse;

class Turns : public testing::Test {
 protected:
  bool gets_turn(const std::string& user, const std::string& storage, const std::stop_token& caller = {}) {
    try {
      places_.emplace_back(turns_, user, storage, caller).await_turn([looks = 0]() mutable {
        require(++looks < 2, "");
      });
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  ErrandTurns turns_;
  std::list<ErrandTurns::Place> places_;
};

TEST_F(Turns, EveryQueueGetsOnWhileAnotherIsStuck) {
  for (size_t each = 0; each < ErrandTurns::kUsualAtOnce; ++each) EXPECT_TRUE(gets_turn("ada", "hung"));
  EXPECT_FALSE(gets_turn("ada", "hung"));
  EXPECT_TRUE(gets_turn("ada", "sound"));
  EXPECT_TRUE(gets_turn("bob", "hung"));
}

TEST_F(Turns, NoUserTakesAllWithManyStorages) {
  size_t taken = 0;
  while (gets_turn("ada", std::to_string(taken))) ++taken;
  EXPECT_EQ(taken, ErrandTurns::kMostAUser);
  EXPECT_TRUE(gets_turn("bob", "0"));
}

TEST_F(Turns, AWaitCountsAsProgressOnlyBehindWorkThatMoves) {
  const std::stop_source first, last;
  gets_turn("ada", "", first.get_token());
  while (gets_turn("ada", "")) continue;
  gets_turn("ada", "", last.get_token());
  EXPECT_EQ(turns_.pulse_of(last.get_token()), ErrandPulse::still);
  places_.front().note_progress();
  EXPECT_EQ(turns_.pulse_of(first.get_token()), ErrandPulse::moving);
  EXPECT_EQ(turns_.pulse_of(last.get_token()), ErrandPulse::waiting);
}

}  // namespace
}  // namespace loomsplit::worker
