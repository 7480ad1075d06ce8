// Orders the histories into which recoveries divide a cluster's records. No I/O.
//
// A recovery is *tentative* until a majority of the coordinators has joined it. Until then it acknowledges no change
// and collects nothing, so two recoveries can never both take work, and giving one up loses none. Changes also wait
// until a majority has *saved* that it is settled, or one rollback could make it tentative again.
//
// No clock can show that a command came after some work. So a recovery gives way to all work that it hadn't heard of
// by its command: through its disk's marks, from those that answered the command, or as a rival of an earlier command.
// Marks miss the last seconds, so it also gives way to any user's change that its log lacks, unless that was a rival's.
// So an operator can always insist. journal/recovery-without-clocks.md has the reasons.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "launch/etcd_log.h"

namespace loomsplit::launch {

struct MemberState;

/// What the records have been through. All members of one history have the same id.
struct History {
  std::string id;                   ///< Of the last recovery. Empty if there was none, or none that is known.
  std::set<std::string> ancestors;  ///< The ids that the recovered disk had before.
  std::map<std::string, uint64_t> marks_before;  ///< How far that disk knew each coordinator to have come.
  bool tentative = false;
  bool awaits_disks = false;  ///< Until a majority has saved that it isn't tentative. Release 0.4.1 drops this.
  std::map<std::string, uint64_t> overruled;  ///< Marks that the operator has knowingly given up, by `rival_key`.
  std::string parent;                         ///< The ancestor that `marks_before` is of.
  uint64_t last_work_before = 0;              ///< The recovered disk's own mark, when it last worked there.
  /// Its marks in the recoveries since `parent`, by id. It took them for tentative, but the others may know better.
  std::map<std::string, std::map<std::string, uint64_t>> marks_since;
  /// For each voter that answered the command, the least `worked_mark` that shows work after it.
  std::map<std::string, uint64_t> later_from;
  /// The recovered disk's log in `parent` and since, by id. Up to release 0.4.1, a command notes none.
  std::map<std::string, TermEnds> logs_before;
  std::map<std::string, ChangeSums> changes_before;      ///< Likewise.
  LogPosition last_change_before;                        ///< Its `last_change` in `parent`.
  std::map<std::string, LogPosition> overruled_changes;  ///< As `overruled`.

  bool takes_changes() const { return !tentative && !awaits_disks; }
};

/// The history that a recovery from `self`'s disk begins, now. `peers` have just answered, of `voters` in all.
/// `log` is from before the command wrote to it.
History recovered_from(const MemberState& self, const LogSummary& log, std::span<const MemberState> peers,
                       size_t voters);
/// The history in which the recovery that `self` has been told to make begins to run. A disk that goes back to the
/// command runs it again, and must then not pass for a member of the first.
History started_by(const MemberState& self);
/// Names a member of another history, in `MemberState::rival_marks`.
std::string rival_key(const MemberState& rival);

bool share_history(const MemberState& one, const MemberState& other);
/// Whether majorities of one cluster have joined both histories, and neither knows of the other. Only clocks order
/// them.
bool are_unrelated(const MemberState& one, const MemberState& other);
/// Whether the two hold different histories of one cluster, and `other`'s must give way. Perhaps neither must.
bool outranks(const MemberState& one, const MemberState& other);
/// Whether `self` may have changes that `member`'s history lacks, and that no operator has knowingly given up.
bool would_lose_work(const MemberState& self, const MemberState& member);

}  // namespace loomsplit::launch
