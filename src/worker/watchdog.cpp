#include "worker/watchdog.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/error.h"
#include "protocol/common.h"

namespace loomsplit::worker {
namespace {

constexpr int64_t kPeriodsUntilStuck = protocol::kSilenceTimeout / protocol::kHeartbeatPeriod;
constexpr int64_t kPeriodsUntilHopeless = 3 * kPeriodsUntilStuck;

}  // namespace

Vitals::Vitals() : statistics_(fmt::format("/proc/self/task/{}/schedstat", gettid())) {
  ensure(pthread_getcpuclockid(pthread_self(), &clock_) == 0, "the thread has no processor clock");
}

void Vitals::work_for(const std::atomic<bool>* has_ended) {
  const std::lock_guard lock(mutex_);
  has_ended_ = has_ended;
}

Vitals::Sample Vitals::sample() const {
  int64_t running = 0, waiting = 0;
  std::ifstream(statistics_) >> running >> waiting;
  const std::lock_guard lock(mutex_);
  return {beats_, computing_, read_clock(clock_), std::chrono::nanoseconds(waiting),
          has_ended_ != nullptr && *has_ended_};
}

Watchdog::Verdict Watchdog::judge(const Vitals::Sample& sample) {
  const Vitals::Sample last = std::exchange(last_, sample);
  const double waited =
      to_seconds(sample.time_without_core - last.time_without_core) / to_seconds(protocol::kHeartbeatPeriod);
  starved_ = static_cast<float>((starved_ + std::clamp(waited, 0.0, 1.0)) / 2);
  const bool beating = sample.beats != last.beats;
  const bool in_kernel =
      !beating && sample.computing && !sample.works_for_ended_attempt && sample.processor_time != last.processor_time;
  lifeless_periods_ = beating || in_kernel ? 0 : lifeless_periods_ + 1;
  if (lifeless_periods_ >= kPeriodsUntilHopeless) return Verdict::hopeless;
  if (lifeless_periods_ >= kPeriodsUntilStuck) return Verdict::stuck;
  return in_kernel ? Verdict::in_long_kernel : Verdict::well;
}

}  // namespace loomsplit::worker
