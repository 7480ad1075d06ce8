// Orders the histories into which recoveries divide a cluster's records. No I/O.
//
// A recovery is *tentative* until a majority of the coordinators has joined it. Until then it acknowledges no change
// and collects nothing, so two recoveries can never both take work, and giving one up loses none.
//
// A recovery gives way to work that may be later than its command. That needs no clock if the others were started
// without the recovered machine. Otherwise times are compared as ages, each by the clock that noted it, and by the
// clocks' last known difference. Work that the recovered disk had heard of before the command is never later, so an
// operator can always insist.
#pragma once

#include <map>
#include <set>
#include <string>

namespace loomsplit::launch {

struct MemberState;

/// What the records have been through. All members of one history have the same id.
struct History {
  std::string id;                   ///< Of the last recovery. Empty if there was none, or none that is known.
  std::set<std::string> ancestors;  ///< The ids that the recovered disk had before.
  std::map<std::string, uint64_t> marks_before;  ///< How far that disk knew each coordinator to have come.
  bool tentative = false;
  int64_t commanded_at = 0;  ///< When `loomsplit recover` ran, in milliseconds by this machine's clock.
  std::map<std::string, uint64_t> overruled;  ///< Rivals' marks that it had heard when the command was repeated.
  std::string parent;                         ///< The ancestor that `marks_before` is of.
};

/// The history that a recovery from `self`'s disk begins, now.
History recovered_from(const MemberState& self);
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
