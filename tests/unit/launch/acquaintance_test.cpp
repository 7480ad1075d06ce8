#include "launch/acquaintance.h"

#include <gtest/gtest.h>

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

/// "b" has just heard "a" end.
struct AfterAFarewell : testing::Test {
  AfterAFarewell() {
    hear_answer(running, now);
    hear(farewell);
  }

  void hear(const MemberState& peer) { known.hear({.name = "b", .running = true}, peer, now); }
  void hear_answer(const MemberState& peer, Instant asked_at) {
    hear(peer);
    known.note_answer({.name = "b", .running = true}, peer, asked_at);
  }
  bool vouches_for(const std::string& process, LogPosition log_end = {2, 9}, uint64_t term = 3) {
    hear({.log_end = log_end, .term = term, .process = process});
    return known.vouched_process(now) == process;
  }

  const MemberState running{.running = true, .process = "first"};
  const MemberState farewell{.log_end = {2, 9}, .term = 3, .process = "first", .trustee = "b"};
  Acquaintance known;
  Instant now = Instant() + 1h;
};

TEST_F(AfterAFarewell, OnlyTheNextProcessIsVouchedFor) {
  EXPECT_TRUE(vouches_for("second"));
  hear(farewell);
  EXPECT_FALSE(vouches_for("third"));
  EXPECT_FALSE(vouches_for("second"));
}

TEST_F(AfterAFarewell, AShorterLogIsNot) { EXPECT_FALSE(vouches_for("second", {2, 8})); }
TEST_F(AfterAFarewell, AnEarlierTermIsNot) { EXPECT_FALSE(vouches_for("second", {2, 9}, 2)); }

TEST_F(AfterAFarewell, OneToAnotherTrusteeCountsForNothing) {
  hear({.process = "second", .trustee = "c"});
  EXPECT_FALSE(vouches_for("third"));
}

TEST_F(AfterAFarewell, ATrusteeWhoseOwnEtcdHasEndedVouchesNoMore) {
  known.note_end_of_own_etcd();
  EXPECT_FALSE(vouches_for("second"));
}

TEST_F(AfterAFarewell, AMachineThatRefusesStaysInTouch) {
  for (int second = 0; second < 100; ++second) known.note_refusal(now += 1s);
  EXPECT_TRUE(vouches_for("second"));
  EXPECT_FALSE(known.is_followed(now));
}

TEST_F(AfterAFarewell, ASilentMachineDoesNot) {
  EXPECT_TRUE(known.is_followed(now));
  known.note_silence();
  EXPECT_FALSE(known.is_followed(now));
  now += 11s;
  EXPECT_FALSE(vouches_for("second"));
}

TEST_F(AfterAFarewell, WhatLayInASocketDuringAPauseProvesNothing) {
  const Instant before = std::exchange(now, now + 30s);
  hear(running);
  hear_answer(running, before);
  hear(running);
  EXPECT_FALSE(known.is_followed(now));
  hear({.process = "second", .trustee = "b"});
  hear_answer({.process = "third"}, now);
  EXPECT_FALSE(known.is_followed(now));
  EXPECT_FALSE(vouches_for("third"));
  hear_answer({.running = true, .process = "third"}, now);
  EXPECT_TRUE(known.is_followed(now));
}

TEST_F(AfterAFarewell, AGapThatOnlyThePeersClockShowsCountsToo) {
  hear({.now = 2000, .process = "second"});
  EXPECT_TRUE(known.is_followed(now));
  hear({.now = 30'000, .process = "third"});
  EXPECT_FALSE(known.is_followed(now));
}

}  // namespace
}  // namespace loomsplit::launch
