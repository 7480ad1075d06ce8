// Tells a faulty machine from a faulty run, or a faulty store, by trying the run elsewhere.
#pragma once

#include "coordinator/scheduler/worker_pool.h"

namespace loomsplit::coordinator {

/// The machines on which one run has failed for what may be their fault. Only that run avoids them, and they sit out
/// for all runs only once it has got further without them.
class Doubts {
 public:
  struct Mishap {
    std::string fault;     ///< What the machine would be blamed for. Empty if the run may as well be the cause.
    uint32_t excused = 0;  ///< How often that may happen by chance.
    Duration attempt_age{};
  };

  /// Returns whether the run will now avoid a worker that it didn't before.
  bool note(const protocol::Hello& worker, Mishap mishap, Instant now);
  /// The workers whose machines the run should avoid.
  std::set<protocol::WorkerId> avoided(Instant now) const;
  /// The same, and those that have sat out for failing it, until they are restarted.
  std::set<protocol::WorkerId> distrusted(WorkerPool& pool, Instant now) const;
  /// It can't run without them.
  void give_in() { has_given_in_ = true; }
  /// Whether an attempt of that age is surely past the point at which the others failed.
  bool is_outlasted_by(Duration attempt_age) const;
  /// The run has got past that point on these workers.
  void settle(std::span<Worker* const> crew, WorkerPool& pool, Instant now);

 private:
  struct Doubt {
    std::set<protocol::WorkerId> workers;
    Mishap latest;
    uint32_t count = 0;

    bool is_serious() const { return count > latest.excused; }
  };

  std::map<std::string, Doubt> by_machine_;
  std::map<protocol::WorkerId, ProcessMark> found_faulty_;
  Instant noted_;
  bool has_given_in_ = false;
};

}  // namespace loomsplit::coordinator
