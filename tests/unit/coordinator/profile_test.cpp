#include <gtest/gtest.h>

#include "coordinator/scheduler/records/compiled.h"

namespace loomsplit::coordinator {
namespace {

/// The frames are 1 for "outer", 2 for "inner" within it, and 3 for the rounds of an exchange within that.
CompiledPlan nested_plan() {
  CompiledPlan plan{.names = {.strings = {"", "solver.py:7"}, .loops = {"outer", "inner", "rounds"}}};
  plan.loops = {{}, {}, {.is_rounds = true}};
  plan.layout.loops = {{"outer", 0}, {"inner", 1}, {"rounds", 2}};
  return plan;
}

RankProfile rank_on(std::string machine, std::vector<runtime::Profile::Frame> frames, bool has_finished = true) {
  return {runtime::Profile{std::move(frames)}, std::move(machine), 1, has_finished};
}

TEST(Profile, ALoopOnOneRankLastsAsLongAsItIsBusyThere) {
  const RunProfile profile =
      combine_profiles(nested_plan(), {rank_on("a", {{0, {1}}, {2, {6}}, {3, {2}}}), rank_on("b", {{0, {1}}})});
  ASSERT_EQ(profile.loops.size(), 3);
  EXPECT_DOUBLE_EQ(profile.loops[0].spent.total(), 1);
  EXPECT_DOUBLE_EQ(profile.loops[1].spent.total(), 0);
  EXPECT_EQ(profile.loops[2].parent, "outer");
  EXPECT_DOUBLE_EQ(profile.loops[2].spent.computing, 4);
  EXPECT_DOUBLE_EQ(profile.loops[2].spent.waiting, 4);
}

TEST(Profile, TheOthersWaitForTheBusiestMachineThoughItsFiguresAreOlder) {
  const RunProfile profile =
      combine_profiles(nested_plan(), {rank_on("a", {{1, {2, 8}}}, false), rank_on("b", {{1, {4.5, 0.5}}}, false),
                                       rank_on("c", {{1, {2, 8}}}, false), rank_on("silent", {}, false)});
  ASSERT_EQ(profile.machines.size(), 3);
  EXPECT_DOUBLE_EQ(profile.machines.at("a").waited_for, 0);
  EXPECT_DOUBLE_EQ(profile.machines.at("b").waited_for, 7);
  EXPECT_DOUBLE_EQ(profile.loops[1].spent.total(), 10);
}

TEST(Profile, AttemptsAddUpByNameAndUnknownPlacesAreHarmless) {
  const RankProfile rank{runtime::Profile{{{2, {3}}, {99, {1}}}, {{2, 1, 2}, {2, 99, 1}}}, "a"};
  RunProfile profile;
  for (int attempt = 0; attempt < 2; ++attempt) profile.add(combine_profiles(nested_plan(), {rank}));
  EXPECT_DOUBLE_EQ(profile.loops.at(0).spent.computing, 2);
  EXPECT_DOUBLE_EQ(profile.loops.at(2).spent.computing, 6);
  EXPECT_EQ(profile.lines, (decltype(profile.lines){{{"inner", "solver.py:7"}, 4}}));
}

}  // namespace
}  // namespace loomsplit::coordinator
