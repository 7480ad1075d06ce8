#pragma once

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

/// Notes as evidence each time that a machine drops out of reach, and the same processes come back.
class LapseWatch {
 public:
  void tick(WorkerPool& pool, Instant now);
  /// Before it joins, so that the runs that have just lost it don't restart on it.
  void greet(const protocol::Hello& hello, WorkerPool& pool, Instant now);

 private:
  struct Lapse {
    protocol::WorkerId worker;  ///< The first to be missed.
    ProcessMark mark = 0;
    Instant began;
    bool held_up_peers = false;
    bool is_noted = false;
    bool is_shared = false;  ///< By most machines, so the fault may be the scheduler's.
  };

  std::map<std::string, Lapse> open_;  ///< By machine.
};

}  // namespace loomsplit::coordinator
