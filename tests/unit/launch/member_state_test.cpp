#include "launch/member_state.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "unit/net/helpers.h"

namespace loomsplit::launch {
namespace {

const std::map<std::string, std::string> kFounders = {{"a", "disk-a"}, {"b", "disk-b"}, {"c", "disk-c"}};

MemberState blank(const std::string& name) { return {.name = name, .disk = "disk-" + name}; }
MemberState emptied(const std::string& name) { return {.name = name, .disk = "new-disk-" + name}; }

/// A member as it was when all marks stood at `time`.
MemberState member(const std::string& name, uint64_t time) {
  MemberState state = blank(name);
  state.founders = kFounders;
  state.marks = {{"a", time}, {"b", time}, {"c", time}};
  state.has_log = true;
  state.log_end = {1, name == "a" ? 2 * time + 1 : 2 * time};
  return state;
}

MemberState running(MemberState state) {
  state.running = state.has_voted = true;
  return state;
}

struct World {
  bool majority_works = false;
  bool waited = true;
  bool keeps_crashing = false;
};

StartDecision::Action action(MemberState self, std::vector<MemberState> peers, World world = {}) {
  for (const MemberState& peer : peers) self.hear(peer);
  return decide({self, peers, 3, /*is_extra=*/false, self.name == "a", world.waited, world.keeps_crashing,
                 [&] { return world.majority_works; }, [] { return false; }, /*has_just_begun=*/!world.waited})
      .action;
}

TEST(MemberState, OnlyOneCoordinatorFoundsAndOnlyWhenAllAreSeenEmpty) {
  EXPECT_EQ(action(blank("a"), {blank("b"), blank("c")}), StartDecision::found);
  EXPECT_EQ(action(blank("b"), {blank("a"), blank("c")}), StartDecision::wait);
  EXPECT_EQ(action(blank("a"), {blank("b")}), StartDecision::wait);
}

TEST(MemberState, AFounderFollowsOnlyWithTheDiskThatWasCounted) {
  const MemberState proposer = member("a", 0);
  EXPECT_EQ(action(blank("b"), {proposer, blank("c")}), StartDecision::found);
  EXPECT_EQ(action(emptied("b"), {proposer, blank("c")}), StartDecision::wait);
  // The same disk, rolled back to before its first vote.
  EXPECT_EQ(action(blank("b"), {member("a", 5)}), StartDecision::wait);
}

TEST(MemberState, AFounderThatEtcdRefusesJoinsAfresh) {
  const std::vector peers = {running(member("a", 0)), running(member("c", 0))};
  EXPECT_EQ(action(blank("b"), peers, {.majority_works = true}), StartDecision::found);
  EXPECT_EQ(action(blank("b"), peers, {.keeps_crashing = true}), StartDecision::found);
  EXPECT_EQ(action(blank("b"), peers, {.majority_works = true, .keeps_crashing = true}), StartDecision::rejoin);
}

TEST(MemberState, AFounderThatLostItsFirstLogIsNotMadeAgainBesideOthersThatCanServe) {
  const auto unborn = [](const std::string& name) {
    MemberState state = member(name, 0);
    state.has_log = false;
    return state;
  };
  EXPECT_EQ(action(unborn("b"), {member("a", 0)}), StartDecision::wait);
  EXPECT_EQ(action(unborn("b"), {member("a", 0), member("c", 0)}), StartDecision::wait);
  EXPECT_EQ(action(member("a", 0), {unborn("b"), member("c", 0)}), StartDecision::resume);
  EXPECT_EQ(action(unborn("b"), {running(member("a", 0)), running(member("c", 0))}, {.majority_works = true}),
            StartDecision::rejoin);
  EXPECT_EQ(action(unborn("b"), {member("a", 0), unborn("c")}), StartDecision::found);
}

TEST(MemberState, AnEmptiedMajorityWaits) {
  EXPECT_EQ(action(emptied("a"), {emptied("b"), running(member("c", 9))}), StartDecision::wait);
  EXPECT_EQ(action(emptied("a"), {emptied("b")}), StartDecision::wait);
}

TEST(MemberState, AnEmptyOrOldDiskJoinsAfreshThroughAWorkingMajority) {
  const std::vector<MemberState> peers = {running(member("b", 9)), running(member("c", 9))};
  MemberState without_log = member("a", 9);
  without_log.has_log = false;
  for (const MemberState& self : {emptied("a"), member("a", 8), without_log}) {
    EXPECT_EQ(action(self, peers, {.majority_works = true}), StartDecision::rejoin);
    EXPECT_EQ(action(self, {peers[0]}), StartDecision::wait);
  }
}

TEST(MemberState, IntactDisksResumeOnceAllAnswer) {
  MemberState lagging = member("b", 9);
  lagging.marks["a"] = 7;
  EXPECT_EQ(action(member("a", 9), {lagging, member("c", 9)}, {.waited = false}), StartDecision::resume);
  EXPECT_EQ(action(member("a", 9), {}), StartDecision::wait);
  EXPECT_EQ(action(member("a", 9), {emptied("b")}), StartDecision::wait);
}

TEST(MemberState, BesideAnEmptyDiskOnlyOneThatAPeerHasFollowedResumes) {
  MemberState a = member("a", 9), b = running(member("b", 9));
  EXPECT_EQ(action(a, {b, emptied("c")}), StartDecision::wait);
  b.followed = {"a"};
  EXPECT_EQ(action(member("a", 9), {b, emptied("c")}), StartDecision::resume);
  EXPECT_EQ(action(a, {b}), StartDecision::wait);
}

TEST(MemberState, TwoDisksThatMayBeOldWaitForTheThirdHoweverLong) {
  EXPECT_EQ(action(member("a", 5), {member("b", 5)}), StartDecision::wait);
  EXPECT_EQ(action(member("a", 5), {running(member("b", 5))}), StartDecision::wait);
  EXPECT_EQ(action(member("a", 5), {member("b", 5), member("c", 9)}), StartDecision::wait);
}

TEST(MemberState, OneWitnessNeverSufficesSinceTheOtherTwoMayHaveWorkedUnheard) {
  EXPECT_EQ(action(member("a", 9), {running(member("b", 9))}), StartDecision::wait);
  EXPECT_EQ(action(running(member("a", 9)), {}), StartDecision::wait);
}

TEST(MemberState, WitnessesThatCannotReachEachOtherMayDifferInTheLastSecond) {
  EXPECT_EQ(action(member("a", 9), {running(member("b", 9)), running(member("c", 9))}), StartDecision::wait);
}

TEST(MemberState, TheShortestLogStartsLast) {
  std::vector peers = {member("a", 9), member("c", 9)};
  EXPECT_EQ(action(member("b", 9), peers), StartDecision::wait);
  EXPECT_EQ(action(member("c", 9), {member("a", 9), member("b", 9)}), StartDecision::resume);
  EXPECT_EQ(action(member("b", 9), {running(peers[0]), running(peers[1])}, {.majority_works = true}),
            StartDecision::resume);
  peers[0].failing = true;
  EXPECT_EQ(action(member("b", 9), peers), StartDecision::resume);
}

TEST(MemberState, FourOfFiveDisksLeaveNoDoubt) {
  std::vector peers = {member("b", 9), member("c", 9)};
  EXPECT_FALSE(is_informed(member("a", 9), peers, 5));
  peers.push_back(emptied("d"));
  EXPECT_FALSE(is_informed(member("a", 9), peers, 5));
  peers.back() = member("d", 9);
  EXPECT_TRUE(is_informed(member("a", 9), peers, 5));
}

TEST(MemberState, AnOldDiskVouchesForNobody) {
  EXPECT_EQ(action(member("a", 9), {member("b", 5)}), StartDecision::wait);
}

TEST(MemberState, DataOfAnotherClusterYieldsToTheMajority) {
  MemberState foreign = member("a", 1000);
  foreign.founders["b"] = "earlier-disk";
  EXPECT_EQ(action(foreign, {running(member("b", 9)), running(member("c", 9))}, {.majority_works = true}),
            StartDecision::rejoin);
  EXPECT_FALSE(is_superseded(member("b", 9), std::array{foreign, member("c", 9)}, 3));
}

TEST(MemberState, DataThatCrashesEtcdIsGivenUpOnlyIfTheOthersWork) {
  const std::vector<MemberState> peers = {running(member("b", 9)), running(member("c", 9))};
  EXPECT_EQ(action(member("a", 9), peers, {.majority_works = true, .keeps_crashing = true}), StartDecision::rejoin);
  EXPECT_EQ(action(member("a", 9), peers, {.keeps_crashing = true}), StartDecision::wait);
}

TEST(MemberState, ARecoveryNeverOverridesAWorkingCluster) {
  MemberState self = member("a", 9);
  self.recovering = true;
  EXPECT_EQ(action(self, {emptied("b"), emptied("c")}), StartDecision::recover);
  EXPECT_EQ(action(self, {running(member("b", 9)), running(member("c", 9))}, {.majority_works = true}),
            StartDecision::rejoin);
}

MemberState reaching(const std::string& name, const std::string& process_at_a) {
  MemberState state = running(member(name, 9));
  state.process = name;
  if (!process_at_a.empty()) state.reached["a"] = process_at_a;
  return state;
}

TEST(MemberState, OnlyTheMachineThatANameLeadsToTakesItsPlace) {
  for (MemberState self : {emptied("a"), member("a", 8)}) {
    self.process = "this";
    const auto joins = [&](const std::string& from_b, const std::string& from_c) {
      const std::vector peers = {reaching("b", from_b), reaching("c", from_c)};
      self.hear(peers[0]);
      const bool rejoins = action(self, peers, {.majority_works = true}) == StartDecision::rejoin;
      EXPECT_NE(may_be_replaced(self, peers), rejoins);
      EXPECT_EQ(objection_to_changes(self, peers).empty(), rejoins);
      return rejoins;
    };
    EXPECT_TRUE(joins("this", "this"));
    EXPECT_TRUE(joins("this", ""));
    EXPECT_FALSE(joins("successor", "successor"));
    EXPECT_FALSE(joins("", "")) << "its successor may only be down";
    EXPECT_FALSE(joins("this", "successor"));
  }
}

TEST(MemberState, ACurrentDiskNeedsNobodyToReachIt) {
  const std::vector peers = {reaching("b", ""), reaching("c", "")};
  EXPECT_EQ(action(member("a", 9), peers, {.majority_works = true}), StartDecision::resume);
  MemberState self = running(member("a", 9));
  EXPECT_TRUE(may_be_replaced(self, peers)) << "a successor may have expelled it";
  self.is_accepted = true;
  EXPECT_FALSE(may_be_replaced(self, peers));
}

constexpr int64_t kHour = 3'600'000;

/// Its clock says `now`, and it last worked so long before.
MemberState idle(MemberState state, int64_t for_ms, int64_t now = 100 * kHour) {
  state.now = now;
  state.worked_at = now - for_ms;
  return state;
}

/// After `loomsplit recover`, so long ago.
MemberState commanded(MemberState state, int64_t ago_ms, const std::vector<MemberState>& answers = {}) {
  state.now -= ago_ms;
  const LogSummary log{.last_change = state.last_change,
                       .term_ends = {{state.log_end.term, state.log_end.index}},
                       .change_sums = state.change_sums};
  state.history = recovered_from(state, log, answers, 3);
  state.now += ago_ms;
  state.recovering = state.old = true;
  return state;
}

MemberState joined(MemberState state, const MemberState& source) {
  state.history = source.history;
  state.history.tentative = state.history.awaits_disks = false;
  return state;
}

TEST(History, ARecoveryOutranksOnlyWorkThatItHadHeardOfWhateverTheClocksSay) {
  for (const int64_t clock : {50 * kHour, 100 * kHour, 150 * kHour}) {
    const MemberState self = commanded(idle(member("a", 9), 3 * kHour, clock), 2 * kHour);
    const MemberState stopped = idle(member("b", 9), 3 * kHour), went_on = idle(member("b", 99), kHour);
    EXPECT_EQ(action(self, {stopped, emptied("c")}), StartDecision::recover);
    EXPECT_EQ(action(stopped, {self, emptied("c")}), StartDecision::wait);
    EXPECT_EQ(action(self, {went_on, emptied("c")}), StartDecision::wait);
    EXPECT_EQ(action(went_on, {self, idle(member("c", 99), kHour)}), StartDecision::resume);
    EXPECT_FALSE(would_lose_work(stopped, self));
    EXPECT_TRUE(would_lose_work(went_on, self));
    EXPECT_TRUE(would_lose_work(self, went_on));
  }
}

/// It stopped together with the others. The log of "a" ends at {1, 19}.
MemberState changed_at(const std::string& name, LogPosition change) {
  MemberState state = idle(member(name, 9), kHour);
  state.last_change = change;
  state.log_end = std::max(state.log_end, change);
  return state;
}

TEST(History, ARecoveryYieldsToEachChangeThatItsLogLacksUntilTheOperatorGivesUpThatOne) {
  const MemberState a = changed_at("a", {1, 15});
  MemberState longer = changed_at("b", {1, 15});
  longer.log_end = {2, 30};
  EXPECT_EQ(action(commanded(a, 0), {longer, emptied("c")}), StartDecision::recover);
  EXPECT_FALSE(would_lose_work(longer, commanded(a, 0)));
  for (const MemberState& b : {changed_at("b", {1, 20}), changed_at("b", {2, 17})}) {
    EXPECT_TRUE(outranks(b, commanded(a, 0, {b}))) << "an answer to the command asks the operator nothing";
    MemberState self = commanded(commanded(a, 0), 0);
    EXPECT_EQ(action(self, {member_state_from_json(to_json(b)), emptied("c")}), StartDecision::wait);
    self.hear(b);
    self = member_state_from_json(to_json(commanded(member_state_from_json(to_json(self)), 0)));
    EXPECT_EQ(action(self, {b, emptied("c")}), StartDecision::recover);
    EXPECT_TRUE(would_lose_work(b, self));
    EXPECT_TRUE(outranks(changed_at("b", {2, 21}), self));
  }
}

TEST(History, OfTwoRecoveriesTheOneWithMoreChangesGoesAheadOfTheLater) {
  const MemberState later = commanded(changed_at("a", {1, 15}), 0), fuller = commanded(changed_at("b", {1, 20}), 1000);
  EXPECT_TRUE(outranks(fuller, later));
  EXPECT_FALSE(outranks(later, fuller));
}

TEST(History, ARecoveryYieldsToAChangeInWhosePlaceItsLogHasAnotherOfTheSameTerm) {
  MemberState a = changed_at("a", {1, 17}), b = changed_at("b", {1, 16});
  b.change_sums = {{9, 0}, {15, 1}, {16, 2}};
  for (const ChangeSums& same : {ChangeSums{{15, 1}, {16, 2}, {17, 3}}, {{16, 0}, {17, 3}}}) {
    a.change_sums = same;
    EXPECT_TRUE(outranks(commanded(a, 0), b));
    EXPECT_FALSE(would_lose_work(b, commanded(a, 0)));
  }
  for (const ChangeSums& other :
       {ChangeSums{{15, 1}, {16, 7}, {17, 3}}, {{14, 0}, {17, 3}}, {{9, 0}, {15, 7}, {16, 2}}}) {
    a.change_sums = other;
    MemberState self = member_state_from_json(to_json(commanded(commanded(a, 0), 0)));
    EXPECT_EQ(action(self, {member_state_from_json(to_json(b)), emptied("c")}), StartDecision::wait);
    self.hear(b);
    EXPECT_EQ(action(commanded(self, 0), {b, emptied("c")}), StartDecision::recover);
    EXPECT_TRUE(would_lose_work(b, commanded(self, 0)));
  }
}

MemberState started(MemberState state) {
  state.history = started_by(state);
  state.recovering = state.old = false;
  return running(state);
}

TEST(History, ARecoveryThatAnOldDiskRunsAgainYieldsToTheFirstAndConfirmsNothing) {
  MemberState copy = commanded(idle(member("a", 9), 0), 0);
  MemberState follower = joined(idle(member("b", 20), 0), started(copy));
  copy.now += 1000;
  MemberState repeat = started(copy);
  repeat.marks["a"] = 99;
  repeat.hear(follower);
  EXPECT_NE(objection_to_changes(repeat, {&follower, 1}), "");
  for (const bool tentative : {false, true}) {
    follower.history.tentative = tentative;
    for (const MemberState& old : {copy, repeat}) {
      EXPECT_TRUE(outranks(follower, old));
      EXPECT_FALSE(outranks(old, follower));
    }
  }
}

TEST(History, ADiskThatARepeatedCommandOverrulesKeepsItsLaterRecords) {
  MemberState self = commanded(idle(member("a", 9), 3 * kHour), kHour), served_on = idle(member("b", 99), 2 * kHour);
  served_on.worked_mark = 99;
  served_on.went_on_without = {"a"};
  ASSERT_TRUE(outranks(served_on, self));
  self.hear(served_on);
  self = member_state_from_json(to_json(commanded(self, 0)));
  EXPECT_TRUE(outranks(self, served_on));
  EXPECT_TRUE(would_lose_work(served_on, self));
}

TEST(History, ADiskThatMissedTwoRecoveriesKeepsItsRecords) {
  MemberState self = started(commanded(idle(member("a", 9), 3 * kHour), kHour));
  self.history.tentative = false;
  self.marks["b"] += kRejoinLeap;
  MemberState served_on = idle(member("b", 99), 2 * kHour);
  served_on.worked_mark = 99;
  const MemberState again = commanded(self, 0);
  EXPECT_TRUE(would_lose_work(served_on, again));
  EXPECT_FALSE(would_lose_work(joined(idle(member("c", 9), kHour), self), again));
}

TEST(History, ACommandFromTheFutureOutranksOnlyDisksThatItsMarksShowToHaveStopped) {
  const MemberState self = commanded(idle(member("a", 9), 0), -kHour);
  EXPECT_EQ(action(self, {idle(member("b", 99), 3 * kHour), emptied("c")}), StartDecision::wait);
  EXPECT_EQ(action(self, {idle(member("b", 9), 3 * kHour), emptied("c")}), StartDecision::recover);
}

TEST(History, ARecoveryYieldsToUnheardWorkOfAnyAgeOrHistoryUntilTheOperatorInsists) {
  const MemberState another = started(commanded(idle(member("c", 1), 0), 0));
  for (const int64_t age : {-kHour, int64_t{0}, 2 * kHour}) {
    MemberState went_on = idle(member("b", 99), age), damaged = went_on;
    damaged.old = true;
    for (const MemberState& other : {went_on, damaged, joined(idle(member("b", 5), age), another)}) {
      MemberState self = commanded(idle(member("a", 9), 3 * kHour), kHour);
      EXPECT_TRUE(outranks(other, self));
      EXPECT_FALSE(outranks(self, other));
      self.hear(other);
      EXPECT_TRUE(outranks(other, self));
      self = member_state_from_json(to_json(commanded(self, 0)));
      EXPECT_TRUE(outranks(self, other));
      EXPECT_FALSE(outranks(other, self));
      EXPECT_TRUE(would_lose_work(other, self));
    }
  }
}

TEST(History, ADiskThatHadJustJoinedAfreshHoldsUnheardWorkOnlyIfItsPeersHadGoneOn) {
  const MemberState self = commanded(idle(member("a", 9), kHour), 0);
  const auto fresh = [](uint64_t peers_mark, uint64_t ticks) {
    MemberState state = idle(member("b", peers_mark), kHour);
    state.marks["b"] = 9 + kRejoinLeap + ticks;
    return state;
  };
  EXPECT_TRUE(outranks(self, fresh(10, 4)));
  EXPECT_FALSE(would_lose_work(fresh(10, 1), self));
  for (const MemberState& later : {fresh(99, 1), fresh(10, 9)}) {
    EXPECT_TRUE(outranks(later, self));
    EXPECT_TRUE(would_lose_work(later, self));
  }
}

TEST(History, ARecoveryKnowsTheMarksOfTheLastOneThoughItNeverLearntThatAMajorityHadJoined) {
  MemberState self = started(commanded(idle(member("a", 9), kHour), 0));
  MemberState fellow = joined(idle(member("b", 9 + kRejoinLeap + 50), kHour), self);
  self.marks = fellow.marks;
  for (int command = 0; command < 2; ++command) {
    ++self.now;
    self = member_state_from_json(to_json(commanded(self, 0)));
    EXPECT_TRUE(outranks(self, fellow));
    EXPECT_TRUE(outranks(idle(member("c", 99), kHour), self));
  }
  fellow.marks["b"] += 9;
  EXPECT_TRUE(outranks(fellow, self));
}

TEST(History, InsistingGivesUpNoLaterWorkAndNoneOfAnotherHistory) {
  MemberState self = commanded(idle(member("a", 9), 0), 0);
  self.hear(idle(member("b", 99), kHour));
  self = commanded(self, 0);
  EXPECT_TRUE(outranks(idle(member("b", 100), kHour), self));
  EXPECT_TRUE(outranks(joined(idle(member("b", 50), kHour), commanded(idle(member("c", 1), 0), 0)), self));
}

TEST(History, OfTwoRecoveriesTheOneWithUnheardWorkGoesAheadUntilTheOperatorInsists) {
  MemberState abandoned = commanded(idle(member("a", 9), 0, 124 * kHour), 0);
  const MemberState newer = member_state_from_json(to_json(commanded(idle(member("b", 99), 0), 0)));
  EXPECT_TRUE(outranks(newer, abandoned));
  EXPECT_FALSE(outranks(abandoned, newer));
  abandoned.hear(newer);
  abandoned = commanded(abandoned, 0);
  EXPECT_TRUE(outranks(abandoned, newer));
  EXPECT_FALSE(outranks(newer, abandoned));
}

TEST(History, ARecoveryYieldsToThoseThatWereStartedWithoutItUntilTheOperatorInsists) {
  MemberState self = commanded(idle(member("a", 9), 2 * kHour), 0), other = idle(member("b", 11), kHour);
  other.worked_mark = 10;
  other.went_on_without = {"c"};
  EXPECT_TRUE(outranks(self, other));
  other.went_on_without = {"a"};
  EXPECT_TRUE(outranks(other, self));
  EXPECT_TRUE(would_lose_work(other, self));
  self.marks["b"] += kRejoinLeap;
  EXPECT_TRUE(outranks(other, commanded(self, 0)));
  self.hear(other);
  EXPECT_TRUE(outranks(other, self));
  EXPECT_TRUE(outranks(commanded(self, 0), other));
}

TEST(History, ARecoveryYieldsToAMajorityThatServedAtItsCommandWhateverTheClocksSay) {
  const MemberState source = idle(member("a", 9), 0), b = member("b", 9), c = member("c", 9);
  for (const int64_t seeming_age : {-kHour, int64_t{0}, kHour}) {
    const MemberState self = commanded(source, seeming_age, {running(b), running(c)}), stopped = idle(b, 2 * kHour);
    EXPECT_TRUE(outranks(stopped, self));
    EXPECT_FALSE(outranks(self, stopped));
    EXPECT_TRUE(would_lose_work(stopped, self));
    EXPECT_TRUE(outranks(commanded(self, 0), stopped));
  }
}

TEST(History, ARecoveryYieldsToAMinorityThatAnsweredItsCommandOnlyIfThatHasWorkedSince) {
  MemberState other = idle(member("b", 99), kHour);
  other.worked_mark = 50;
  const MemberState self = commanded(idle(member("a", 9), 0), 0, {running(other)});
  EXPECT_TRUE(outranks(self, other));
  ++other.worked_mark;
  EXPECT_TRUE(outranks(other, self));
  EXPECT_FALSE(outranks(self, other));
}

TEST(History, WorkThatARecoveredDiskNeverHeardOfIsKeptWhateverTheClocksSay) {
  const MemberState self = commanded(idle(member("a", 9), 2 * kHour), 0);
  MemberState other = idle(member("b", 99), kHour);
  other.worked_mark = 10;
  EXPECT_FALSE(would_lose_work(other, self));
  other.worked_mark = 99;
  EXPECT_TRUE(would_lose_work(other, self));
}

TEST(History, AnOperatorCanInsistAfterAFastClockWasSetRight) {
  MemberState self = idle(member("a", 9), 0, 101 * kHour);
  self.hear(idle(member("b", 9), 0, 100 * kHour));
  const MemberState other = idle(member("b", 17), 10'000, 100 * kHour + 18'000);
  self.now = other.now;
  self = commanded(self, 0);
  self.hear(other);
  EXPECT_EQ(action(commanded(self, 0), {other, emptied("c")}), StartDecision::recover);
}

TEST(History, NobodyWaitsForARecoveryThatOneOfItsFellowsHasOvertaken) {
  const MemberState recovered = commanded(idle(member("a", 9), 2 * kHour), kHour);
  MemberState noted = idle(member("b", 20), 0), not_yet = idle(member("c", 20), 2 * kHour);
  not_yet.worked_mark = 9;
  EXPECT_EQ(action(recovered, {noted, not_yet}), StartDecision::wait);
  EXPECT_EQ(action(noted, {recovered, not_yet}), StartDecision::resume);
  EXPECT_EQ(action(not_yet, {recovered, noted}), StartDecision::resume);
}

TEST(History, TheLaterRecoveryWinsThoughTheOthersClockIsFast) {
  MemberState fast = idle(member("a", 9), 0, 124 * kHour), right = idle(member("b", 9), 0);
  fast.hear(right);
  right.hear(fast);
  EXPECT_TRUE(outranks(commanded(right, 0), commanded(fast, kHour)));
}

TEST(History, OfTwoRecoveriesExactlyOneGoesAhead) {
  const MemberState a = commanded(idle(member("a", 9), kHour), 0), b = commanded(idle(member("b", 9), kHour), 0);
  EXPECT_NE(action(a, {b, emptied("c")}), action(b, {a, emptied("c")}));
  EXPECT_NE(outranks(a, b), outranks(b, a));
}

TEST(History, ADiskThatMissedARestoreCondemnsNobodyThoughItsMarksAndClockWereAhead) {
  const MemberState earlier = commanded(idle(member("a", 9), 0, 124 * kHour), 0);
  const MemberState restore = commanded(idle(member("a", 9), 9 * kHour), kHour);
  const MemberState a = joined(idle(member("a", 20), 0), restore), b = joined(idle(member("b", 20), 0), restore);
  for (const int64_t idle_ms : {2 * kHour, -24 * kHour}) {
    const MemberState missed = joined(idle(member("c", uint64_t{1} << 40), idle_ms), earlier);
    EXPECT_FALSE(is_superseded(running(a), std::array{running(b), missed}, 3));
    MemberState follower = running(b);
    follower.followed = {"a"};
    EXPECT_EQ(action(a, {follower, missed}), StartDecision::resume);
    EXPECT_EQ(action(missed, {running(a), running(b)}, {.majority_works = true}), StartDecision::rejoin);
    EXPECT_TRUE(would_lose_work(missed, a));
  }
}

TEST(History, ABareMajorityBesideAnUnrelatedHistoryWaitsWhateverTheClocksSayUntilTheOperatorChooses) {
  const MemberState first = commanded(idle(member("a", 9), 0), 3 * kHour);
  const MemberState second = commanded(idle(member("c", 9), 0), 2 * kHour);
  const MemberState missed = joined(idle(member("a", 20), kHour), first);
  const MemberState went_back = joined(idle(member("b", 20), kHour), first);
  for (const int64_t seeming_age : {-kHour, int64_t{0}, 2 * kHour}) {
    MemberState newest = joined(idle(member("c", 30), seeming_age), second);
    EXPECT_EQ(action(missed, {went_back, newest}), StartDecision::wait);
    EXPECT_EQ(action(went_back, {running(missed), newest}), StartDecision::wait);
    EXPECT_EQ(action(missed, {went_back, emptied("c")}), StartDecision::wait) << "so that is no way out";
    MemberState chosen = missed;
    chosen.hear(newest);
    EXPECT_EQ(action(commanded(chosen, 0), {went_back, newest}), StartDecision::recover);
    for (const MemberState& other : {missed, went_back}) newest.hear(other);
    newest = commanded(member_state_from_json(to_json(newest)), 0);
    EXPECT_EQ(action(newest, {missed, went_back}), StartDecision::recover);
    EXPECT_TRUE(would_lose_work(missed, newest));
  }
}

TEST(History, ThreeOfFourGoOnBesideAnUnrelatedHistory) {
  const MemberState restore = commanded(idle(member("a", 9), 0), kHour);
  const auto restored = [&](const std::string& name) { return joined(idle(member(name, 20), 0), restore); };
  const MemberState self = restored("a");
  const std::array peers{restored("b"), restored("d"),
                         joined(idle(member("c", 30), 2 * kHour), commanded(idle(member("c", 9), 0), 3 * kHour))};
  const Situation now{.self = self, .peers = peers, .voters = 4, .others_commit = [] { return false; }};
  EXPECT_EQ(decide(now).action, StartDecision::resume);
}

TEST(History, DisksThatWereRolledBackToBeforeARecoveryWait) {
  const MemberState c = joined(idle(member("c", 9), kHour), commanded(idle(member("a", 9), 3 * kHour), 2 * kHour));
  EXPECT_EQ(action(idle(member("a", 9), 0), {idle(member("b", 9), 0), c}), StartDecision::wait);
}

TEST(History, ARecoveryIsNotRepeatedByADiskThatWentBackToBeforeItsStart) {
  const MemberState source = commanded(idle(member("a", 9), kHour), kHour);
  EXPECT_EQ(action(source, {joined(member("b", 99), source), joined(member("c", 99), source)}), StartDecision::wait);
}

TEST(History, ChangesWaitUntilARecoveryHasAMajority) {
  MemberState source = running(commanded(idle(member("a", 9), kHour), 0));
  source.old = source.recovering = true;
  EXPECT_NE(objection_to_changes(source, {}), "");
  source.old = source.recovering = false;
  const MemberState before = idle(member("b", 9), kHour);
  EXPECT_NE(objection_to_changes(source, {}), "");
  EXPECT_NE(objection_to_changes(before, std::array{source}), "");
  EXPECT_EQ(objection_to_changes(source, std::array{joined(before, source)}), "");
  EXPECT_EQ(objection_to_changes(running(idle(before, 0)), std::array{source}), "");
}

TEST(History, ChangesWaitUntilAMajorityHasSavedThatTheRecoveryIsSettled) {
  MemberState source = started(commanded(idle(member("a", 9), kHour), 0)), fellow = running(member("b", 9));
  fellow.history = source.history;
  fellow.history = settled(fellow, std::array{source}, 3);
  fellow.is_settled_on_disk = true;
  source.hear(fellow);
  ASSERT_FALSE(source.history.tentative);
  fellow.history = settled(fellow, std::array{source}, 3);
  for (const MemberState& self : {source, fellow, idle(member("c", 9), kHour)})
    EXPECT_NE(objection_to_changes(self, std::array{source, fellow}), "") << self.name;
  EXPECT_TRUE(settled(source, std::array{fellow}, 5).awaits_disks);

  source.history = settled(source, std::array{fellow}, 3);
  fellow.hear(member_state_from_json(to_json(source)));
  EXPECT_EQ(objection_to_changes(fellow, {}), "");
}

TEST(History, ARecoveryThatIsOvertakenTakesNoChangeUntilItsEtcdHasEnded) {
  MemberState source = commanded(idle(member("a", 9), 2 * kHour), kHour);
  source.process = "this";
  const std::array others{idle(reaching("b", "this"), 0), idle(reaching("c", "this"), 0)};
  source.recovering = true;
  EXPECT_NE(objection_to_changes(source, others), "");
  source.recovering = false;
  EXPECT_NE(objection_to_changes(running(source), others), "");
  EXPECT_EQ(objection_to_changes(source, others), "");
}

TEST(LogSeal, AFailedReadIsNoProofOfDamage) {
  const ScratchDirectory scratch;
  std::filesystem::create_directory(scratch.path() / "0.wal");  // It opens, and can't be read.
  EXPECT_THROW((LogSeal{"0.wal", 8}.holds(scratch.path())), Error);
}

TEST(MemberState, RefusesANewerOrDamagedRecord) {
  EXPECT_EQ(member_state_from_json(to_json(member("a", 9))).marks, member("a", 9).marks);
  EXPECT_THROW(member_state_from_json(R"({"version": 2})"), Error);
  EXPECT_THROW(member_state_from_json("{"), Error);
}

TEST(MemberState, ThatOfARecoveredClusterOfRelease030OpensAndStaysReadableThere) {
  const MemberState state = member_state_from_json(
      R"x({"build":"","checksum":546306014,"disk":"3519d5ce69badc8a","etcd":"3.4.23","failing":false,"founders)x"
      R"x(":{"127.243.199.1":"32bc17ce28330cdf","127.243.199.2":"3519d5ce69badc8a","127.243.199.3":"88a9db3225)x"
      R"x(379587"},"has_log":false,"has_started":false,"has_voted":false,"history":{"ancestors":[""],"commande)x"
      R"x(d_at":1799423340103,"first_mark":3864232198479544320,"id":"000001a2f5fd2e0a-127.243.199.1","marks_be)x"
      R"x(fore":{"127.243.199.1":1},"tentative":false},"learner":0,"leaving":false,"log_end":{"index":0,"term")x"
      R"x(:0},"marks":{"127.243.199.1":3864232198479544322,"127.243.199.2":3864232198480592898,"127.243.199.3")x"
      R"x(:3864232198480592896},"name":"127.243.199.2","now":0,"old":false,"recovering":false,"running":false,)x"
      R"x("seal":{"bytes":4456,"crc":1417016667,"file":"0000000000000000-0000000000000000.wal"},"trouble":"",")x"
      R"x(version":1,"worked_at":1799423342508})x");
  EXPECT_EQ(state.history.id, "000001a2f5fd2e0a-127.243.199.1");
  EXPECT_EQ(state.mark_of(state.name), 3864232198480592898);
  EXPECT_NE(to_json(state).find("first_mark"), std::string::npos);
}

TEST(MemberState, EveryFlippedBitIsDamage) {
  const std::string whole = to_json(member("a", 9));
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string text = whole;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
    try {
      member_state_from_json(text);
      ADD_FAILURE() << text;
    } catch (const Error& error) {
      EXPECT_EQ(error.kind(), ErrorKind::invalid) << text;
    }
  }
}

TEST(ExtraVoter, ThreeLetARecoveryThatStartsAtTheSameTimeBeHeardFirst) {
  const MemberState a = member("a", 9), b = member("b", 9), c = member("c", 9);
  const auto verdict = [&](const std::vector<MemberState>& peers, bool has_just_begun) {
    const auto never = [] { return false; };
    return decide({.self = a, .peers = peers, .voters = 4, .others_commit = never, .has_just_begun = has_just_begun});
  };
  EXPECT_EQ(verdict({b, c}, true).action, StartDecision::wait);
  EXPECT_EQ(verdict({running(b), c}, true).action, StartDecision::resume);
  EXPECT_EQ(verdict({b, c}, false).action, StartDecision::resume);
}

TEST(ExtraVoter, TheLongestLogStartsThoughTwoRunSinceALearnerMayRefuseThemItsVote) {
  const MemberState self = member("a", 9);
  std::vector peers = {running(member("b", 9)), running(member("c", 9)), running(member("d", 9))};
  for (MemberState& peer : peers) peer.voters = {1, 2, 3, 4};
  peers[2].learner = 4;
  peers[2].log_end = self.log_end;
  const Situation now{.self = self, .peers = peers, .voters = 4, .others_commit = [] { return false; }};
  EXPECT_EQ(decide(now).action, StartDecision::resume);
  ++peers[2].log_end.index;
  EXPECT_EQ(decide(now).action, StartDecision::wait);
}

TEST(ExtraVoter, CoordinatorsRestartForItInTurn) {
  std::vector peers = {running(member("a", 9)), running(member("c", 9))};
  EXPECT_FALSE(may_restart_for_voter(member("b", 9), peers, 3));
  peers[0].expects_voter = true;
  EXPECT_TRUE(may_restart_for_voter(member("b", 9), peers, 3));
  peers.pop_back();
  EXPECT_FALSE(may_restart_for_voter(member("b", 9), peers, 3));
}

TEST(ExtraVoter, FiveRestartForItOnlyWhileAllRun) {
  std::vector peers = {running(member("b", 9)), running(member("c", 9)), running(member("d", 9))};
  EXPECT_FALSE(may_restart_for_voter(member("a", 9), peers, 5));
  peers.push_back(running(member("e", 9)));
  EXPECT_TRUE(may_restart_for_voter(member("a", 9), peers, 5));
}

TEST(ExtraVoter, ASixthAnnouncesItselfOnlyOnceNoCoordinatorHasAnEarlierRelease) {
  std::vector<MemberState> answers;
  EXPECT_TRUE(may_announce_itself(blank("d"), answers, 3));
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    EXPECT_FALSE(may_announce_itself(blank("f"), answers, 5));
    answers.push_back(running(member(name, 9)));
    EXPECT_FALSE(may_announce_itself(blank("f"), answers, 5));
    answers.back().most_voters = kMostVoters;
  }
  EXPECT_TRUE(may_announce_itself(blank("f"), answers, 5));
  answers.resize(1);
  EXPECT_TRUE(may_announce_itself(member("f", 9), answers, 5)) << "it has joined before";
  answers[0].extra_voter.name = "f";
  EXPECT_TRUE(may_announce_itself(blank("f"), answers, 5));
}

TEST(ExtraVoter, KeepsItsKeyInWhatIsStoredAndTold) {
  const std::string text = to_json(MemberState{.extra_voter = {.name = "d"}});
  EXPECT_NE(text.find(R"("fourth":{"authority":"","host":"","name":"d")"), std::string::npos);
  EXPECT_EQ(member_state_from_json(text).extra_voter.name, "d");
}

TEST(ExtraVoter, JoinsOnlyWhereAllExpectItAndNoOther) {
  std::vector peers = {running(member("a", 9)), running(member("b", 9)), running(member("c", 9))};
  const auto joins = [&](const std::string& name) {
    const MemberState self = blank(name);
    return decide({.self = self, .peers = peers, .voters = 4, .is_extra = true, .others_commit = [] { return true; }})
               .action == StartDecision::rejoin;
  };
  for (MemberState& peer : peers) {
    EXPECT_FALSE(joins("d"));
    peer.extra_voter.name = "d";
    peer.expects_voter = true;
  }
  EXPECT_TRUE(joins("d"));
  EXPECT_FALSE(joins("e"));
  peers.pop_back();
  EXPECT_FALSE(joins("d"));
}

TEST(Builds, ThatOfAnAbsentCoordinatorComesFromWhoeverHeardItLast) {
  MemberState a = member("a", 9), b = member("b", 9);
  a.builds["c"] = "old";
  b.builds["c"] = "new";
  ++b.marks["c"];
  b.hear(a);
  a.hear(b);
  EXPECT_EQ(a.builds["c"], "new");
  EXPECT_EQ(b.builds["c"], "new");
}

TEST(Builds, OnlyAMajorityWithOneOtherBuildOutnumbers) {
  const auto of_five = [](const std::vector<std::string>& heard) { return is_outnumbered(heard, "own", 5); };
  EXPECT_FALSE(of_five({"own", "own", "own", "other"}));
  EXPECT_FALSE(of_five({"own", "own", "other", "other"})) << "each pair would wait for the other";
  EXPECT_FALSE(of_five({"own", "other", "other", "third"}));
  EXPECT_TRUE(of_five({"own", "other", "other", "other"}));
}

}  // namespace
}  // namespace loomsplit::launch
