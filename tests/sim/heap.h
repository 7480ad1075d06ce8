// Counts what each simulated worker really allocates, by replacing `operator new`.
#pragma once

#include <cstdint>

namespace loomsplit::sim {

struct HeapAccount {
  int64_t bytes = 0;
  int64_t peak = 0;
};

/// While this lives, the thread's allocations go on the account, or on none if it is null.
/// The account must outlive them.
class ChargeTo {
 public:
  explicit ChargeTo(HeapAccount* account);
  ~ChargeTo();
  ChargeTo(const ChargeTo&) = delete;
  ChargeTo& operator=(const ChargeTo&) = delete;

 private:
  HeapAccount* previous_;
};

}  // namespace loomsplit::sim
