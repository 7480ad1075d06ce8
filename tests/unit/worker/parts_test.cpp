#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "worker/background.h"
#include "worker/loader.h"
#include "worker/watchdog.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using Verdict = Watchdog::Verdict;

TEST(MergeRanges, JoinsNeighboursWithinOneArrayOnly) {
  const auto range = [](uint32_t array, uint64_t offset, uint64_t bytes) {
    return plan::ArrayRange{.array = array, .offset = offset, .bytes = bytes};
  };
  const std::vector ranges = {range(0, 1 << 20, 8), range(1, 0, 8),  range(0, 104, 96),
                              range(0, 0, 96),      range(0, 8, 16), range(2, 0, 0)};
  EXPECT_THAT(merge_ranges(ranges),
              ElementsAre(FieldsAre(0, 0, 200, ElementsAre(3, 4, 2)), FieldsAre(0, 1 << 20, 8, ElementsAre(0)),
                          FieldsAre(1, 0, 8, ElementsAre(1))));
}

int allowed_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

TEST(Background, UsesAllCoresForAJobFromABoundThread) {
  std::promise<int> cores;
  Background background;
  std::jthread([&] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    background.submit([&] { cores.set_value(allowed_cores()); });
  }).join();
  EXPECT_EQ(cores.get_future().get(), allowed_cores());
}

Verdict after(int periods, const auto& sample_at) {
  Watchdog watchdog;
  for (int period = 0; period < periods; ++period) watchdog.judge(sample_at(period));
  return watchdog.judge(sample_at(periods));
}

TEST(Watchdog, LetsAKernelRunForAsLongAsItUsesTheProcessor) {
  EXPECT_EQ(after(1000, [](int period) { return Vitals::Sample{1, true, period * 1ms}; }), Verdict::in_long_kernel);
}

TEST(Watchdog, GivesUpOnAKernelThatOutlivesItsAttempt) {
  const auto outliving = [](int period) { return Vitals::Sample{1, true, period * 1ms, {}, true}; };
  EXPECT_EQ(after(6, outliving), Verdict::stuck);
  EXPECT_EQ(after(18, outliving), Verdict::hopeless);
}

TEST(Watchdog, LetsAnIdleThreadSleep) {
  EXPECT_EQ(after(1000, [](uint64_t period) { return Vitals::Sample{period / 2 + 1}; }), Verdict::well);
}

TEST(Watchdog, FindsAThreadThatIsBlockedInAKernel) {
  const auto blocked = [](int) { return Vitals::Sample{1, true, 1s}; };
  EXPECT_EQ(after(5, blocked), Verdict::well);
  EXPECT_EQ(after(6, blocked), Verdict::stuck);
  EXPECT_EQ(after(18, blocked), Verdict::hopeless);
}

TEST(Watchdog, FindsAThreadThatSpinsOutsideAnyKernel) {
  EXPECT_EQ(after(6, [](int period) { return Vitals::Sample{1, false, period * 500ms}; }), Verdict::stuck);
}

}  // namespace
}  // namespace loomsplit::worker
