// Decides which waiting runs start now, and when running ones are looked at again.
#pragma once

#include <functional>
#include <set>

#include "coordinator/scheduler/queue/foresight.h"
#include "coordinator/scheduler/queue/setting_aside.h"
#include "coordinator/scheduler/records/calls.h"

namespace loomsplit::coordinator {

/// Runs are tried in turn, restarts first and then by their users' use of their shares, and each starts if it can't
/// delay the first that lacks room.
class Admission {
 public:
  Admission(Context& context, std::function<Run&(RunId)> run) : context_(context), run_(std::move(run)) {}

  /// `restarts` are the runs that are coming back, or moving.
  void pass(std::vector<Run*> restarts);
  /// Sets long runs aside for those that wait, and moves runs to quicker placements.
  void tick();
  /// Compiles for a submission while its data is uploaded. Each user's latest replaces their last.
  void foresee(const std::string& user, call::Foresee submission);

 private:
  struct Turn {
    double usage = 0;
    RunId head = 0;
    std::string user;

    auto operator<=>(const Turn&) const = default;
  };
  /// A user's first run while it waits.
  struct Head {
    RunId run = 0;
    Instant since;       ///< Of its reservation, or else of its wait.
    uint32_t width = 0;  ///< If it lacks only room.
    bool lacks_cores = false;
  };
  struct Pass {
    Placement placement;
    std::map<std::string, uint32_t> owed;  ///< By user. This and the next are for `Terms`.
    std::vector<Claim> set_aside;
    bool has_reserved = false;
  };

  Placement survey();
  Try try_run(Pass& pass, RunId id, Standing standing = Standing::first);
  void restart(Pass& pass, const std::vector<Run*>& restarts);
  void take_turns(Pass& pass);
  bool take_turn(Pass& pass, const Turn& turn);
  void let_pass(Pass& pass, const std::string& user, const Head& head);
  Turn turn_of(const std::string& user) const;
  bool is_queued(RunId id) const;
  void favour_overdue();
  bool make_way(const std::vector<Run*>& running, const Placement& placement);

  Context& context_;
  std::function<Run&(RunId)> run_;
  Foresight foresight_{context_};
  std::shared_ptr<Ground> ground_;

  // What the last pass found.
  std::vector<Claim> restarts_claims_, claims_;  ///< In turn.
  std::map<std::string, Head> heads_;
  Head reserved_;  ///< The first that lacked room.

  RunId favoured_ = 0;  ///< It goes first until it has started: it was overdue, or room has been made for it.
  bool usage_has_had_a_turn_ = false;  ///< A run that wasn't favoured has started since `promoted_`.
  std::map<std::string, std::pair<CancelScope, Instant>> foreseen_;  ///< By user, and until when.
  Instant promoted_, moved_, next_review_;
};

}  // namespace loomsplit::coordinator
