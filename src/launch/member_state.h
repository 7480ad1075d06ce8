// Decides whether a coordinator's etcd data may vote. No I/O.
//
// Raft assumes that a disk never forgets. A disk that was emptied or rolled back has, and can't tell by itself. So each
// coordinator counts a *mark* up on its disk while its etcd runs, and tells the others, who keep the highest that they
// have heard. A disk that shows a lower mark than a witness remembers is old. A mark is told only once it is durable,
// so a power cut makes no disk look old.
//
// That no witness objects proves something only if one of them would know. So a disk waits until those that answer
// include a sound member of every majority. Only answers count: a coordinator that is silent, refuses connections or
// was seen to end may be working beyond a cut, however long that lasts.
//
// No machine vouches for its own disk, since its memory can go back too. Two things spare the wait. Of three, a peer
// that saw its etcd end may vouch (acquaintance.h). And any two majorities of four or six share two members, so there
// one may forget. tests/voters checks these rules, and journal/majorities.md has the loss that each prevents.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "launch/etcd_log.h"
#include "launch/history.h"

namespace loomsplit::launch {

/// Added to a mark when its member is replaced, to pass whatever a witness that is out of reach may have heard.
constexpr uint64_t kRejoinLeap = uint64_t{1} << 20;

constexpr size_t kMostVoters = 6;

inline constexpr char kAllDataIsGone[] =
    "this cluster has run before, but no coordinator that answers has data. Are the disks mounted? To begin again with "
    "nothing, empty every storage node's data directory, and delete the .started file beside each coordinator's "
    "configuration";

/// See extra_voter.h.
struct ExtraVoter {
  std::string name;  ///< Empty if there is none.
  std::string host;
  std::map<std::string, uint16_t> ports;
  std::string authority;  ///< In PEM format. Empty if the cluster's own will do.

  bool operator==(const ExtraVoter&) const = default;
};

/// What operators call the extra voter of so many coordinators.
inline const char* ordinal_of_extra_voter(size_t coordinators) { return coordinators == 3 ? "fourth" : "sixth"; }

/// What a coordinator, or the extra voter, keeps beside its etcd data, and tells the others.
struct MemberState {
  std::string name;
  std::string disk;  ///< Random, and drawn anew for an empty disk.
  /// Each coordinator's disk when all were seen empty. It identifies the cluster.
  std::map<std::string, std::string> founders;
  std::map<std::string, uint64_t> marks;
  bool old = false;         ///< Known to have forgotten something, or to be damaged. Only a new member ends that.
  uint64_t learner = 0;     ///< The member's id, until it is promoted.
  bool recovering = false;  ///< An operator has declared this the only data left.
  std::string etcd;         ///< The release that may open the data.
  LogSeal seal;
  History history;
  int64_t worked_at = 0;  ///< When it last ran with a majority, in milliseconds by this machine's clock.
  LogPosition joined_at;  ///< With an extra voter: an entry from after its promotion was committed.
  ExtraVoter extra_voter;
  std::set<uint64_t> settled_voters;            ///< The latest `voters` that it has seen in the logs of all of them.
  std::map<std::string, std::string> builds;    ///< The others', as of their marks.
  std::map<std::string, int64_t> clock_leads;   ///< How far each other's clock was ahead, when last of this history.
  uint64_t worked_mark = 0;                     ///< Its own mark at `worked_at`.
  std::set<std::string> went_on_without;        ///< The voters that it had by then not met since its machine's start.
  std::map<std::string, uint64_t> rival_marks;  ///< Those heard from histories that a command here would overrule.
  std::map<std::string, LogPosition> rival_changes;  ///< Their `last_change`.

  bool has_log = false;  ///< These describe the moment.
  bool running = false;
  bool has_started = false;  ///< The machine has had data, on whatever disk.
  bool has_voted = false;    ///< As `running`. Up to release 0.4.0, also if it would start without asking.
  bool failing = false;      ///< Its etcd has just failed to start or run. A hang doesn't count: a cut looks the same.
  bool is_stuck = false;     ///< Its keeper stands, as on a hung disk. The others take that for silence.
  bool leaving = false;      ///< It is about to give up its damaged data, so no other may.
  bool shielded = false;     ///< Its etcd defragments, so no other may. See quota_watch.h.
  int64_t now = 0;           ///< By the same clock as `worked_at`.
  bool expects_voter = false;       ///< Its etcd serves, and would take an extra voter for a peer.
  bool is_settled_on_disk = false;  ///< What it last saved has a history that isn't tentative.
  LogPosition log_end;              ///< These five are a `LogSummary`, read after the calls that `reached` tells of.
  uint64_t term = 0;
  std::set<uint64_t> voters;
  LogPosition last_change;  ///< Up to release 0.4.1, none tells these two.
  ChangeSums change_sums;
  std::string build;
  size_t most_voters = 4;  ///< That its rules allow. Up to release 0.4.1, none tells it.
  double retention = 0;    ///< These two are a coordinator's settings. Release 0.4.0 tells neither.
  std::string admin_token_hash;
  /// Random. It tells apart two machines of one name, even with copies of one disk. What follows a dot is drawn anew
  /// whenever its etcd ends.
  std::string process;
  std::map<std::string, std::string> reached;  ///< The process that answered its latest call to each name.
  std::set<std::string> followed;  ///< The coordinators that it has stayed in touch with since their etcd last ran.
  std::string trustee;             ///< See acquaintance.h.
  std::set<std::string> vouched;   ///< The others' processes whose disks it knows to be current, as their trustee.
  bool is_accepted = false;        ///< Its present etcd has served, and so is still a member. The others aren't told.
  std::string trouble;             ///< What an operator should know.

  uint64_t mark_of(const std::string& coordinator) const;
  /// Takes over the marks that a witness of the same history has for the others, and learns whether this disk is old.
  void hear(const MemberState& witness);
  /// Sets `settled_voters`, if these answers show them.
  void note_agreement(std::span<const MemberState> peers);
};

/// With a checksum, which later versions must keep as it is.
std::string to_json(const MemberState& state);
/// Throws `invalid` if the text is damaged, and `refused` if it has a newer version.
MemberState member_state_from_json(std::string_view text);

/// The part of a `MemberState::process` that outlasts its etcd.
std::string_view keeper_of(std::string_view process);

/// Whether one process told both, and `told` after `earlier`. So its higher mark is no sign that a disk went back.
bool comes_after(const MemberState& told, const MemberState& earlier);

/// Whether `self` and `peers` together know how far each coordinator has come.
bool is_informed(const MemberState& self, std::span<const MemberState> peers, size_t voters);

/// The running peers that a member may join: those of one history, which no other that is known outranks.
std::vector<MemberState> current_members(const MemberState& self, std::span<const MemberState> peers);
/// How many of `peers` run as voters in the history of `self`.
size_t fellow_voters(const MemberState& self, std::span<const MemberState> peers);
/// `self`'s history after a tick beside these `peers`, of `voters` in all. It must be saved before it is told.
History settled(const MemberState& self, std::span<const MemberState> peers, size_t voters);
/// Whether the others' calls to its name lead to this very process. A replaced machine can still call them, and its
/// disk looks like any that was rolled back. So only this entitles it to take the place of its name's member.
bool bears_its_name(const MemberState& self, std::span<const MemberState> peers);
/// Whether it must leave etcd, the election and the stores alone, since another machine may have taken its place.
bool may_be_replaced(const MemberState& self, std::span<const MemberState> peers);
/// Whether its tentative recovery must give way to one of `peers`.
bool must_give_way(const MemberState& self, std::span<const MemberState> peers);
/// Why a coordinator may acknowledge no change, or nothing.
std::string objection_to_changes(const MemberState& self, std::span<const MemberState> peers);

/// Of the `configured` ones, how many a majority is reckoned from: an extra one doesn't count while etcd lacks it.
size_t counted_voters(const MemberState& self, size_t configured);
/// Coordinators restart their etcd for an added voter in the order of their names, and only while all run.
bool may_restart_for_voter(const MemberState& self, std::span<const MemberState> peers, size_t coordinators);
/// Whether an extra voter may make itself known to the coordinators, by their `answers`.
/// The news spreads, and earlier releases would apply the rules of five to six.
bool may_announce_itself(const MemberState& self, std::span<const MemberState> answers, size_t coordinators);

/// Whether most coordinators have one and the same other build. `heard` has each one's last known build.
bool is_outnumbered(std::span<const std::string> heard, std::string_view own, size_t coordinators);

struct Situation {
  const MemberState& self;             ///< Having heard `peers`.
  std::span<const MemberState> peers;  ///< Those that answer.
  size_t voters = 0;                   ///< The coordinators, and the extra voter if there is one.
  bool is_extra = false;
  bool proposer = false;  ///< Only one coordinator may name the founders.
  bool waited = false;    ///< Others that are starting at the same time have had their chance to object to a recovery.
  bool keeps_crashing = false;
  std::function<bool()> others_commit;  ///< Tries a write through the `current_members`. It may take seconds.
  /// Whether the machine of some coordinator that isn't among `peers` gives another sign of life.
  std::function<bool()> a_silent_one_runs = [] { return false; };
  bool has_just_begun = false;  ///< A machine that was started just before this one may not answer yet.
};

struct StartDecision {
  enum Action : uint8_t { wait, found, resume, rejoin, recover };
  Action action = wait;
  std::string reason;
  std::map<std::string, std::string> founders;  ///< For `found`.
  uint64_t term = 0;  ///< For `resume`: it may have voted or led up to this one, and forgotten. See `abstain_through`.
};

/// What to do about a member that isn't running.
StartDecision decide(const Situation& situation);

/// Whether the data must not vote: it is old or outranked, or the majority has another history.
bool is_superseded(const MemberState& self, std::span<const MemberState> peers, size_t voters);

}  // namespace loomsplit::launch
