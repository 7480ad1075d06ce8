#include "coordinator/scheduler/fleet/evidence.h"

#include <algorithm>
#include <cmath>

#include "coordinator/scheduler/fleet/blame.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kFirstSitOut = std::chrono::seconds(30);
constexpr Duration kLongestSitOut = std::chrono::minutes(10);
constexpr Duration kRememberedFor = std::chrono::minutes(2);
constexpr size_t kMostOutByChance = 2;
constexpr uint32_t kLeastLaps = 3, kLeastLapses = 2, kAlwaysEnoughLapses = 5, kTimesTheOthers = 3;
/// However noisy the others are, a machine that is slow for a minute stands out.
constexpr uint32_t kMostCounted = 10;
/// Among many machines, several are often slow together.
constexpr size_t kMostAlikeCounted = 4;
constexpr Duration kOneFadesIn = std::chrono::seconds(30);
constexpr int kSpansOnProbation = 4;
/// Noticing it, doing unsaved work again, and moving back.
constexpr Duration kCostOfALoss = std::chrono::seconds(8);
constexpr double kLeastSlowdown = 1.1, kMostSlowdownByLapses = 10;

}  // namespace

void Evidence::Finding::hold(bool is_repeat, Instant now) {
  span = std::clamp(is_repeat ? 2 * span : span, kFirstSitOut, kLongestSitOut);
  until = now + span;
}

Instant Evidence::Finding::remembered_until() const { return std::max(until, on_probation_until) + kRememberedFor; }

uint32_t Evidence::Finding::faded_count(Instant now) const {
  return count - std::min<int64_t>(count, (now - noted) / kOneFadesIn);
}

Evidence::Finding& Evidence::edit(const Charge& charge) {
  next_update_ = {};
  return findings_[kAllRuns][charge];
}

void Evidence::note_cut(const protocol::Hello& reporter, const protocol::Hello& accused, bool may_be_chance,
                        Instant began, Instant now) {
  const bool apart = reporter.machine != accused.machine;
  const auto party = [&](const protocol::Hello& worker) { return Party{apart, apart ? worker.machine : worker.id}; };
  Finding& cut = edit({Fault::cut, party(accused), party(reporter)});
  cut.workers.insert({reporter.id, accused.id});
  // One fault is reported by all the workers and runs that it hits, though not in one instant.
  const bool is_repeat = cut.count++ > 0 && !cut.holds(began);
  cut.until = now;
  if (is_repeat || !may_be_chance || cut.span > Duration{}) cut.hold(is_repeat, now);
}

void Evidence::recheck(const std::function<bool(const std::string&, const std::string&)>& still_fails, bool was_crowded,
                       Instant now) {
  for (auto& [charge, finding] : findings_[kAllRuns]) {
    if (charge.fault > Fault::storeless || !charge.accused.is_machine || !finding.holds(now)) continue;
    finding.is_confirmed = still_fails(charge.accused.name, charge.reporter.name);
    // So many machines don't fail for a moment each. A run has filled their links.
    const bool was_crowding = was_crowded && verdict_.shunned.size() > kMostOutByChance &&
                              finding.span == kFirstSitOut && !finding.is_confirmed &&
                              now < finding.until - finding.span + kQueuesDrainIn;
    finding.until = was_crowding ? now : std::max(finding.until, now);
    next_update_ = {};
  }
}

std::set<std::pair<std::string, std::string>> Evidence::parted_machines(Instant now) const {
  std::set<std::pair<std::string, std::string>> pairs;
  if (!findings_.contains(kAllRuns)) return pairs;
  for (const auto& [charge, finding] : findings_.at(kAllRuns)) {
    if (charge.fault == Fault::cut && charge.accused.is_machine && finding.holds(now))
      pairs.emplace(charge.accused.name, charge.reporter.name);
  }
  return pairs;
}

/// `count` is what speaks against it now. A few others may be grey as well, but each calls for as much evidence again.
bool Evidence::weigh_grey(const Charge& charge, uint32_t count, uint32_t least, double slowdown, size_t machines,
                          Instant now) {
  Finding& finding = edit(charge);
  finding.count = std::min(std::max(finding.faded_count(now) + 1, count), kMostCounted);
  finding.noted = now;
  finding.until = std::max(finding.until, now);
  size_t suspected = 0, alike = 1;
  for (const auto& [other, its] : findings_[kAllRuns]) {
    if (other.fault != charge.fault || its.faded_count(now) == 0) continue;
    ++suspected;
    if (other != charge && kTimesTheOthers * its.faded_count(now) > count) ++alike;
  }
  if (suspected > std::max<size_t>(machines / 2, 1)) least *= kTimesTheOthers;
  if (charge.fault != Fault::slow) {
    least *= alike;
  } else if (!spells_last(machines, now)) {
    least *= std::min(alike, kMostAlikeCounted);
  }
  if (alike > few_of(machines) || count < least || slowdown < kLeastSlowdown) return false;
  finding.slowdown = slowdown;
  finding.hold(!finding.holds(now), now);
  return true;
}

bool Evidence::note_slow(const std::string& machine, WorkerIds workers, Straggling straggling, size_t machines,
                         Instant now) {
  const Charge charge{straggling.loses_packets ? Fault::lossy : Fault::slow, {true, machine}};
  Finding& slow = edit(charge);
  slow.workers.merge(workers);
  if (!weigh_grey(charge, straggling.laps, kLeastLaps, straggling.slowdown, machines, now)) return false;
  slow.on_probation_until = now + std::min(kSpansOnProbation * slow.span, kLongestSitOut);
  if (machines >= kManyMachines) slow.until = slow.on_probation_until;
  return true;
}

bool Evidence::spells_last(size_t machines, Instant now) const {
  const auto is_slow = [&](const auto& entry) { return entry.first.fault == Fault::slow && entry.second.holds(now); };
  return machines >= kManyMachines && findings_.contains(kAllRuns) &&
         std::ranges::any_of(findings_.at(kAllRuns), is_slow);
}

void Evidence::note_lapse(const std::string& machine, Duration lasted, bool was_lost, size_t machines, Instant now) {
  const Charge charge{Fault::lapses, {true, machine}};
  Finding& lapses = edit(charge);
  // TCP stays silent for up to as long again.
  const Duration cost = was_lost ? kCostOfALoss : 2 * lasted;
  // After a first loss it must look worse than a machine with two ranks, or its runs would restart on it.
  const Duration between = lapses.count == 0 ? cost / 2 : now - lasted - lapses.noted;
  const double slowdown = 1 + 1 / std::max(to_seconds(between) / to_seconds(cost), 1 / (kMostSlowdownByLapses - 1));
  const auto repaying = static_cast<uint32_t>(std::ceil(price_of_leaving(machines) / to_seconds(cost)));
  const uint32_t least = was_lost ? kLeastLapses : std::clamp(repaying, kLeastLapses, kAlwaysEnoughLapses);
  weigh_grey(charge, lapses.faded_count(now) + (was_lost ? kLeastLapses : 1), least, slowdown, machines, now);
}

bool Evidence::note_mishap(RunId run, const protocol::Hello& worker, Mishap mishap, Instant now) {
  Finding& doubt = findings_[run][{Fault::mishap, {true, worker.machine}}];
  if (doubt.is_confirmed) doubt = {};
  const bool was_avoided = !doubt.workers.insert(worker.id).second && doubt.is_serious();
  doubt.mishap = std::move(mishap);
  ++doubt.count;
  for (auto& [charge, each] : findings_[run]) {
    if (each.is_serious() && !each.is_confirmed) each.hold(!each.holds(now), now);
  }
  return !was_avoided && doubt.is_serious();
}

void Evidence::note_progress(RunId run, Duration attempt_age,
                             const std::function<bool(const protocol::WorkerId&)>& uses, Instant now) {
  const auto is_outlasted = [&](const auto& entry) {
    return entry.second.is_confirmed || attempt_age > 2 * entry.second.mishap.attempt_age + protocol::kHeartbeatPeriod;
  };
  if (!findings_.contains(run) || !std::ranges::all_of(findings_[run], is_outlasted)) return;
  std::erase_if(findings_[run], [&](const auto& entry) {
    const Finding& doubt = entry.second;
    return !doubt.is_serious() || doubt.mishap.fault.empty() || std::ranges::any_of(doubt.workers, uses);
  });
  for (auto& [charge, doubt] : findings_[run]) {
    if (std::exchange(doubt.is_confirmed, true)) continue;
    doubt.until = now;
    Finding& proven = edit(charge);
    proven.workers.insert(doubt.workers.begin(), doubt.workers.end());
    proven.mishap = doubt.mishap;
    proven.hold(!proven.holds(now), now);
  }
}

void Evidence::overlook_mishaps(RunId run) {
  cut_off_.erase(run);
  for (auto& [charge, doubt] : findings_[run]) doubt.until = {};
}

WorkerIds Evidence::avoided_by(RunId run, Instant when) const {
  WorkerIds workers = cut_off_.contains(run) ? cut_off_.at(run) : WorkerIds();
  if (!findings_.contains(run)) return workers;
  for (const auto& [charge, doubt] : findings_.at(run)) {
    if (when < doubt.until) workers.insert(doubt.workers.begin(), doubt.workers.end());
  }
  return workers;
}

void Evidence::forget(const protocol::WorkerId& worker, bool was_restarted) {
  const auto is_explained = [&](const auto& entry) {
    return (was_restarted || entry.first.fault == Fault::cut) && entry.second.workers.contains(worker);
  };
  for (auto& [charge, finding] : findings_[kAllRuns]) {
    if (charge.fault != Fault::cut || !finding.is_confirmed || finding.workers.erase(worker) == 0) continue;
    finding.until = {};
    next_update_ = {};
  }
  for (auto& [run, findings] : findings_) {
    if (std::erase_if(findings, is_explained) > 0) next_update_ = {};
  }
}

void Evidence::set_drained(std::set<std::string> names) {
  drained_ = std::move(names);
  next_update_ = {};
}

bool Evidence::update(Instant now) {
  if (now < next_update_) return false;
  next_update_ = Instant::max();
  verdict_ = {};
  std::erase_if(findings_[kAllRuns], [&](const auto& entry) {
    return !entry.second.is_confirmed && now >= entry.second.remembered_until();
  });
  Complaints<Party> cuts;
  for (const auto& [charge, finding] : findings_[kAllRuns]) {
    if (!finding.is_confirmed)
      next_update_ = std::min(next_update_, finding.holds(now) ? finding.until : finding.remembered_until());
    const std::string& machine = charge.accused.name;
    if (finding.on_probation_until != Instant())
      verdict_.on_probation_until[machine] = std::max(verdict_.on_probation_until[machine], finding.on_probation_until);
    if (!finding.holds(now)) continue;
    if (charge.fault == Fault::cut) cuts.add(charge.reporter, charge.accused);
    if (charge.fault == Fault::slow || charge.fault == Fault::lossy || charge.fault == Fault::lapses) {
      verdict_.slow[machine] = std::max(slowdown(machine), finding.slowdown);
      verdict_.warnings.push_back(fmt::format("machine {} is avoided for now, since it {}", machine,
                                              charge.fault == Fault::lapses
                                                  ? "has been out of reach"
                                                  : fmt::format("made a run {:.1f} times slower", finding.slowdown)));
    }
    if (charge.fault == Fault::storeless) {
      verdict_.storeless.insert(machine);
      verdict_.warnings.push_back(fmt::format("machine {} gets no runs, since it can't reach the store", machine));
    }
    if (charge.fault == Fault::mishap) {
      verdict_.culprits.insert(finding.workers.begin(), finding.workers.end());
      verdict_.warnings.push_back(fmt::format("machine {} is avoided for now, since its worker {} {}", machine,
                                              *finding.workers.begin(), finding.mishap.fault));
    }
  }

  // A greedy vertex cover.
  const auto is_out = [&](const Party& party) {
    return std::pair(drained_.contains(party.name) || (party.is_machine && verdict_.storeless.contains(party.name)),
                     outsiders_.contains(party.name));
  };
  while (!cuts.empty()) {
    const auto [party, others] = cuts.take_most_to_blame(is_out);
    verdict_.shunned.insert(party);
    verdict_.warnings.push_back(fmt::format("{} {} gets no runs for now, since it lost contact with {}{}",
                                            party.is_machine ? "machine" : "worker", party.name, others.begin()->name,
                                            others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : ""));
  }
  return true;
}

bool Evidence::shuns(const protocol::Hello& worker) const {
  const std::set<Party>& shunned = verdict_.shunned;
  return !shunned.empty() && (shunned.contains({false, worker.id}) || shunned.contains({true, worker.machine}));
}

}  // namespace loomsplit::coordinator
