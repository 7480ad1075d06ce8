#include "tape/stopwatch.h"

#include <algorithm>

namespace loomsplit::tape {

void Stopwatch::Lane::change_to(NodeId origin) {
  const Instant now = Clock::now();
  if (const NodeId ended = origin_.load(std::memory_order_relaxed); ended != kNoOrigin) times_[ended] += now - began_;
  origin_.store(origin, std::memory_order_relaxed);
  began_ = now;
  ++laps_;
}

Stopwatch::Stopwatch(uint32_t members) : lanes_(members) {
  for (Lane& lane : lanes_) lane.whole_ = this;
}

Stopwatch::Reading Stopwatch::take() {
  Reading reading;
  for (Lane& lane : lanes_) {
    for (const auto& [origin, time] : lane.times_) reading.times[origin] = std::max(reading.times[origin], time);
    reading.laps = std::max(reading.laps, std::exchange(lane.laps_, 0));
    lane.times_.clear();
    lane.origin_ = kNoOrigin;
  }
  return reading;
}

NodeId Stopwatch::under_way() const {
  for (const Lane& lane : lanes_) {
    if (const NodeId origin = lane.origin_.load(std::memory_order_relaxed); origin != kNoOrigin) return origin;
  }
  return kNoOrigin;
}

}  // namespace loomsplit::tape
