#include "launch/member_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace loomsplit::launch {

namespace {

constexpr char kNameLeadsElsewhere[] =
    "the others' calls to its name don't reach this machine. If it has been replaced, disable its service";

constexpr int64_t kClockJitterMs = 1000;  // Less is not worth a write.

using Founders = std::map<std::string, std::string>;

size_t count(std::span<const MemberState> peers, auto predicate) { return std::ranges::count_if(peers, predicate); }

bool is_blank(const MemberState& state) { return state.founders.empty() && !state.has_log; }

/// Coordinators are an odd number.
bool include_an_extra_one(size_t voters) { return voters % 2 == 0; }

bool all_answer(const Situation& now) { return now.peers.size() + 1 == now.voters; }

std::string all_of_them(const Situation& now) {
  return fmt::format("{} {}", now.voters, include_an_extra_one(now.voters) ? "voters" : "coordinators");
}

bool others_work(const Situation& now, size_t at_least) {
  return current_members(now.self, now.peers).size() >= at_least && now.others_commit();
}

const MemberState* rival_of(const MemberState& self, std::span<const MemberState> peers) {
  const auto found = std::ranges::find_if(peers, [&](const MemberState& peer) {
    // A recovery that any member of this history has overtaken is given up, so none may wait for it.
    const auto overtakes = [&](const MemberState& fellow) {
      return share_history(fellow, self) && outranks(fellow, peer);
    };
    return outranks(peer, self) && !(peer.history.tentative && count(peers, overtakes) > 0);
  });
  return found == peers.end() ? nullptr : &*found;
}

/// It expels whichever member has this name.
StartDecision rejoin(const Situation& now, const std::string& cause) {
  if (bears_its_name(now.self, now.peers)) return {StartDecision::rejoin, cause};
  return {StartDecision::wait, fmt::format("{}, and {}", cause, kNameLeadsElsewhere)};
}

StartDecision wait_for(const MemberState& rival) {
  return {StartDecision::wait,
          fmt::format("{} has other records, which were {} later, and this disk joins those once they are served. To "
                      "use this disk instead, stop all machines, and see `loomsplit recover --help`",
                      rival.name, rival.history.tentative ? "recovered" : "in use")};
}

/// The founders of a cluster that counts on this very disk, which has never voted, and whose members are as at first.
const Founders* awaited_by(const MemberState& self, const MemberState& witness) {
  const auto own = witness.founders.find(self.name);
  const bool unchanged = std::ranges::all_of(witness.marks, [](const auto& mark) { return mark.second < kRejoinLeap; });
  const bool awaited = own != witness.founders.end() && own->second == self.disk && witness.mark_of(self.name) == 0;
  return awaited && unchanged ? &witness.founders : nullptr;
}

/// A founder that has lost its log before its first mark may have voted. So it joins afresh if the others can serve.
bool leaves_founding_to_others(const Situation& now) {
  const size_t born = count(now.peers, &MemberState::has_log);
  return !is_blank(now.self) && (!all_answer(now) || (born > 0 && born + count(now.peers, is_blank) > now.voters / 2));
}

std::optional<Founders> founders_to_start_with(const Situation& now) {
  if (now.self.has_log || now.self.old || leaves_founding_to_others(now)) return std::nullopt;
  if (now.proposer && all_answer(now) && is_blank(now.self) && count(now.peers, is_blank) == now.peers.size()) {
    Founders founders{{now.self.name, now.self.disk}};
    for (const MemberState& peer : now.peers) founders[peer.name] = peer.disk;
    return founders;
  }
  const Founders* founders = awaited_by(now.self, now.self);
  if (!founders && !is_blank(now.self)) return std::nullopt;
  for (const MemberState& peer : now.peers) {
    if (is_blank(peer)) continue;
    founders = awaited_by(now.self, peer);
    if (!founders) return std::nullopt;
  }
  return founders ? std::optional(*founders) : std::nullopt;
}

/// So many of a member's peers include one of every majority that it was part of. They are also a majority without it,
/// unless there is an extra voter.
size_t half(size_t voters) { return (voters + 1) / 2; }

bool is_usable(const MemberState& self, const MemberState& peer) {
  return peer.has_log && !peer.old && share_history(peer, self);
}

/// A learner has been part of no majority.
bool vouches(const MemberState& self, const MemberState& peer) {
  return is_usable(self, peer) && peer.learner == 0 && peer.mark_of(peer.name) >= self.mark_of(peer.name);
}

/// Whether some majority may have left no trace but on this disk, since its other members have lost even their marks.
bool may_be_the_last_holder(const MemberState& self, std::span<const MemberState> peers, size_t configured) {
  const size_t voters = self.voters.empty() ? configured : self.voters.size();
  const size_t kept = 1 + count(peers, [&](const MemberState& peer) { return peer.founders == self.founders; });
  return kept < voters && voters - kept >= voters / 2;
}

/// Whether a peer would have heard of any work since this disk's last mark.
bool is_followed(const MemberState& self, std::span<const MemberState> peers) {
  return count(peers,
               [&](const MemberState& peer) { return vouches(self, peer) && peer.followed.contains(self.name); }) > 0;
}

/// A peer whose records are the cluster's if just one disk has gone back from them. It may as well have missed a
/// restore, which leaves the same disks.
const MemberState* possible_successor(const Situation& now) {
  const size_t holders = 1 + count(now.peers, std::bind_front(share_history, std::cref(now.self)));
  if (holders > half(now.voters) || is_followed(now.self, now.peers)) return nullptr;
  const auto found = std::ranges::find_if(now.peers, std::bind_front(are_unrelated, std::cref(now.self)));
  return found == now.peers.end() ? nullptr : &*found;
}

StartDecision wait_for_witnesses(const Situation& now) {
  if (!all_answer(now)) {
    return {StartDecision::wait,
            fmt::format("{} of {} answer, and a missing one may hold changes that these disks have lost or never had. "
                        "Start it, or if it is gone for good, see `loomsplit recover --help`",
                        now.peers.size() + 1, all_of_them(now))};
  }
  const MemberState* newest = &now.self;
  for (const MemberState& peer : now.peers) {
    if (is_usable(now.self, peer) && std::tie(peer.log_end, peer.name) > std::tie(newest->log_end, newest->name))
      newest = &peer;
  }
  return {
      StartDecision::wait,
      fmt::format("another's disk is empty, and nobody else can tell whether this one has gone back in time. Is "
                  "that disk mounted? If it is gone for good, {} has the newest data: see `loomsplit recover --help`",
                  newest->name)};
}

/// Whether the peer has read its log since this process began, and so after all that this disk may have forgotten.
bool is_fresh(const MemberState& self, const MemberState& peer) {
  const auto reached = peer.reached.find(self.name);
  return peer.process.empty() || (reached != peer.reached.end() && reached->second == self.process && peer.term > 0);
}

/// Of three, the peer that knows a forgotten term starts first or isn't in doubt. Of more, it can be outvoted.
bool knows_the_terms(const Situation& now) {
  const auto is_witness = [&](const MemberState& peer) { return vouches(now.self, peer); };
  const auto has_told = [&](const MemberState& peer) { return is_witness(peer) && is_fresh(now.self, peer); };
  return now.voters <= 3 || count(now.peers, has_told) >= std::min(half(now.voters), count(now.peers, is_witness));
}

StartDecision resume_in_doubt(const Situation& now) {
  StartDecision decision{StartDecision::resume};
  for (const MemberState& peer : now.peers) {
    if (now.voters > 3 && is_usable(now.self, peer)) decision.term = std::max(decision.term, peer.term);
  }
  return decision;
}

/// Whether the same even number have voted since this disk's last entry, and no member that counts one fewer can win
/// its vote.
bool may_forget(const Situation& now) {
  const MemberState& self = now.self;
  const auto agrees = [&](const MemberState& peer) {
    return vouches(self, peer) && is_fresh(self, peer) && peer.voters == self.voters && peer.joined_at <= self.log_end;
  };
  if (!include_an_extra_one(now.voters) || self.voters.size() != now.voters) return false;
  const auto settles = [&](const MemberState& one) { return one.settled_voters == self.voters; };
  // Otherwise only one may be missing. It is the last to have joined, which can't stand until it counts itself, or
  // else that one's `joined_at` has been heard.
  const bool is_settled = settles(self) || count(now.peers, settles) > 0;
  return count(now.peers, agrees) >= (is_settled ? half(now.voters) : now.voters - 2);
}

/// Marks miss a rollback of a disk's last second or two. But if only the members with the longest logs start, and they
/// are just a majority, their leader has all that any of them has.
bool others_go_first(const Situation& now) {
  const MemberState& self = now.self;
  const auto can_start = [&](const MemberState& peer) { return is_usable(self, peer) && !peer.failing; };
  std::vector<const MemberState*> ahead;
  for (const MemberState& peer : now.peers) {
    const bool is_longer = std::tie(peer.log_end, peer.name) > std::tie(self.log_end, self.name);
    if (can_start(peer) && peer.learner == 0 && (peer.has_voted || is_longer)) ahead.push_back(&peer);
  }
  if (ahead.size() < half(now.voters)) return false;
  if (!include_an_extra_one(now.voters)) return true;
  const auto has_no_more = [&](const MemberState& peer) {
    return is_fresh(self, peer) && peer.log_end <= self.log_end;
  };
  if (count(now.peers, has_no_more) == now.voters - 1) return false;
  // Half are a majority until the last is promoted. If it has been, they need one more, and it is the safest choice.
  if (self.learner != 0) return false;
  const auto is_joining = [&](const MemberState& peer) { return can_start(peer) && peer.learner != 0; };
  const bool all_vote = std::ranges::max(ahead, {}, &MemberState::log_end)->voters.size() != now.voters - 1;
  return ahead.size() > half(now.voters) || !all_answer(now) || !all_vote || count(now.peers, is_joining) > 0;
}

bool has_yet_to_expect_voter(const MemberState& peer) {
  return peer.has_voted && !peer.old && !peer.failing && !peer.expects_voter;
}

/// A coordinator that missed the extra voter's promotion could make no majority with it, so all must run.
bool is_expected(const Situation& now) {
  const std::vector<MemberState> members = current_members(now.self, now.peers);
  return members.size() == now.voters - 1 && count(now.peers, has_yet_to_expect_voter) == 0;
}

StartDecision decide_without_usable_data(const Situation& now) {
  const bool all_blank = is_blank(now.self) && count(now.peers, is_blank) == now.peers.size();
  if (all_blank && (now.self.has_started || count(now.peers, &MemberState::has_started) > 0)) {
    return {StartDecision::wait, kAllDataIsGone};
  }
  if (std::optional<Founders> founders = founders_to_start_with(now)) {
    // A member that lost its log before its first mark looks unborn, but etcd won't make it a second time.
    if (now.keeps_crashing && others_work(now, 1)) return rejoin(now, "etcd keeps failing to begin");
    return {StartDecision::found, "", *founders};
  }
  if (all_blank) {
    return {StartDecision::wait,
            fmt::format("a new cluster starts once all {} answer, since a silent one may hold data; {} do",
                        all_of_them(now), now.peers.size() + 1)};
  }
  const std::string cause = now.self.has_log ? "this disk is out of date or damaged" : "this disk is empty";
  if (now.is_extra && count(now.peers, &MemberState::running) > 0 && !is_expected(now)) {
    return {StartDecision::wait, cause +
                                     ", and it catches up once all coordinators serve, and reach it. "
                                     "Upgrade any of an earlier release first"};
  }
  if (others_work(now, 1)) return rejoin(now, cause);
  if (const MemberState* rival = rival_of(now.self, now.peers); rival && now.self.has_log) return wait_for(*rival);
  return {StartDecision::wait, cause +
                                   ", and it can catch up only from a majority of the others. If their disks are lost "
                                   "for good, see `loomsplit recover --help`"};
}

StartDecision decide_on_recovery(const Situation& now) {
  if (others_work(now, 1)) return rejoin(now, "there is nothing to recover, since the others work");
  if (const MemberState* rival = rival_of(now.self, now.peers)) return wait_for(*rival);
  if (!all_answer(now) && (!now.waited || now.a_silent_one_runs())) {
    return {StartDecision::wait, "a recovery must first hear from each coordinator whose machine runs"};
  }
  return {StartDecision::recover, "making this disk the cluster's only source"};
}

}  // namespace

uint64_t MemberState::mark_of(const std::string& coordinator) const {
  const auto found = marks.find(coordinator);
  return found == marks.end() ? 0 : found->second;
}

void MemberState::hear(const MemberState& witness) {
  if (founders.empty() || founders != witness.founders) return;
  if (!share_history(*this, witness)) {
    const bool may_be_insisted_on = history.tentative || are_unrelated(*this, witness);
    if (!may_be_insisted_on || witness.name == name) return;
    rival_marks[rival_key(witness)] = witness.mark_of(witness.name);
    rival_changes[rival_key(witness)] = witness.last_change;
    return;
  }
  for (const auto& [other, its_build] : witness.builds) {
    if (other != name && (witness.mark_of(other) > mark_of(other) || !builds.contains(other)))
      builds[other] = its_build;
  }
  if (witness.name != name) {
    builds[witness.name] = witness.build;
    const int64_t lead = witness.now - now;
    int64_t& known = clock_leads.try_emplace(witness.name, lead).first->second;
    if (std::abs(lead - known) > kClockJitterMs) known = lead;
  } else {
    for (const auto& [other, lead] : witness.clock_leads) clock_leads[other] = lead;
    for (const auto& [other, mark] : witness.rival_marks) rival_marks[other] = mark;
    for (const auto& [other, change] : witness.rival_changes) rival_changes[other] = change;
  }
  history.tentative &= witness.history.tentative;
  history.awaits_disks &= witness.history.awaits_disks;
  // Others join a recovery only once it is recorded as done, so this disk has gone back to before that.
  if (witness.name != name && std::exchange(recovering, false)) old = true;
  for (const auto& [coordinator, mark] : witness.marks) {
    if (mark <= mark_of(coordinator)) continue;
    if (coordinator == name) {
      old = true;
    } else {
      marks[coordinator] = mark;
    }
  }
}

void MemberState::note_agreement(std::span<const MemberState> peers) {
  const auto agrees = [&](const MemberState& peer) { return is_usable(*this, peer) && peer.voters == voters; };
  if (count(peers, agrees) + 1 == voters.size()) settled_voters = voters;
}

std::string_view keeper_of(std::string_view process) { return process.substr(0, process.find('.')); }

bool comes_after(const MemberState& told, const MemberState& earlier) {
  return !told.process.empty() && told.process == earlier.process && share_history(told, earlier) &&
         told.mark_of(told.name) > earlier.mark_of(earlier.name);
}

bool is_informed(const MemberState& self, std::span<const MemberState> peers, size_t voters) {
  const bool all_answer = peers.size() + 1 == voters;
  if (all_answer && (!may_be_the_last_holder(self, peers, voters) || is_followed(self, peers))) return true;
  const auto remembers = [&](const MemberState& peer) { return share_history(peer, self) && peer.running; };
  // Every majority has a member among these, whose memory can't have been rolled back.
  if (count(peers, remembers) > voters / 2) return true;
  // Every majority has two disks among these and this one, of which at most one was rolled back.
  return count(peers, std::bind_front(vouches, std::cref(self))) >= half(voters);
}

std::vector<MemberState> current_members(const MemberState& self, std::span<const MemberState> peers) {
  std::vector<MemberState> running;
  std::ranges::copy_if(peers, std::back_inserter(running), [&](const MemberState& peer) {
    // A recovery never overrides members that work.
    const auto overrides = [&](const MemberState& other) {
      return (peer.history.tentative || !other.history.tentative) && outranks(other, peer);
    };
    return peer.running && !overrides(self) && count(peers, overrides) == 0;
  });
  std::vector<MemberState> members;
  std::ranges::copy_if(running, std::back_inserter(members), [&](const MemberState& one) {
    return count(running, std::bind_front(share_history, std::cref(one))) > running.size() / 2;
  });
  return members;
}

size_t fellow_voters(const MemberState& self, std::span<const MemberState> peers) {
  return count(peers, [&](const MemberState& peer) {
    return peer.running && peer.learner == 0 && !peer.old && share_history(self, peer);
  });
}

History settled(const MemberState& self, std::span<const MemberState> peers, size_t voters) {
  const auto has_saved_it = [&](const MemberState& peer) { return is_usable(self, peer) && peer.is_settled_on_disk; };
  History next = self.history;
  if (fellow_voters(self, peers) >= voters / 2) next.tentative = false;
  if (!next.tentative && count(peers, has_saved_it) >= voters / 2) next.awaits_disks = false;
  return next;
}

bool bears_its_name(const MemberState& self, std::span<const MemberState> peers) {
  int balance = 0;
  for (const MemberState& peer : peers) {
    if (peer.process.empty()) ++balance;  // Release 0.3.0 doesn't say.
    if (peer.reached.contains(self.name))
      balance += keeper_of(peer.reached.at(self.name)) == keeper_of(self.process) ? 1 : -1;
  }
  return balance > 0;
}

bool may_be_replaced(const MemberState& self, std::span<const MemberState> peers) {
  // Marks aren't enough: a successor may have expelled this member, and ended before anyone heard its first.
  const bool is_member = self.is_accepted && !self.founders.empty() && !self.old && !rival_of(self, peers);
  return !is_member && count(peers, &MemberState::running) > 0 && !bears_its_name(self, peers);
}

bool must_give_way(const MemberState& self, std::span<const MemberState> peers) {
  return self.history.tentative && rival_of(self, peers) != nullptr;
}

std::string objection_to_changes(const MemberState& self, std::span<const MemberState> peers) {
  // Its etcd commits alone until the keeper ends it.
  if ((self.running || self.recovering) && must_give_way(self, peers)) {
    return "this coordinator's recovery must give way to later records. If this lasts, check that it reaches the "
           "others";
  }
  if (may_be_replaced(self, peers)) return kNameLeadsElsewhere;
  if (is_blank(self) && count(peers, is_blank) == peers.size()) return "no coordinator that answers has any records";
  const auto is_being_tried = [&](const MemberState& one) {
    const auto settles = [&](const MemberState& other) {
      return other.history.takes_changes() && (share_history(other, one) || outranks(other, one));
    };
    return !one.history.takes_changes() && (one.recovering || !one.old) && !settles(self) && count(peers, settles) == 0;
  };
  if (!is_being_tried(self) && count(peers, is_being_tried) == 0) return "";
  return "after a recovery, changes wait until a majority of the coordinators has joined. Start them, even with empty "
         "disks";
}

size_t counted_voters(const MemberState& self, size_t configured) {
  return include_an_extra_one(configured) && self.voters.size() < configured ? configured - 1 : configured;
}

bool may_restart_for_voter(const MemberState& self, std::span<const MemberState> peers, size_t coordinators) {
  if (self.learner != 0 || self.recovering || self.shielded || fellow_voters(self, peers) + 1 < coordinators)
    return false;
  return std::ranges::none_of(peers, [&](const MemberState& peer) {
    return peer.name < self.name && peer.name != self.extra_voter.name && has_yet_to_expect_voter(peer);
  });
}

bool may_announce_itself(const MemberState& self, std::span<const MemberState> answers, size_t coordinators) {
  if (!is_blank(self) || coordinators < MemberState().most_voters) return true;
  const auto knows_it = [&](const MemberState& peer) { return peer.extra_voter.name == self.name; };
  const auto allows_it = [&](const MemberState& peer) { return peer.most_voters > coordinators; };
  return count(answers, knows_it) > 0 || count(answers, allows_it) == coordinators;
}

bool is_outnumbered(std::span<const std::string> heard, std::string_view own, size_t coordinators) {
  return std::ranges::any_of(heard, [&](const std::string& build) {
    return build != own && std::cmp_greater(std::ranges::count(heard, build), coordinators / 2);
  });
}

bool is_superseded(const MemberState& self, std::span<const MemberState> peers, size_t voters) {
  const auto foreign = [&](const MemberState& peer) {
    return !peer.founders.empty() && !share_history(peer, self) && !outranks(self, peer);
  };
  return self.old || rival_of(self, peers) || count(peers, foreign) > voters / 2;
}

StartDecision decide(const Situation& now) {
  const MemberState& self = now.self;
  for (const MemberState& peer : now.peers) {
    if (!now.is_extra || peer.extra_voter.name.empty() || peer.extra_voter.name == self.name) continue;
    return {StartDecision::wait, fmt::format("the cluster's {} voter is {}, and it takes no other",
                                             ordinal_of_extra_voter(now.voters - 1), peer.extra_voter.name)};
  }
  if (self.recovering && self.has_log) return decide_on_recovery(now);
  if (!self.has_log || is_superseded(self, now.peers, now.voters)) return decide_without_usable_data(now);
  // It may have lost its place to another learner meanwhile.
  if (self.learner != 0 && others_work(now, 1)) return rejoin(now, "this disk hadn't caught up");

  // Its etcd would tell this one that it has been expelled.
  if (count(now.peers, [&](const MemberState& peer) { return peer.running && outranks(self, peer); }) > 0) {
    return {StartDecision::wait, "a coordinator with records that are out of date has yet to stop"};
  }
  const auto work_without_it = [&] { return others_work(now, half(now.voters)); };
  if (now.keeps_crashing && work_without_it()) return rejoin(now, "etcd keeps failing on this data");
  // A recovered coordinator may be starting too, and would have to yield to any work that is done first.
  if (now.has_just_begun && !all_answer(now) && fellow_voters(self, now.peers) == 0) {
    return {StartDecision::wait, "the others may be starting too"};
  }
  if (const MemberState* other = possible_successor(now)) {
    return {StartDecision::wait,
            fmt::format("{0} has the records of another recovery, and nothing shows which is the later. Stop all "
                        "machines. If {0} missed a restore, run `loomsplit recover` here. If instead a disk has gone "
                        "back to before one, run it on {0}",
                        other->name)};
  }
  const auto is_trustee = [&](const MemberState& peer) {
    return peer.running && vouches(self, peer) && peer.vouched.contains(self.process);
  };
  if (now.voters == 3 && count(now.peers, is_trustee) > 0) return {StartDecision::resume};
  if (!is_informed(self, now.peers, now.voters)) return wait_for_witnesses(now);
  if (!knows_the_terms(now)) return {StartDecision::wait, "too few of the others have reached this machine so far"};
  // After a write without this member, a majority holds all that it ever promised. That makes it safe even if it has
  // forgotten its last moments, of which no witness had heard yet.
  if (may_forget(now) || work_without_it() || !others_go_first(now)) return resume_in_doubt(now);
  return {StartDecision::wait,
          "the others may hold changes that this disk has lost, and go first. If this lasts, check that their etcds "
          "run and reach each other, or see `loomsplit recover --help`"};
}

}  // namespace loomsplit::launch
