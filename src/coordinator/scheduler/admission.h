// Decides which waiting runs start now.
#pragma once

#include <functional>

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

class Admission {
 public:
  Admission(Context& context, std::function<Run&(RunId)> run) : context_(context), run_(std::move(run)) {}

  /// Restarts go first, then the user who holds the reservation, then the others by their use of their share.
  void pass(const std::vector<Run*>& restarts);

 private:
  enum class Outcome : uint8_t {
    left_queue,
    waits,           ///< For something that holding workers for it wouldn't bring nearer.
    waits_for_room,  ///< See `demand`.
  };
  struct Try {
    Outcome outcome = Outcome::waits;
    Demand demand;
  };

  Try try_to_start(Run& run, Placement& placement);
  Try settle_too_large(Run& run, const Demand& demand, uint32_t wanted, const Placement& placement);
  bool may_go_express(const Run& run, const Demand& demand) const;

  Context& context_;
  std::function<Run&(RunId)> run_;
  /// The first user whose turn came when there was no room. They keep the reservation until their run starts.
  std::optional<std::string> holder_;
};

}  // namespace loomsplit::coordinator
