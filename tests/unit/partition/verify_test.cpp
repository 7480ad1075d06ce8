#include "partition/verify.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "small_plan.h"

namespace loomsplit::partition {
namespace {

using plan::TaskKind;
using testing::kFalseArm;
using testing::kTrueArm;

class Verify : public ::testing::Test {
 protected:
  void expect_refused(const std::string& cause) {
    EXPECT_THAT([&] { verify(plan); }, ::testing::ThrowsMessage<Error>(::testing::HasSubstr(cause)));
  }

  plan::Plan plan = testing::small_plan();
  plan::Frame& leader = plan.workers[0].frames[1];
  plan::Frame& follower = plan.workers[1].frames[1];
};

TEST_F(Verify, AcceptsASoundPlan) { EXPECT_NO_THROW(verify(plan)); }

TEST_F(Verify, RefusesATeamPastItsLimit) {
  plan.workers[1].team = 128;
  verify(plan);
  ++plan.workers[1].team;
  expect_refused("a team of 129");
}

TEST_F(Verify, RefusesABulletinPastItsLimit) {
  plan.workers[1].bulletin_members = 257;
  expect_refused("a bulletin of 257");
}

TEST_F(Verify, RefusesASendThatNobodyExpects) {
  leader.slots[1].sends = {{.peer = 1, .slot = 2}};
  expect_refused("worker 0 in frame 1: worker 1 doesn't expect value 2");
}

TEST_F(Verify, RefusesAnArrivalThatNobodySends) {
  follower.slots[2].sends.clear();
  expect_refused("slot 3 is sent 0 times");
}

TEST_F(Verify, RefusesAValueSentTwice) {
  leader.slots[0].sends.push_back({.peer = 1, .slot = 0});
  expect_refused("slot 0 is sent 2 times");
}

TEST_F(Verify, RefusesASendToAnotherValue) {
  follower.slots[0].value = 2;
  expect_refused("another value, size or scope");
}

TEST_F(Verify, RefusesASendOfAnotherSize) {
  follower.slots[0].bytes = 16;
  expect_refused("another value, size or scope");
}

TEST_F(Verify, RefusesASendToTheOtherArm) {
  follower.branches[0].arms = {kTrueArm, kFalseArm};
  expect_refused("another value, size or scope");
}

TEST_F(Verify, RefusesAnUnlistedPeer) {
  plan.workers[1].peers.clear();
  expect_refused("worker 0 is not among its peers");
}

TEST_F(Verify, RefusesASlotWithoutAProducer) {
  leader.tasks[0].outputs.clear();
  expect_refused("slot 1 has 0 producers");
}

TEST_F(Verify, RefusesASlotWithTwoProducers) {
  leader.tasks.push_back(leader.tasks[0]);
  expect_refused("slot 1 has 2 producers");
}

TEST_F(Verify, RefusesAMergeFromOneArm) {
  leader.tasks.erase(leader.tasks.begin() + 4);
  expect_refused("not merged once from each arm");
}

TEST_F(Verify, RefusesAParamThatIsNotCarried) {
  leader.tasks.pop_back();
  expect_refused("slot 0 is carried 0 times");
}

TEST_F(Verify, RefusesAReadOfAValueThatMayBeDead) {
  leader.tasks[6].inputs = {{3}};
  expect_refused("slot 3, which may be dead");
}

TEST_F(Verify, RefusesAMissingCapture) {
  follower.tasks[1].inputs = {{.index = 0, .captured = true}};
  expect_refused("capture 0 doesn't exist");
}

TEST_F(Verify, RefusesAnArmWhosePredicateIsNotHeard) {
  follower.tasks.erase(follower.tasks.begin());
  expect_refused("never hears the predicate");
}

TEST_F(Verify, RefusesABranchOnAnotherValue) {
  follower.tasks[0].inputs = {{0}};
  expect_refused("branch 7 doesn't read its predicate");
}

TEST_F(Verify, RefusesAFrameThatItsParentDoesNotEnter) {
  plan.workers[1].frames[0].tasks.clear();
  expect_refused("no earlier frame of this worker enters it");
}

TEST_F(Verify, RefusesASecondLeader) {
  follower.control.decisions_from.reset();
  expect_refused("wrong parent in the decision tree");
}

TEST_F(Verify, RefusesALeaderThatNeverDecides) {
  leader.tasks[1] = {.kind = TaskKind::compute};
  expect_refused("only the leader decides");
}

TEST_F(Verify, RefusesAParticipantOutsideTheDecisionTree) {
  leader.control.decisions_to.clear();
  expect_refused("the decision tree doesn't reach it");
}

TEST_F(Verify, RefusesAParticipantTwiceInTheProgressTree) {
  leader.control.progress_from.push_back(1);
  expect_refused("in the progress tree twice");
}

TEST_F(Verify, RefusesACarrierThatMayNotRun) {
  follower.control.progress_to->carrier = 1;
  expect_refused("waits for a task that may not run");
}

TEST_F(Verify, RefusesWrongParticipants) {
  plan.loops[0].participants = {0};
  expect_refused("participants of loop 'solve'");
}

TEST_F(Verify, RefusesAMirrorOfNothing) {
  leader.carried[0].part.mirror = true;
  expect_refused("that nobody saves");
}

TEST_F(Verify, RefusesAnOutputThatIsMissingOrDoubled) {
  auto& outputs = plan.workers[0].outputs;
  outputs.push_back(outputs[0]);
  expect_refused("doesn't cover output 'x' exactly once");
  outputs.clear();
  expect_refused("doesn't cover output 'x' exactly once");
}

TEST_F(Verify, RefusesACycleAcrossWorkers) {
  leader.slots.push_back({.value = 7, .bytes = 8, .scope = plan::kBodyScope, .sender = 1});
  follower.slots.push_back({.value = 7, .bytes = 8, .scope = plan::kBodyScope, .sends = {{.peer = 0, .slot = 5}}});
  follower.tasks.push_back({.scope = plan::kBodyScope, .inputs = {{1}}, .outputs = {3}});
  EXPECT_NO_THROW(verify(plan));
  leader.tasks[2].inputs.push_back({5});
  expect_refused("cycle");
}

TEST_F(Verify, CountsALoopAsOneTaskOfAllItsParticipants) {
  plan::Frame& other_root = plan.workers[1].frames[0];
  plan.workers[0].frames[0].slots[1].sends = {{.peer = 1, .slot = 0}};
  other_root.slots = {{.value = 6, .bytes = 8, .sender = 0}};
  EXPECT_NO_THROW(verify(plan));
  other_root.tasks[0].inputs = {{0}};
  expect_refused("cycle");
}

}  // namespace
}  // namespace loomsplit::partition
