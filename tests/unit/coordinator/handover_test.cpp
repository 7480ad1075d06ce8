#include <gmock/gmock.h>

#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(Handover, WorkersThatWaitForTheirNamesakeAreNotCutOff) {
  for (const bool is_namesake : {true, false}) {
    World world(1);
    FakeWorker second{.hello = world.workers[0].hello};
    ++second.hello.supervisor;
    ++second.hello.incarnation;
    world.workers.push_back(second);
    bool hands_over = false;
    for (int report = 0; report < 40; ++report, world.pass(kReachPeriod)) {
      if (is_namesake) world.join(1);
      world.ask(call::Reach{.name = "rival", .stranded = {{second.hello.id, second.hello.machine}}});
      hands_over |= world.ask(call::Reach{.name = "own", .elected = true}).has_value();
    }
    EXPECT_EQ(hands_over, !is_namesake);
  }
}

TEST(Handover, AMachineThatWaitedGetsItsNameFromANewSchedulerOnlyIfTheOtherStaysAway) {
  World world(1);
  world.workers[0].hello.waits_for_name = true;
  world.replace_scheduler();
  world.join(0);
  EXPECT_EQ(world.ask(call::Count{}).connected, 0);
  world.pass(1s);
  world.join(0);
  EXPECT_EQ(world.ask(call::Count{}).connected, 1);
}

}  // namespace
}  // namespace loomsplit::coordinator
