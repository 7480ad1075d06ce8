#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "sim/random.h"

namespace loomsplit::sim {

/// Virtual time and chance. Anything that is a state machine can live here, by putting its next move in the queue.
class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}

  Instant now() const { return now_; }
  Random& random() { return random_; }

  void after(Duration delay, std::function<void()> action) { events_.emplace(now_ + delay, std::move(action)); }

  /// A delay of up to `scale`, and now and then far more.
  Duration delay(Duration scale) {
    const double factor = random_.fraction();
    return std::chrono::duration_cast<Duration>(scale * factor * (random_.chance(0.02) ? 30 : 1));
  }

  /// Runs the earliest event. Returns false if there is none.
  bool step() {
    if (events_.empty()) return false;
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
    return true;
  }

 private:
  Random random_;
  Instant now_{};
  std::multimap<Instant, std::function<void()>> events_;
};

}  // namespace loomsplit::sim
