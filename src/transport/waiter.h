#pragma once
#include <sched.h>

#include "base/time.h"
#include "transport/mesh.h"

namespace loomsplit::transport {
struct Seat {
  uint32_t index = 0;
  uint32_t count = 1;
};
class Waiter {
 public:
  Waiter(Mesh& mesh, Seat seat);
  void wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt);

 private:
  void crowded(Instant now);
  Mesh& mesh_;
  Seat seat_;
  Instant sleep_until_, last_crowded_;
  Duration backoff_{};
  cpu_set_t allowed_;
};

}  // namespace loomsplit::transport
