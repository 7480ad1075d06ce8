// Orders the histories into which recoveries divide a cluster's records. No I/O.
//
// A recovery is *tentative* until a majority of the coordinators has joined it. Until then it acknowledges no change
// and collects nothing, so two recoveries can never both take work, and giving one up loses none.
//
// A recovery gives way to work that may be later than its command. That needs no clock if the command heard the others,
// or if they were started without the recovered machine. Otherwise any of three measures can show work to be later:
// ages by uptime, ages by the calendar clocks, and dates by those clocks' last known difference. Work that the
// recovered disk had heard of before the command is never later, so an operator can always insist.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

namespace loomsplit::launch {

struct MemberState;

/// A moment by the clock that nobody can set.
struct Uptime {
  std::string boot;  ///< Empty if unknown.
  int64_t milliseconds = 0;
};

/// What the records have been through. All members of one history have the same id.
struct History {
  std::string id;                   ///< Of the last recovery. Empty if there was none, or none that is known.
  std::set<std::string> ancestors;  ///< The ids that the recovered disk had before.
  std::map<std::string, uint64_t> marks_before;  ///< How far that disk knew each coordinator to have come.
  bool tentative = false;
  int64_t commanded_at = 0;  ///< When `loomsplit recover` ran, in milliseconds by this machine's clock.
  std::map<std::string, uint64_t> overruled;  ///< Rivals' marks that it had heard when the command was repeated.
  std::string parent;                         ///< The ancestor that `marks_before` is of.
  Uptime commanded_uptime;
  /// For each voter that answered the command, the least `worked_mark` that shows work after it.
  std::map<std::string, uint64_t> later_from;
};

/// The history that a recovery from `self`'s disk begins, now. `peers` have just answered, of `voters` in all.
History recovered_from(const MemberState& self, std::span<const MemberState> peers, size_t voters);
/// The history in which the recovery that `self` has been told to make begins to run. A disk that goes back to the
/// command runs it again, and must then not pass for a member of the first.
History started_by(const MemberState& self);
/// `member`'s history, by the clock of `self`, which joins it.
History joined_by(const MemberState& self, const MemberState& member);

bool share_history(const MemberState& one, const MemberState& other);
/// Whether the two hold different histories of one cluster, and `other`'s must give way. Perhaps neither must.
bool outranks(const MemberState& one, const MemberState& other);
/// Whether `self` may have changes that `member`'s history lacks, and that no operator has knowingly given up.
bool would_lose_work(const MemberState& self, const MemberState& member);

}  // namespace loomsplit::launch
