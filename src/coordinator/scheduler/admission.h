// Decides which waiting runs start now, and when running ones are looked at again.
#pragma once

#include <functional>
#include <set>

#include "coordinator/scheduler/calls.h"
#include "coordinator/scheduler/foresight.h"
#include "coordinator/scheduler/setting_aside.h"

namespace loomsplit::coordinator {

class Admission {
 public:
  Admission(Context& context, std::function<Run&(RunId)> run) : context_(context), run_(std::move(run)) {}

  /// Restarts go first, and then users by their use of their share, but no narrower run passes the reservation.
  void pass(const std::vector<Run*>& restarts);
  /// Sets long runs aside for those that wait, and moves runs to quicker placements.
  void tick();
  /// Compiles for a submission while its data is uploaded. Each user's latest replaces their last.
  void foresee(const std::string& user, call::Foresee submission);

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
    RunId run = 0;
    Instant since;
    uint32_t width = 0;
    bool firm = false;  ///< No run can take it, whoever's turn it is.
  };

  std::set<Turn> waiting_turns(const std::vector<Run*>& restarts) const;
  std::optional<Reservation> take_reservation();
  void take_turns(std::set<Turn> turns, Placement& placement, Instant now);
  void start_behind_reservation(Placement& placement);
  Turn turn_of(const std::string& user) const;
  void promote_overdue(Instant now);
  Try try_to_start(Run& run, Placement& placement);
  uint32_t width_of(Run& run, Placement& placement) const;
  Placement survey();
  Placement placement_on(const std::vector<Worker*>& usable);
  bool make_way(const std::vector<Run*>& running, const Placement& placement);
  Try settle_too_large(Run& run, const Demand& demand, uint32_t wanted, const Placement& placement);
  bool may_go_express(const Run& run, const Demand& demand) const;

  Context& context_;
  std::function<Run&(RunId)> run_;
  Foresight foresight_{context_};
  std::optional<Reservation> reservation_;
  std::vector<Blocked> blocked_;       ///< The runs that lacked room in the last pass, in turn.
  std::map<RunId, Demand> set_aside_;  ///< Runs that were set aside, and lack room to go on.
  bool is_patient_ = false;            ///< Some run lacks room, but not for long enough to be blocked.
  std::map<std::string, std::pair<CancelScope, Instant>> foreseen_;  ///< By user, and until when.
  Instant promoted_, moved_, next_review_;
  std::shared_ptr<const partition::Target> cluster_;  ///< The usable workers. It is replaced only when it differs.
};

}  // namespace loomsplit::coordinator
