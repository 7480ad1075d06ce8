#include "launch/roster.h"

#include <gmock/gmock.h>

namespace loomsplit::launch {
namespace {

using store::Disk;
using store::Standing;
using testing::HasSubstr;

Standing labelled(std::string cluster, std::string store, uint64_t mark = 0) {
  return {.disk = {Disk::labelled, {std::move(cluster), std::move(store), mark}}, .has_chunks = true};
}

Standing accepted(Standing standing) {
  standing.is_accepted = true;
  return standing;
}

const Standing kUnlabelled{.disk = {Disk::unlabelled}, .has_chunks = true};

class Stores : public testing::Test {
 protected:
  /// Labels and judges as a registrar does. Gives the refusal that remains.
  std::string settle(const std::string& node, Standing standing) {
    for (int step = 0; step < 3; ++step) {
      const Judgement judgement = judge_store(roster_, node, standing, nodes_, "new" + std::to_string(++made_));
      roster_ = roster_from_json(to_json(roster_));
      if (!judgement.label) return judgement.refusal;
      standing.disk = {Disk::labelled, *judgement.label};
    }
    return "it never settles";
  }

  Roster roster_{.cluster = "ours", .places = {{"a", {"a1"}}, {"b", {"b1"}}, {"c", {"c1"}}}};
  size_t nodes_ = 3;
  int made_ = 0;
};

TEST_F(Stores, EachProcessInAPlaceHasAHigherTenureThanAnyBeforeIt) {
  const auto grant = [&](const store::Tenancy& tenancy, uint64_t date) {
    grant_tenure(roster_, "a", tenancy, date);
    roster_ = roster_from_json(to_json(roster_));
    return roster_.tenants.at("a").tenure;
  };
  EXPECT_EQ(grant({{"first"}}, 100), 100);
  EXPECT_EQ(grant({{"first", 100}}, 200), 100);
  EXPECT_FALSE(has_lost_its_place(roster_, "a", {{"second"}}));
  EXPECT_EQ(grant({{"second"}}, 50), 101);
  EXPECT_TRUE(has_lost_its_place(roster_, "a", {{"first", 100}}));
  EXPECT_EQ(grant({{"third"}, {{"a", {"of lost records", 500}}}}, 50), 501);
}

TEST_F(Stores, ANewClusterTakesAllEmptyDisks) {
  roster_.places.clear();
  for (const char* node : {"a", "b", "c"}) EXPECT_EQ(settle(node, {}), "");
  EXPECT_FALSE(roster_.places["a"].on_trial);
}

TEST_F(Stores, OnlyOneUnnamedStoreServesUntilAnOperatorAcceptsAnother) {
  EXPECT_EQ(settle("a", {}), "");
  EXPECT_THAT(settle("b", {}), HasSubstr("is empty"));
  EXPECT_THAT(settle("b", labelled("ours", "b0")), HasSubstr("isn't the one"));
  EXPECT_EQ(settle("b", labelled("ours", "b1")), "");
  EXPECT_EQ(settle("a", labelled("ours", "a1")), "");  // Its mount has come.
  EXPECT_THAT(settle("c", {}), HasSubstr("is empty"));
  EXPECT_EQ(settle("c", {.is_accepted = true}), "");
}

TEST_F(Stores, NoEmptyDiskTakesThePlaceOfTheOnlyStoreOrOfOneThatDroppedOut) {
  EXPECT_NE(settle("a", {.has_had_a_store = true}), "");
  EXPECT_EQ(settle("a", {.has_had_a_store = true, .is_accepted = true}), "");
  nodes_ = 1;
  EXPECT_NE(settle("a", {}), "");
}

TEST_F(Stores, AnotherClustersStoreIsRefusedUnlessItHoldsNothing) {
  Standing foreign = labelled("theirs", "a1");
  roster_.places["b"].recovered = true;
  EXPECT_THAT(settle("b", foreign), HasSubstr("another cluster"));
  foreign.is_accepted = true;
  EXPECT_THAT(settle("a", foreign), HasSubstr("another cluster"));
  EXPECT_THAT(settle("b", kUnlabelled), HasSubstr("another cluster"));
  EXPECT_EQ(settle("b", foreign), "");  // It takes both a recovery and an operator's word.
  foreign.has_chunks = false;
  EXPECT_EQ(settle("a", foreign), "");
}

TEST_F(Stores, AnUpgradeAdoptsAllOldStoresButOnlyOneMountPoint) {
  roster_ = {.cluster = "ours", .inherited = true};
  EXPECT_EQ(settle("a", {}), "");
  EXPECT_NE(settle("b", {}), "");
  EXPECT_EQ(settle("b", kUnlabelled), "");
  EXPECT_EQ(settle("c", {.disk = {Disk::unlabelled}}), "");
  EXPECT_EQ(settle("a", kUnlabelled), "");
}

TEST_F(Stores, AnotherOldStoreDoesNotPassForTheOneThatWasAdopted) {
  roster_ = {.cluster = "ours", .inherited = true};
  EXPECT_EQ(settle("a", kUnlabelled), "");
  const Standing adopted = labelled("ours", roster_.places["a"].store);
  EXPECT_EQ(settle("a", adopted), "");
  EXPECT_THAT(settle("a", kUnlabelled), HasSubstr("another cluster"));
}

TEST_F(Stores, DisksThatChangePlacesShowNoRollback) {
  roster_.places["a"].mark = 3;
  roster_.places["b"].mark = 9;
  EXPECT_EQ(settle("a", labelled("ours", "b1", 9)), "");
  EXPECT_THAT(settle("b", labelled("ours", "a1", 3)), HasSubstr("isn't the one"));
  EXPECT_EQ(settle("b", labelled("ours", "b1", 9)), "");
  EXPECT_EQ(settle("a", labelled("ours", "a1", 3)), "");
  EXPECT_TRUE(judge_store(roster_, "c", labelled("ours", "c1", 1), nodes_, "").knows_later_records);
}

TEST_F(Stores, ADamagedLabelIsWrittenAgain) {
  nodes_ = 1;
  EXPECT_EQ(settle("a", {.disk = {Disk::illegible}, .has_chunks = true}), "");
  EXPECT_EQ(roster_.places["a"].store, "a1");
}

TEST_F(Stores, AStoreThatHasSeenLaterRecordsServesOnlyAfterARecovery) {
  EXPECT_TRUE(judge_store(roster_, "a", labelled("ours", "a2", 7), nodes_, "").knows_later_records);
  roster_.places["a"].recovered = true;
  EXPECT_EQ(settle("a", labelled("ours", "a2", 7)), "");
  EXPECT_EQ(roster_.places["a"], (Place{"a2", 7}));
}

TEST_F(Stores, ARecoveryTakesEmptyDisksOnlyForThoseThatItGaveUp) {
  roster_.places["d"].on_trial = true;
  for (auto& [node, place] : roster_.places) place.recovered = true;
  roster_.places["a"].given_up = true;
  EXPECT_EQ(settle("a", {}), "");
  EXPECT_NE(settle("a", {}), "");
  EXPECT_NE(settle("b", {}), "");
}

TEST_F(Stores, RecordsFromBeforeTheLabelsTakeTheStoresThatAreThere) {
  roster_ = {.cluster = "anew", .inherited = true, .places = {{"a", {.recovered = true, .unseen = true}}}};
  EXPECT_THAT(settle("a", labelled("theirs", "a1")), HasSubstr("another cluster"));
  EXPECT_EQ(settle("a", labelled("ours", kInheritedStore, 5)), "");
  EXPECT_THAT(settle("a", labelled("theirs", "a1")), HasSubstr("another cluster"));
}

TEST_F(Stores, AnAcceptedStoreBringsBackAnIdThatARecoveryHasLost) {
  const Place open{.recovered = true, .given_up = true, .unseen = true};
  const Roster lost{.cluster = "anew", .inherited = true, .places = {{"a", open}, {"b", open}}, .is_provisional = true};
  roster_ = lost;
  EXPECT_EQ(settle("a", {}), "");
  EXPECT_TRUE(roster_.is_provisional);
  EXPECT_EQ(settle("b", accepted(labelled("ours", "b1"))), "");
  EXPECT_THAT(settle("a", labelled("theirs", "a7")), HasSubstr("another cluster"));
  EXPECT_EQ(settle("a", labelled("anew", roster_.places["a"].store)), "");
  EXPECT_EQ(roster_.cluster, "ours");
  EXPECT_THAT(settle("a", labelled("theirs", "a1")), HasSubstr("another cluster"));

  roster_ = lost;
  for (const char* node : {"a", "b"}) EXPECT_EQ(settle(node, {}), "");
  EXPECT_FALSE(roster_.is_provisional);
}

TEST_F(Stores, NoIdIsTakenFromADiskThatNobodyAcceptedAndNoneIsWrittenOver) {
  const Place open{.recovered = true, .given_up = true, .unseen = true};
  const Roster lost{.cluster = "anew", .inherited = true, .places = {{"a", open}, {"b", open}}, .is_provisional = true};
  roster_ = lost;
  Standing theirs = labelled("theirs", "a7");
  for (const bool has_chunks : {true, false}) {  // All its data may be in the site's store.
    theirs.has_chunks = has_chunks;
    EXPECT_THAT(settle("a", theirs), HasSubstr("store.accept"));
    EXPECT_EQ(roster_, lost);
  }
}

TEST_F(Stores, OnceARecoveryHasItsIdBackAnotherClustersDiskIsLeftAlone) {
  const Place open{.recovered = true, .unseen = true};
  roster_ = {.cluster = "anew", .inherited = true, .places = {{"a", open}, {"b", open}, {"c", open}}};
  roster_.is_provisional = true;
  EXPECT_EQ(settle("a", accepted(labelled("ours", "a1"))), "");
  EXPECT_THAT(settle("b", labelled("theirs", "b7")), HasSubstr("another cluster"));
  EXPECT_EQ(settle("b", labelled("ours", "b1")), "");
  EXPECT_EQ(settle("c", labelled("ours", "c1")), "");
  EXPECT_EQ(roster_.cluster, "ours");
}

}  // namespace
}  // namespace loomsplit::launch
