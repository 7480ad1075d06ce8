#include "launch/history.h"

#include <fmt/format.h>

#include <algorithm>

#include "launch/member_state.h"

namespace loomsplit::launch {
namespace {

/// Two machines tell their ages at slightly different moments.
constexpr int64_t kMarginMs = 2000;
/// A member notes its work about once a second.
constexpr int64_t kStillWorkingMs = 5000;
/// Of machines that stop together, none has saved the others' last marks.
constexpr uint64_t kLastTicks = 2;
/// One follows its etcd's start, and one its promotion.
constexpr uint64_t kEarlyTicksOfAJoin = 2;

int64_t idle_for(const MemberState& state) { return state.now - state.worked_at; }

bool descends_from(const MemberState& one, const MemberState& other) {
  return one.history.ancestors.contains(other.history.id);
}

/// An id is DATE-SOURCE, and DATE.START-SOURCE once it runs.
std::string date_of(const History& history) { return history.id.substr(0, history.id.find_first_of(".-")); }
std::string source_of(const History& history) { return history.id.substr(history.id.find('-') + 1); }
std::string command_of(const History& history) { return date_of(history) + "-" + source_of(history); }

uint64_t mark_in(const std::map<std::string, uint64_t>& marks, const std::string& key) {
  return marks.contains(key) ? marks.at(key) : 0;
}

/// Marks count only within one history.
std::string rival_key(const std::string& name, const History& history) {
  return history.id.empty() ? name : name + "@" + command_of(history);
}

uint64_t overruled_mark(const MemberState& one, const MemberState& recovered) {
  return mark_in(recovered.history.overruled, rival_key(one.name, one.history));
}

/// How far the recovered disk knew `name` to have come in the history `id`.
uint64_t heard_mark(const History& recovered, const std::string& id, const std::string& name) {
  return mark_in(recovered.marks_since.contains(id) ? recovered.marks_since.at(id) : recovered.marks_before, name);
}

uint64_t known_mark(const MemberState& one, const MemberState& recovered) {
  return std::max(heard_mark(recovered.history, one.history.id, one.name), overruled_mark(one, recovered));
}

/// A disk that has only just joined, or is of an early release, has noted none.
uint64_t last_work(const MemberState& one) { return one.worked_mark > 0 ? one.worked_mark : one.mark_of(one.name); }

/// Whether the recovered disk had heard of what `name` did up to `mark`, in the history `id`.
bool had_heard(const History& recovered, const std::string& id, const std::string& name, uint64_t mark) {
  return recovered.ancestors.contains(id) && mark <= heard_mark(recovered, id, name) + kLastTicks;
}

/// A disk that joined afresh in those last ticks has a mark that has leapt and hurried. Its other marks then date what
/// it copied.
bool had_heard_of(const History& recovered, const MemberState& one) {
  const auto is_heard_but_for_joining = [&](const auto& entry) {
    const std::string& name = entry.first;
    const uint64_t mark = name == one.name ? last_work(one) : entry.second;
    uint64_t known = heard_mark(recovered, one.history.id, name);
    if (name != source_of(recovered) && mark >= known + kRejoinLeap) known += kRejoinLeap;
    if (name == one.name && one.worked_mark == 0) known += kEarlyTicksOfAJoin;
    return mark <= known + kLastTicks;
  };
  return had_heard(recovered, one.history.id, one.name, last_work(one)) ||
         (recovered.ancestors.contains(one.history.id) && one.marks.size() > 1 &&
          std::ranges::all_of(one.marks, is_heard_but_for_joining));
}

/// Whenever it was done: an abandoned command and a restored backup leave the same disks.
bool has_unheard_work(const MemberState& one, const MemberState& recovered) {
  return !had_heard_of(recovered.history, one) && last_work(one) > overruled_mark(one, recovered);
}

ChangeSums changes_in(const History& recovered, const std::string& id) {
  return recovered.changes_before.contains(id) ? recovered.changes_before.at(id) : ChangeSums();
}

bool lacks_change(const History& recovered, const std::string& id, const LogPosition& last, const ChangeSums& latest) {
  return (recovered.logs_before.contains(id) && lacks(recovered.logs_before.at(id), last)) ||
         contradicts(changes_in(recovered, id), latest);
}

/// No disk can tell whether its last change was confirmed, so each counts.
bool has_missed_change(const MemberState& one, const History& recovered) {
  return one.has_log && lacks_change(recovered, one.history.id, one.last_change, one.change_sums);
}

bool is_change_overruled(const MemberState& one, const History& recovered) {
  const auto given_up = recovered.overruled_changes.find(rival_key(one.name, one.history));
  return given_up != recovered.overruled_changes.end() && one.last_change == given_up->second;
}

/// These two notice even the last ticks' work. All machines are stopped for a recovery, so later work is of this kind.
bool went_on_without_source(const MemberState& one, const MemberState& recovered) {
  return one.went_on_without.contains(source_of(recovered.history)) && one.worked_mark > known_mark(one, recovered);
}

bool outlasted_command(const MemberState& one, const MemberState& recovered) {
  const auto later = recovered.history.later_from.find(one.name);
  return later != recovered.history.later_from.end() && one.worked_mark >= later->second;
}

bool is_surely_later(const MemberState& one, const MemberState& recovered) {
  return went_on_without_source(one, recovered) || outlasted_command(one, recovered);
}

/// Whether a history that a majority has joined shows a tentative recovery to be abandoned or needless.
bool overtakes(const MemberState& one, const MemberState& recovered) {
  const bool works = one.running && idle_for(one) < kStillWorkingMs;
  const bool is_sound = one.has_log && !one.old;
  const bool is_repeat = one.history.ancestors.contains(command_of(recovered.history));
  return works || is_repeat || descends_from(one, recovered) || has_unheard_work(one, recovered) ||
         (has_missed_change(one, recovered.history) && !is_change_overruled(one, recovered.history)) ||
         (is_sound && is_surely_later(one, recovered));
}

/// Of two tentative recoveries: the one whose command knew of the other, or else whose disk has more changes, or else
/// unheard work. Neither has taken work since, so otherwise it matters only that both reach the same verdict. Ids begin
/// with the date.
bool goes_ahead_of(const MemberState& one, const MemberState& other) {
  if (descends_from(one, other) || descends_from(other, one)) return descends_from(one, other);
  const auto rank = [](const History& own, const History& rival) {
    return std::tuple(own.overruled.contains(rival_key(source_of(rival), rival)),
                      lacks_change(rival, own.parent, own.last_change_before, changes_in(own, own.parent)),
                      !had_heard(rival, own.parent, source_of(own), own.last_work_before), own.id);
  };
  return rank(one.history, other.history) > rank(other.history, one.history);
}

/// By the middle one of the voters' clocks, which is the same one for all.
int64_t common_date(const MemberState& self) {
  std::vector<int64_t> leads = {0};
  for (const auto& [name, lead] : self.clock_leads) leads.push_back(lead);
  std::ranges::sort(leads);
  return self.now + leads[leads.size() / 2];
}

}  // namespace

History recovered_from(const MemberState& self, const LogSummary& log, std::span<const MemberState> peers,
                       size_t voters) {
  History next{.id = fmt::format("{:016x}-{}", common_date(self), self.name),
               .ancestors = self.history.ancestors,
               // The marks of a recovery that has begun have leapt past work that it knows nothing of.
               .marks_before = self.history.tentative ? self.history.marks_before : self.marks,
               .tentative = true,
               .awaits_disks = true,
               .parent = self.history.tentative ? self.history.parent : self.history.id,
               .last_work_before = self.history.tentative ? self.history.last_work_before : last_work(self),
               .last_change_before = self.history.tentative ? self.history.last_change_before : log.last_change};
  next.ancestors.insert(self.history.id);
  if (self.history.tentative) {
    next.overruled = self.history.overruled;
    next.marks_since = self.history.marks_since;
    next.marks_since[self.history.id] = self.marks;
    next.logs_before = self.history.logs_before;
    next.changes_before = self.history.changes_before;
    next.overruled_changes = self.history.overruled_changes;
  }
  if (!log.term_ends.empty()) {
    next.logs_before[self.history.id] = log.term_ends;
    next.changes_before[self.history.id] = log.change_sums;
  }
  for (const auto& [rival, change] : self.rival_changes) next.overruled_changes[rival] = change;
  for (const auto& [rival, mark] : self.rival_marks) next.overruled[rival] = std::max(next.overruled[rival], mark);
  for (const MemberState& peer : peers) {
    // A majority can confirm a change, and crash before any disk notes that as work.
    const bool serves = peer.running && fellow_voters(peer, peers) > counted_voters(peer, voters) / 2;
    if (peer.founders != self.founders) continue;
    next.later_from[peer.name] = serves ? 0 : peer.worked_mark + 1;
    if (!serves) next.overruled[rival_key(peer)] = last_work(peer);
  }
  return next;
}

std::string rival_key(const MemberState& rival) { return rival_key(rival.name, rival.history); }

History started_by(const MemberState& self) {
  History next = self.history;
  next.ancestors.insert(command_of(next));
  // Others can have joined only the earlier of two starts, so that has the greater id.
  next.id = fmt::format("{}.{:016x}{}-{}", date_of(next), ~static_cast<uint64_t>(self.now), keeper_of(self.process),
                        source_of(next));
  return next;
}

bool share_history(const MemberState& one, const MemberState& other) {
  return one.founders == other.founders && one.history.id == other.history.id;
}

bool are_unrelated(const MemberState& one, const MemberState& other) {
  return one.founders == other.founders && !share_history(one, other) && !one.history.tentative &&
         !other.history.tentative && !descends_from(one, other) && !descends_from(other, one);
}

bool outranks(const MemberState& one, const MemberState& other) {
  if (one.founders != other.founders || share_history(one, other)) return false;
  if (!one.history.tentative) {
    if (other.history.tentative) return overtakes(one, other);
    if (descends_from(other, one)) return false;
    // Clocks can only make a majority wait here, since a minority can't serve.
    return descends_from(one, other) || (idle_for(one) > -kMarginMs && idle_for(one) + kMarginMs < idle_for(other));
  }
  const bool is_usable = one.has_log && (one.recovering || !one.old);
  if (!is_usable) return false;
  if (!other.history.tentative) return !overtakes(other, one);
  return goes_ahead_of(one, other);
}

bool would_lose_work(const MemberState& self, const MemberState& member) {
  if (self.founders.empty() || share_history(self, member)) return false;
  if (self.founders != member.founders || !descends_from(member, self)) return true;
  if (self.history.tentative) return false;
  if (self.history.id != member.history.parent) return true;  // Its marks can't be compared.
  return !had_heard_of(member.history, self) || has_missed_change(self, member.history) ||
         is_surely_later(self, member);
}

}  // namespace loomsplit::launch
