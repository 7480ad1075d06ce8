#include "launch/standing.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace loomsplit::launch {
namespace {

const std::map<std::string, std::string> kFounders = {{"a", "disk-a"}, {"b", "disk-b"}, {"c", "disk-c"}};

Standing blank(const std::string& name) { return {.name = name, .disk = "disk-" + name}; }
Standing emptied(const std::string& name) { return {.name = name, .disk = "new-disk-" + name}; }

/// A member as it was when all marks stood at `time`.
Standing member(const std::string& name, uint64_t time) {
  Standing standing = blank(name);
  standing.founders = kFounders;
  standing.marks = {{"a", time}, {"b", time}, {"c", time}};
  standing.has_log = true;
  standing.log_end = {1, name == "a" ? 2 * time + 1 : 2 * time};
  return standing;
}

Standing running(Standing standing) {
  standing.running = standing.has_voted = true;
  return standing;
}

struct World {
  bool majority_works = false;
  bool waited = true;
  bool keeps_crashing = false;
};

Decision::Step step(Standing self, std::vector<Standing> peers, World world = {}) {
  for (const Standing& peer : peers) self.hear(peer);
  return decide({self, peers, 3, self.name == "a", world.waited, world.keeps_crashing,
                 [&] { return world.majority_works; }})
      .step;
}

TEST(Standing, OnlyOneCoordinatorFoundsAndOnlyWhenAllAreSeenEmpty) {
  EXPECT_EQ(step(blank("a"), {blank("b"), blank("c")}), Decision::found);
  EXPECT_EQ(step(blank("b"), {blank("a"), blank("c")}), Decision::wait);
  EXPECT_EQ(step(blank("a"), {blank("b")}), Decision::wait);
}

TEST(Standing, AFounderFollowsOnlyWithTheDiskThatWasCounted) {
  const Standing proposer = member("a", 0);
  EXPECT_EQ(step(blank("b"), {proposer, blank("c")}), Decision::found);
  EXPECT_EQ(step(emptied("b"), {proposer, blank("c")}), Decision::wait);
  // The same disk, rolled back to before its first vote.
  EXPECT_EQ(step(blank("b"), {member("a", 5)}), Decision::wait);
}

TEST(Standing, AnEmptiedMajorityWaits) {
  EXPECT_EQ(step(emptied("a"), {emptied("b"), running(member("c", 9))}), Decision::wait);
  EXPECT_EQ(step(emptied("a"), {emptied("b")}), Decision::wait);
}

TEST(Standing, AnEmptyOrOldDiskJoinsAfreshThroughAWorkingMajority) {
  const std::vector<Standing> peers = {running(member("b", 9)), running(member("c", 9))};
  Standing without_log = member("a", 9);
  without_log.has_log = false;
  for (const Standing& self : {emptied("a"), member("a", 8), without_log}) {
    EXPECT_EQ(step(self, peers, {.majority_works = true}), Decision::rejoin);
    EXPECT_EQ(step(self, {peers[0]}), Decision::wait);
  }
}

TEST(Standing, IntactDisksResumeOnceAllAnswer) {
  Standing lagging = member("b", 9);
  lagging.marks["a"] = 7;
  EXPECT_EQ(step(member("a", 9), {lagging, member("c", 9)}, {.waited = false}), Decision::resume);
  EXPECT_EQ(step(member("a", 9), {lagging, emptied("c")}), Decision::resume);
  EXPECT_EQ(step(member("a", 9), {}), Decision::wait);
  EXPECT_EQ(step(member("a", 9), {emptied("b")}), Decision::wait);
}

TEST(Standing, TwoDisksThatMayBeOldWaitForTheThirdHoweverLong) {
  EXPECT_EQ(step(member("a", 5), {member("b", 5)}), Decision::wait);
  EXPECT_EQ(step(member("a", 5), {running(member("b", 5))}), Decision::wait);
  EXPECT_EQ(step(member("a", 5), {member("b", 5), member("c", 9)}), Decision::wait);
}

TEST(Standing, OneWitnessNeverSufficesSinceTheOtherTwoMayHaveWorkedUnheard) {
  EXPECT_EQ(step(member("a", 9), {running(member("b", 9))}), Decision::wait);
  EXPECT_EQ(step(running(member("a", 9)), {}), Decision::resume);
}

TEST(Standing, WitnessesThatCannotReachEachOtherMayDifferInTheLastSecond) {
  EXPECT_EQ(step(member("a", 9), {running(member("b", 9)), running(member("c", 9))}), Decision::wait);
}

TEST(Standing, TheShortestLogStartsLast) {
  std::vector peers = {member("a", 9), member("c", 9)};
  EXPECT_EQ(step(member("b", 9), peers), Decision::wait);
  EXPECT_EQ(step(member("c", 9), {member("a", 9), member("b", 9)}), Decision::resume);
  EXPECT_EQ(step(member("b", 9), {running(peers[0]), running(peers[1])}, {.majority_works = true}), Decision::resume);
  peers[0].failing = true;
  EXPECT_EQ(step(member("b", 9), peers), Decision::resume);
}

TEST(Standing, FourOfFiveDisksLeaveNoDoubt) {
  std::vector peers = {member("b", 9), member("c", 9)};
  EXPECT_FALSE(is_informed(member("a", 9), peers, 5));
  peers.push_back(emptied("d"));
  EXPECT_FALSE(is_informed(member("a", 9), peers, 5));
  peers.back() = member("d", 9);
  EXPECT_TRUE(is_informed(member("a", 9), peers, 5));
}

TEST(Standing, AnOldDiskVouchesForNobody) { EXPECT_EQ(step(member("a", 9), {member("b", 5)}), Decision::wait); }

TEST(Standing, DataOfAnotherClusterYieldsToTheMajority) {
  Standing foreign = member("a", 1000);
  foreign.founders["b"] = "earlier-disk";
  EXPECT_EQ(step(foreign, {running(member("b", 9)), running(member("c", 9))}, {.majority_works = true}),
            Decision::rejoin);
  EXPECT_EQ(step(member("b", 9), {foreign, member("c", 9)}), Decision::resume);
}

TEST(Standing, DataThatCrashesEtcdIsGivenUpOnlyIfTheOthersWork) {
  const std::vector<Standing> peers = {running(member("b", 9)), running(member("c", 9))};
  EXPECT_EQ(step(member("a", 9), peers, {.majority_works = true, .keeps_crashing = true}), Decision::rejoin);
  EXPECT_EQ(step(running(member("a", 9)), peers, {.keeps_crashing = true}), Decision::resume);
}

TEST(Standing, ARecoveryNeverOverridesAWorkingCluster) {
  Standing self = member("a", 9);
  self.recovering = true;
  EXPECT_EQ(step(self, {emptied("b"), emptied("c")}), Decision::recover);
  EXPECT_EQ(step(self, {running(member("b", 9)), running(member("c", 9))}, {.majority_works = true}), Decision::rejoin);
}

TEST(Standing, RefusesANewerOrDamagedRecord) {
  EXPECT_EQ(standing_from_json(to_json(member("a", 9))).marks, member("a", 9).marks);
  EXPECT_THROW(standing_from_json(R"({"version": 2})"), Error);
  EXPECT_THROW(standing_from_json("{"), Error);
}

TEST(Standing, EveryFlippedBitIsDamage) {
  const std::string whole = to_json(member("a", 9));
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string text = whole;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
    try {
      standing_from_json(text);
      ADD_FAILURE() << text;
    } catch (const Error& error) {
      EXPECT_EQ(error.kind(), ErrorKind::invalid) << text;
    }
  }
}

}  // namespace
}  // namespace loomsplit::launch
