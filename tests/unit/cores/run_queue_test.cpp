#include "cores/run_queue.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "cores/local_rank.h"

namespace loomsplit::cores {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

struct Job {
  uint64_t id = 0;
  uint32_t width = 64;
  uint64_t bytes = 1 << 20;
  bool spans = false;
  bool has_work = true;

  bool ready() const { return has_work; }
  uint64_t run_id() const { return id; }
  LocalRank local_rank() const { return {0, width}; }
  uint64_t memory_bytes() const { return bytes; }
  bool spans_machines() const { return spans; }
};

using Jobs = RunQueue<Job*>;

/// One worker, with a clock that moves only while it computes.
struct Bench {
  void add(uint64_t count, Job job = {}) {
    while (count-- > 0) {
      job.id = jobs.size();
      queue.add(&jobs.emplace_back(job));
    }
  }

  /// Returns the runs that computed.
  std::set<uint64_t> play(Duration time) {
    std::set<uint64_t> ran;
    for (const Instant end = now + time; now < end; now += 100us) {
      Jobs::Share& share = *queue.choose(now).share;
      queue.ran(share, now, now + 100us);
      ran.insert(share.job->id);
    }
    return ran;
  }

  std::deque<Job> jobs;
  Jobs queue;
  Instant now{1h};
};

TEST(RunQueue, GivesATurnToTheSameFewRunsOnEveryWorker) {
  Bench first, second;
  first.add(16);
  for (auto job = first.jobs.rbegin(); job != first.jobs.rend(); ++job) second.queue.add(&*job);
  for (int turn = 0; turn < 20; ++turn) {
    const auto ran = first.play(kTurn);
    EXPECT_THAT(ran, SizeIs(kEnoughAttempts));
    EXPECT_EQ(second.play(kTurn), ran);
  }
}

TEST(RunQueue, GivesAllRunsAboutTheSameNumberOfTurns) {
  Bench bench;
  bench.add(15);
  std::vector<int> turns(15);
  for (int turn = 0; turn < 1000; ++turn) {
    for (const uint64_t run : bench.play(kTurn)) ++turns[run];
  }
  for (const int count : turns) EXPECT_NEAR(count, 200, 50);
}

TEST(RunQueue, PassesOnTheTurnOfRunsThatAreHeldUp) {
  Bench bench;
  bench.add(4);
  for (const uint64_t run : bench.play(1ms)) bench.jobs[run].has_work = false;
  const Jobs::Choice choice = bench.queue.choose(bench.now);
  EXPECT_EQ(choice.share, nullptr);
  ASSERT_LE(choice.look_again, bench.now + kLately);
  EXPECT_NE(bench.queue.choose(choice.look_again).share, nullptr);
}

TEST(RunQueue, GivesBulkyRunsTheirTurnsAloneOnceTheyHaveOutlastedOne) {
  Bench bench;
  bench.add(4, {.bytes = kBulkyBytes});
  EXPECT_THAT(bench.play(1ms), SizeIs(4));
  bench.play(5 * kTurn - 1ms);
  for (int turn = 0; turn < 20; ++turn) EXPECT_THAT(bench.play(kTurn), SizeIs(1));
  bench.add(1, {.bytes = 1000});
  for (int turn = 0; turn < 20; ++turn) EXPECT_THAT(bench.play(kTurn), testing::ElementsAre(testing::Lt(4), 4));
}

TEST(RunQueue, RestsNoRunThatIsSmallOrSpansMachines) {
  for (const Job job : {Job{.bytes = 1000}, Job{.spans = true}}) {
    Bench bench;
    bench.add(16, job);
    EXPECT_THAT(bench.play(kTurn), SizeIs(16));
  }
}

TEST(RunQueue, RestsNoRunForThoseOfAnotherWidth) {
  Bench bench;
  bench.add(1, {.width = 64});
  bench.add(1, {.width = 1});
  bench.add(14, {.width = 8});
  for (int turn = 0; turn < 20; ++turn) EXPECT_THAT(bench.play(kTurn), testing::IsSupersetOf({0, 1}));
}

}  // namespace
}  // namespace loomsplit::cores
