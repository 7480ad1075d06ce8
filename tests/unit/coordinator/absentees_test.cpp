#include "coordinator/scheduler/fleet/absentees.h"

#include <gmock/gmock.h>

#include <cereal/types/set.hpp>
#include <cereal/types/tuple.hpp>

#include "base/codec.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Absentees : public testing::Test {
 protected:
  Absentees() { world_.pass(2s); }

  void elect_without_the_second_machine() {
    world_.replace_scheduler();
    for (const size_t worker : {0, 1}) world_.join(worker);
  }

  std::vector<std::string> lost_on() {
    std::vector<std::string> machines;
    for (const WorkerView& worker : world_.ask(call::Workers{})) {
      if (worker.state == "lost") machines.push_back(worker.machine);
    }
    return machines;
  }

  std::vector<std::string> warnings() { return world_.ask(call::Count{}).problems; }

  World world_{4, {}, /*per_machine=*/2};
};

TEST_F(Absentees, StayListedUnderANewSchedulerUntilTheyAreBack) {
  for (const size_t worker : {2, 3}) world_.crash(worker);
  world_.pass(kAbsentAfter + 2s);
  EXPECT_THAT(warnings(), ElementsAre("the workers on m1 are lost"));

  elect_without_the_second_machine();
  world_.pass(kAbsentAfter);
  EXPECT_THAT(lost_on(), ElementsAre("m1", "m1"));
  EXPECT_THAT(warnings(), ElementsAre("the workers on m1 are lost"));
  EXPECT_EQ(world_.ask(call::Count{}).workers.at("lost"), 2);

  for (const size_t worker : {2, 3}) world_.join(worker);
  EXPECT_THAT(lost_on(), IsEmpty());
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Absentees, GetTimeToFindANewSchedulerAndAreForgottenAtLast) {
  elect_without_the_second_machine();
  world_.pass(kAbsentAfter / 2);
  EXPECT_THAT(lost_on(), IsEmpty());
  world_.pass(kAbsentAfter);
  EXPECT_THAT(lost_on(), ElementsAre("m1", "m1"));
  world_.pass(kForgetLostAfter);
  EXPECT_THAT(lost_on(), IsEmpty());
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Absentees, CanBeDrained) {
  elect_without_the_second_machine();
  world_.ask(call::Drain{"m1"});
  EXPECT_EQ(kind_thrown([&] { world_.ask(call::Drain{"m2"}); }), ErrorKind::not_found);
  world_.pass(kAbsentAfter + 2s);
  EXPECT_THAT(warnings(), IsEmpty());
  world_.join(2);
  EXPECT_EQ(world_.ask(call::Workers{}).at(2).state, "drained");
}

TEST_F(Absentees, AreNotThoseThatStoppedInGoodOrder) {
  for (const size_t worker : {2, 3}) {
    world_.say(worker, protocol::MayILeave{});
    world_.crash(worker);
  }
  world_.pass(kAbsentAfter + 2s);
  EXPECT_THAT(warnings(), IsEmpty());
  elect_without_the_second_machine();
  EXPECT_THAT(lost_on(), IsEmpty());
}

TEST(ClusterRecord, OfVersion2Opens) {
  const auto fields =
      std::tuple(RunId{7}, std::set<std::string>{"m0"}, std::map<std::string, UserLimits>(), 5.0, uint64_t{1} << 30);
  const auto record = from_stored<ClusterRecord>('\2' + codec::encode(fields));
  EXPECT_THAT(record.drained, ElementsAre("m0"));
  EXPECT_EQ(record.workers_bytes, 1 << 30);
  EXPECT_THAT(record.machines, IsEmpty());
}

}  // namespace
}  // namespace loomsplit::coordinator
