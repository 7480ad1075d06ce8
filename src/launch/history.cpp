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

int64_t idle_for(const MemberState& state) { return state.now - state.worked_at; }
int64_t command_age(const MemberState& state) { return state.now - state.history.commanded_at; }

bool descends_from(const MemberState& one, const MemberState& other) {
  return one.history.ancestors.contains(other.history.id);
}

/// By how the two clocks stood before the recovery. So it holds even if either has since lost time.
bool is_dated_after_command(const MemberState& one, const MemberState& recovered) {
  const auto lead = recovered.clock_leads.find(one.name);
  return lead != recovered.clock_leads.end() &&
         one.worked_at - lead->second > recovered.history.commanded_at + kMarginMs;
}

bool is_of_this_boot(const Uptime& moment, const MemberState& state) {
  return !moment.boot.empty() && moment.boot == state.uptime.boot && moment.milliseconds <= state.uptime.milliseconds;
}

bool is_later_by_uptime(const MemberState& one, const MemberState& recovered) {
  const Uptime &work = one.worked_uptime, &command = recovered.history.commanded_uptime;
  return is_of_this_boot(work, one) && is_of_this_boot(command, recovered) &&
         one.uptime.milliseconds - work.milliseconds + kMarginMs < recovered.uptime.milliseconds - command.milliseconds;
}

/// A date in the future tells nothing, so it counts against the recovery.
bool worked_since_command(const MemberState& one, const MemberState& recovered) {
  return command_age(recovered) < -kMarginMs || idle_for(one) + kMarginMs < command_age(recovered) ||
         is_dated_after_command(one, recovered) || is_later_by_uptime(one, recovered);
}

uint64_t mark_in(const std::map<std::string, uint64_t>& marks, const MemberState& one) {
  return marks.contains(one.name) ? marks.at(one.name) : 0;
}

uint64_t known_mark(const MemberState& one, const MemberState& recovered) {
  return std::max(mark_in(recovered.history.marks_before, one), mark_in(recovered.history.overruled, one));
}

/// Needs no clock, but says nothing of a backup.
bool stopped_with(const MemberState& one, const MemberState& recovered) {
  const uint64_t known = known_mark(one, recovered);
  return descends_from(recovered, one) && known > 0 && one.mark_of(one.name) <= known + kLastTicks;
}

/// An id is DATE-SOURCE, and DATE.START-SOURCE once it runs.
std::string date_of(const History& history) { return history.id.substr(0, history.id.find_first_of(".-")); }
std::string source_of(const History& history) { return history.id.substr(history.id.find('-') + 1); }
std::string command_of(const History& history) { return date_of(history) + "-" + source_of(history); }

/// All machines are stopped for a recovery, so all later work is of this kind. Only a clock could call it earlier.
bool went_on_without_source(const MemberState& one, const MemberState& recovered) {
  return one.went_on_without.contains(source_of(recovered.history)) && one.worked_mark > known_mark(one, recovered);
}

bool outlasted_command(const MemberState& one, const MemberState& recovered) {
  const auto later = recovered.history.later_from.find(one.name);
  return later != recovered.history.later_from.end() && one.worked_mark >= later->second;
}

bool is_later_without_clocks(const MemberState& one, const MemberState& recovered) {
  return went_on_without_source(one, recovered) || outlasted_command(one, recovered);
}

/// Whether a history that a majority has joined shows a tentative recovery to be abandoned or needless.
bool overtakes(const MemberState& one, const MemberState& recovered) {
  const bool works = one.running && idle_for(one) < kStillWorkingMs;
  const bool is_sound = one.has_log && !one.old;
  const bool is_repeat = one.history.ancestors.contains(command_of(recovered.history));
  return works || is_repeat || descends_from(one, recovered) || (is_sound && is_later_without_clocks(one, recovered)) ||
         (worked_since_command(one, recovered) && !stopped_with(one, recovered));
}

/// By the middle one of the voters' clocks, which is the same one for all.
int64_t common_date(const MemberState& self) {
  std::vector<int64_t> leads = {0};
  for (const auto& [name, lead] : self.clock_leads) leads.push_back(lead);
  std::ranges::sort(leads);
  return self.now + leads[leads.size() / 2];
}

}  // namespace

History recovered_from(const MemberState& self, std::span<const MemberState> peers, size_t voters) {
  History next{.id = fmt::format("{:016x}-{}", common_date(self), self.name),
               .ancestors = self.history.ancestors,
               // The marks of a recovery that has begun have leapt past work that it knows nothing of.
               .marks_before = self.history.tentative ? self.history.marks_before : self.marks,
               .tentative = true,
               .commanded_at = self.now,
               .parent = self.history.tentative ? self.history.parent : self.history.id,
               .commanded_uptime = self.uptime};
  for (const MemberState& peer : peers) {
    // A majority can confirm a change, and crash before any disk notes that as work.
    const bool serves = peer.running && fellow_voters(peer, peers) > counted_voters(peer, voters) / 2;
    if (peer.founders == self.founders) next.later_from[peer.name] = serves ? 0 : peer.worked_mark + 1;
  }
  next.ancestors.insert(self.history.id);
  if (!self.history.tentative) return next;
  next.overruled = self.history.overruled;
  for (const auto& [name, mark] : self.rival_marks) next.overruled[name] = std::max(next.overruled[name], mark);
  return next;
}

History started_by(const MemberState& self) {
  History next = self.history;
  next.ancestors.insert(command_of(next));
  // Others can have joined only the earlier of two starts, so that has the greater id.
  next.id = fmt::format("{}.{:016x}{}-{}", date_of(next), ~static_cast<uint64_t>(self.now), keeper_of(self.process),
                        source_of(next));
  return next;
}

History joined_by(const MemberState& self, const MemberState& member) {
  History history = member.history;
  if (!history.id.empty()) history.commanded_at = self.now - command_age(member);
  return history;
}

bool share_history(const MemberState& one, const MemberState& other) {
  return one.founders == other.founders && one.history.id == other.history.id;
}

bool outranks(const MemberState& one, const MemberState& other) {
  if (one.founders != other.founders || share_history(one, other)) return false;
  if (!one.history.tentative) {
    if (other.history.tentative) return overtakes(one, other);
    if (descends_from(other, one)) return false;
    return descends_from(one, other) || (idle_for(one) > -kMarginMs && idle_for(one) + kMarginMs < idle_for(other));
  }
  const bool is_usable = one.has_log && (one.recovering || !one.old);
  if (!is_usable) return false;
  if (!other.history.tentative) return !overtakes(other, one);
  // Neither has taken work, so what matters is that both reach the same verdict. Ids begin with the date.
  return descends_from(one, other) || (!descends_from(other, one) && one.history.id > other.history.id);
}

bool would_lose_work(const MemberState& self, const MemberState& member) {
  if (self.founders.empty() || share_history(self, member)) return false;
  if (self.founders != member.founders || !descends_from(member, self)) return true;
  if (self.history.tentative) return false;
  if (self.history.id != member.history.parent) return true;  // Its marks can't be compared.
  return self.worked_mark > mark_in(member.history.marks_before, self) + kLastTicks ||
         is_later_without_clocks(self, member) || worked_since_command(self, member);
}

}  // namespace loomsplit::launch
