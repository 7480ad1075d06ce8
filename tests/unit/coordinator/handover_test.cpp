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

TEST(Handover, WaitsForACrowdThatIsStillJoining) {
  World world(1);
  call::Reach rival{.name = "rival"};
  for (size_t index = 0; index < 3 * kManyWorkers; ++index)
    rival.stranded.push_back({fmt::format("z/{:04}", index), "z"});
  const auto hands_over = [&](bool more_join) {
    bool does = false;
    for (int report = 0; report < 20; ++report, world.pass(kReachPeriod)) {
      for (int count = 0; more_join && count < 30; ++count) {
        FakeWorker next{.hello = world.workers[0].hello};
        next.hello.id += std::to_string(world.workers.size());
        world.workers.push_back(next);
        world.join(world.workers.size() - 1);
      }
      world.ask(rival);
      does |= world.ask(call::Reach{.name = "own", .elected = true}).has_value();
    }
    return does;
  };
  world.replace_scheduler();
  EXPECT_FALSE(hands_over(/*more_join=*/true));
  EXPECT_TRUE(hands_over(/*more_join=*/false));
}

TEST(Handover, RestsOnNoReportFromBeforeAPause) {
  World world(1);
  const call::Reach cut_off{.name = "own", .elected = true, .store_shortfall = 1};
  world.ask(cut_off);
  for (int report = 0; report < 10; ++report, world.pass(kReachPeriod)) world.ask(call::Reach{.name = "rival"});
  ASSERT_TRUE(world.ask(cut_off).has_value());
  world.pause_scheduler(5s);
  EXPECT_FALSE(world.ask(cut_off).has_value());
}

TEST(Handover, AMachineThatWaitedGetsItsNameFromANewSchedulerOnlyIfTheOtherStaysAway) {
  World world(1);
  world.workers[0].hello.waits_for_name = true;
  world.replace_scheduler();
  const protocol::Hello& hello = world.workers[0].hello;
  for (Duration waited{}; waited < 3 * kSuspectAfter; waited += kTick, world.pass(kTick)) {
    const bool calls = world.workers[0].channel == 0;
    if (calls) world.join(0);
    ASSERT_EQ(world.ask(call::Count{}).connected, waited < kSuspectAfter ? 0 : 1);
    call::Reach rival{.name = "rival"};
    if (calls) rival.stranded = {{hello.id, hello.machine}};
    world.ask(rival);
    EXPECT_EQ(world.ask(call::Count{}).outdone, "");
    EXPECT_FALSE(world.ask(call::Reach{.name = "own", .elected = true}).has_value());
  }
}

TEST(Handover, AMachineKeepsItsNameThroughAPauseOfTheScheduler) {
  World world(1);
  FakeWorker second{.hello = world.workers[0].hello};
  ++second.hello.supervisor;
  ++second.hello.incarnation;
  second.hello.waits_for_name = true;
  world.workers.push_back(second);
  world.pass(1min);
  world.pause_scheduler(5s);
  world.hang_up(0);
  for (const size_t worker : {1, 0, 1}) world.join(worker);
  EXPECT_NE(world.workers[0].channel, 0);
  EXPECT_EQ(world.workers[1].channel, 0);

  world.crash(0);
  world.pass(kSuspectAfter);
  world.join(1);
  EXPECT_NE(world.workers[1].channel, 0);
}

}  // namespace
}  // namespace loomsplit::coordinator
