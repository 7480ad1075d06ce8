#include "cores/shifts.h"

#include <gtest/gtest.h>

#include "cores/tuning.h"

namespace loomsplit::cores {
namespace {

using namespace std::chrono_literals;

class ShiftsTest : public ::testing::Test {
 protected:
  /// Until the next review, the thread takes steps of this length for 3 ms, and is then `away`.
  void play(Duration step, Duration away, int preemptions) {
    while (!shifts_.is_review_due()) {
      for (const Instant end = now_ + 3ms; now_ < end; now_ += step, usage_.running += step) shifts_.note_span(step);
      shifts_.note_span(away);
      now_ += away;
      usage_.preemptions += preemptions;
    }
    shifts_.review(now_, usage_);
  }

  Duration sit_out_the_spell() {
    const Instant start = now_;
    while (shifts_.is_crowded(now_)) now_ += 1ms;
    return now_ - start;
  }

  const Instant origin_{1h + 123us};
  Instant now_ = origin_;
  Shifts shifts_{origin_};
  Shifts::Usage usage_;
};

TEST_F(ShiftsTest, BesideABusyProgramItSleepsUntilTheTeamsNextPeriod) {
  EXPECT_FALSE(shifts_.off_until(now_ + kShift));
  play(10us, 3ms, 1);
  const Instant period = origin_ + ((now_ - origin_) / kShiftPeriod + 1) * kShiftPeriod;
  EXPECT_FALSE(shifts_.off_until(period + kShift - 1us));
  EXPECT_EQ(shifts_.off_until(period + kShift), period + kShiftPeriod);
}

TEST_F(ShiftsTest, SpellsGrowOnlyWhileTheProgramStays) {
  Duration spell{};
  for (int round = 0; round < 8; ++round) {
    play(10us, 3ms, 1);
    spell = sit_out_the_spell();
  }
  EXPECT_GT(spell, kLongestSpell / 2);
  EXPECT_LE(spell, kLongestSpell);
  for (int round = 0; round < 8; ++round) play(10us, 0ms, 0);
  EXPECT_FALSE(shifts_.is_crowded(now_));
  play(10us, 3ms, 1);
  EXPECT_LT(sit_out_the_spell(), 2 * kShortestSpell);
}

TEST_F(ShiftsTest, NoneForAHostThatTakesTheCoreNorForBriefVisitorsNorForLongSteps) {
  play(10us, 3ms, 0);
  EXPECT_FALSE(shifts_.is_crowded(now_));
  play(10us, 900us, 5);
  EXPECT_FALSE(shifts_.is_crowded(now_));
  play(3ms, 3ms, 1);
  EXPECT_FALSE(shifts_.is_crowded(now_));
}

}  // namespace
}  // namespace loomsplit::cores
