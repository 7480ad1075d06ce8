// One run's size doesn't hold up the others.
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

class Listener : public World {
 public:
  Listener() : World(0) {}

  std::set<RunId> answered;

 private:
  void send(ChannelId /*channel*/, protocol::ToWorker message) override {
    answered.insert(std::get<protocol::LogHeard>(message).attempt.run);
  }
};

/// The runs that are answered in ten seconds, of three that all keep sending.
std::set<RunId> answered(bool awaits_pieces) {
  Listener host;
  LogTurns turns;
  for (Instant now; now < Instant() + 10s; now += kTick) {
    for (const RunId run : {1, 2, 3}) turns.owe(run, {{run, 1}, protocol::kLogPieceBytes});
    turns.answer(host, now, [&](RunId) { return LogTurns::Unsaved{.held = 60 << 20, .awaits_pieces = awaits_pieces}; });
  }
  return host.answered;
}

TEST(LogTurns, EndThoughValuesWaitForAnEarlierLoop) { EXPECT_THAT(answered(false), ElementsAre(1, 2, 3)); }
TEST(LogTurns, LastWhileALargeValueComesIn) { EXPECT_THAT(answered(true), ElementsAre(1, 2)); }

TEST(LogTurns, HoldARunBackForTheStoreAndBrieflyForItsOtherWorkers) {
  Listener host;
  LogTurns turns;
  const auto unsaved = [](RunId run) {
    return run == 1 ? LogTurns::Unsaved{.storing = 65 << 20} : LogTurns::Unsaved{.held = 40 << 20, .is_crowded = true};
  };
  for (const RunId run : {1, 2}) turns.owe(run, {{run, 1}, 1});
  turns.answer(host, Instant(), unsaved);
  EXPECT_THAT(host.answered, ElementsAre());
  turns.answer(host, Instant() + 1h, unsaved);
  EXPECT_THAT(host.answered, ElementsAre(2));
}

TEST(LogTurns, HoldARunBackWhileItsWorkersAwaitReceipts) {
  Listener host;
  LogTurns turns;
  turns.owe(1, {{1, 1}, 1});
  turns.answer(host, Instant(), [](RunId) { return LogTurns::Unsaved{.awaits_receipts = true}; });
  EXPECT_THAT(host.answered, ElementsAre());
  turns.answer(host, Instant(), [](RunId) { return LogTurns::Unsaved{}; });
  EXPECT_THAT(host.answered, ElementsAre(1));
}

TEST(LongRowOfLoops, CostsTheSchedulerLinearTime) {
  constexpr LoopId kLoops = 400'000;
  const auto plan = fake_plan(1, 0);
  plan->loops.resize(kLoops);
  plan->names.loops.resize(kLoops, "stage");
  plan->layout.loops.resize(kLoops);
  World world(0);
  Context context(world, {}, {});
  Worker worker{.assignments = {{1, {}}}};
  RunDetail detail;
  Attempt attempt(context, {1, 1}, plan, {Team{&worker}}, detail, {});
  protocol::AttemptPulse pulse;
  for (LoopId loop = 0; loop < kLoops; ++loop) pulse.stats.loops.push_back({.loop = loop, .iterations = 1});
  attempt.pulse(0, pulse);

  // It takes milliseconds, and took minutes.
  const std::clock_t began = std::clock();
  EXPECT_EQ(attempt.reading().all_iterations, kLoops);
  EXPECT_EQ(attempt.loops_under_way().since.size(), kLoops);
  EXPECT_LT(std::clock() - began, 5 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace loomsplit::coordinator
