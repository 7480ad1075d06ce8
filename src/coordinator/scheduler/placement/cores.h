// Runs that keep cores busy for some seconds finish sooner, all of them, one after another than together. So each
// claims its cores, and the next waits. See journal/admission.md.
#pragma once

#include <cmath>

#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

struct PlacementContext;

/// What a waiting run asks of each of its workers' cores.
struct CoreNeed {
  double share = 0;                ///< With none, it heeds no claim.
  bool is_users_only = false;      ///< Its user has nothing running, so no claim keeps it waiting for long.
  bool passes_sweeps = false;      ///< It heeds no claim of a user who has many unfinished runs.
  double yields_up_to = HUGE_VAL;  ///< Nor of one who holds more workers than this for their share.

  auto operator<=>(const CoreNeed&) const = default;
};

/// With that much `work` of all its cores together, it would hardly be noticed beside another run.
bool is_short(double work);
/// For a run that should take so many `seconds`. It has no share if it is short, or too long to be waited for.
CoreClaim claim_for(double seconds, double work, double share, Instant now);

/// The workers' claims, as of one moment.
class Claims {
 public:
  explicit Claims(PlacementContext& context);

  /// The share of its core that the run can't have.
  double on(const Worker& worker, const CoreNeed& need) const;
  /// The runs that aren't expected to leave it soon.
  size_t staying_on(const Worker& worker, std::optional<RunId> apart_from = {}) const;
  /// Those that will be gone in a moment, and mostly wait for commits and the store.
  uint32_t fleeting_on(const Worker& worker) const;
  /// Drops those whose cores are claimed, or that are reserved. A machine that has more workers than cores keeps no
  /// more than it has cores left. They come machine by machine.
  void keep_unclaimed(std::vector<Worker*>& workers, const CoreNeed& need,
                      const std::function<bool(const Worker&)>& is_reserved) const;

 private:
  bool passes(const CoreNeed& need, const std::string& user) const;

  PlacementContext* context_;
  Instant now_;
};

}  // namespace loomsplit::coordinator
