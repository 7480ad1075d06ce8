#pragma once

#include <atomic>

#include "base/time.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::worker {

/// Adds up the time that an attempt spends computing. The compute thread writes, and any thread may read, also in the
/// middle of a long kernel.
class EffortMeter {
 public:
  void start(Instant now) {
    started_.store(now, std::memory_order_relaxed);
    idle_since_ = now;
  }
  void finish(Instant now) { finished_.store(now, std::memory_order_relaxed); }
  void resume(Instant now) {
    add(1 - 2 * now.time_since_epoch().count());
    idle_ = idle_until(now);
    idle_since_.reset();
  }
  void pause(Instant now) {
    add(2 * now.time_since_epoch().count() - 1);
    idle_since_ = now;
  }

  /// For the compute thread: the time between slices. While it computes, that needs no clock.
  Duration idle() const { return idle_; }
  Duration idle_until(Instant now) const { return idle_ + std::max(now - idle_since_.value_or(now), Duration()); }

  /// Others wait for a frozen process as for one that computes. One thread calls it, each time that it wakes.
  void count_frozen(Duration time, Instant now) {
    const auto [computing, elapsed] = read(now);
    const double uncounted = std::min(to_seconds(time), elapsed) - (computing - last_computing_);
    if (uncounted > 0) frozen_.store(frozen_.load() + uncounted);
    last_computing_ = computing + std::max(uncounted, 0.0);
  }

  protocol::Effort read(Instant now) const {
    const Instant started = started_.load(std::memory_order_relaxed);
    if (started == Instant{}) return {};
    const Duration::rep word = word_.load(std::memory_order_relaxed);
    const Duration computing = Duration(word >> 1) + ((word & 1) != 0 ? now.time_since_epoch() : Duration{});
    return {to_seconds(computing) + frozen_, to_seconds(now - started)};
  }

  protocol::Stages stages(Instant began, Instant now) const {
    const auto until = [&](Instant end) { return to_seconds((end == Instant{} ? now : end) - began); };
    return {until(started_), until(finished_), until(now)};
  }

 private:
  void add(Duration::rep step) { word_.store(word_.load(std::memory_order_relaxed) + step, std::memory_order_relaxed); }

  std::atomic<Instant> started_{}, finished_{};
  /// One word, so that a reader needs no lock. The lowest bit is set while computing, and the rest is the total, less
  /// the time at which the current slice began.
  std::atomic<Duration::rep> word_ = 0;
  std::atomic<double> frozen_ = 0;
  double last_computing_ = 0;
  Duration idle_{};
  std::optional<Instant> idle_since_;
};

}  // namespace loomsplit::worker
