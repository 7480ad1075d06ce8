// Decides which waiting runs start now.
#pragma once

#include <functional>

#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {

class Admission {
 public:
  Admission(Context& context, std::function<Run&(RunId)> run) : context_(context), run_(std::move(run)) {}

  /// Restarts go first, and then users by their use of their share, but no narrower run passes the reservation.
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

  struct Turn {
    double usage = 0;
    RunId head = 0;
    std::string user;

    auto operator<=>(const Turn&) const = default;
  };
  /// For the first user whose turn came when there was no room.
  struct Reservation {
    std::string user;
    uint32_t width = 0;
  };

  Turn turn_of(const std::string& user, Instant now) const;
  Try try_to_start(Run& run, Placement& placement);
  std::vector<Worker*> find_workers(const Run& run, const Demand& demand, Lane lane, Placement& placement) const;
  Try settle_too_large(Run& run, const Demand& demand, uint32_t wanted, const Placement& placement);
  bool may_go_express(const Run& run, const Demand& demand) const;

  Context& context_;
  std::function<Run&(RunId)> run_;
  std::optional<Reservation> reservation_;
  double round_trip_us_ = 0;  ///< Between machines, as of this pass. 0 if there is only one, or it isn't known.
};

}  // namespace loomsplit::coordinator
