#include "coordinator/scheduler/runs/stragglers.h"

#include <algorithm>

#include "coordinator/scheduler/fleet/blame.h"

namespace loomsplit::coordinator {
namespace {

/// A run that is this much slower than it was looks for a cause. Lost packets are one by themselves, so need less.
constexpr double kSlowed = 1.4, kSlowedByLosses = 1.15;
/// A figure that has become this many times that of the other machines stands out.
constexpr double kStandsOut = 1.8;
/// Sound machines differ by up to twice, and so do those whose caches and memory are shared by several runs.
constexpr double kStandsOutAnyway = 2.4;
/// With this share of its time spent computing, a machine that stands out is what the run waits for.
constexpr double kFlatOut = 0.75;
/// Of the time that a run has lost, a machine must compute for this share to be blamed for its processors.
constexpr double kExplained = 0.75;
/// Of the busiest worker's work to the mean.
constexpr double kUneven = 1.5;
constexpr double kLeastOfACore = 0.01;
/// Of a lap in which losses and a great slowdown agree, and of one in which a suspect doesn't stand out.
constexpr double kExtraForAPlainLap = 0.5, kForgivenALap = 0.5;
/// No move is worth this share of a run's time.
constexpr double kTolerated = 0.1;
/// Of the `price_of_leaving`, where slow spells are known to last.
constexpr double kPriceOnceSpellsLast = 0.2;
constexpr size_t kFewestUsualLaps = 5, kUsualLaps = 15;
constexpr size_t kMostSlowLinks = 2;
constexpr Duration kGuessRememberedFor = std::chrono::minutes(10);

}  // namespace

std::string_view StragglerWatch::describe(Sign sign) {
  constexpr std::array kWords{"it computes for longer", "it loses packets", "its cores are taken", "its link is slow",
                              "it stands still at times"};
  return kWords.at(static_cast<size_t>(sign));
}

/// Each as a multiple of the other machines' median, and at least 1.
StragglerWatch::Figures StragglerWatch::relative(const Figures& figures) {
  Figures result;
  for (const Figure figure : {computing, round_trip, byte_time, time_for_core}) {
    std::vector<double> known;
    for (const auto& [machine, own] : figures) {
      if (own[figure] > 0) known.push_back(own[figure]);
    }
    std::ranges::sort(known);
    for (const auto& [machine, own] : figures) {
      result[machine][figure] = known.empty() ? 1 : std::max(1.0, own[figure] / known[(known.size() - 1) / 2]);
    }
  }
  return result;
}

/// Whether the plan itself loads its workers unequally.
bool StragglerWatch::is_uneven() const {
  const partition::PlacementOption& chosen = plan_.placement.chosen;
  return chosen.prediction.busiest * chosen.workers > kUneven * chosen.prediction.work;
}

double StragglerWatch::stands_out_from_the_start(const std::string& machine) const {
  return pool_.evidence().was_slow(machine) ? kStandsOut : kStandsOutAnyway;
}

/// How many times longer the lap took than its computing and its predicted waits. An attempt may have had no good one.
double StragglerWatch::beyond_prediction(const Lap& lap) const {
  const partition::Prediction& predicted = plan_.placement.chosen.prediction;
  const double share =
      std::ranges::max(lap.computing) + (1 - busy_share(predicted)) * predicted.iteration / lap.iteration;
  return share > 0 ? 1 / share : 1;
}

/// The few machines that explain all lossy links. If that takes many, the network is just full.
std::set<std::string> StragglerWatch::lossy_machines(Instant now) const {
  // Checkpoints fill the links of the machines that store them. A lossy one holds up only its own and its partner's.
  const auto is_saving = [](const Worker* worker) {
    return std::ranges::any_of(worker->copies, [](const auto& entry) { return entry.second.spreading; });
  };
  if (3 * std::ranges::count_if(crew_, is_saving) > 2 * std::ssize(crew_)) return {};
  std::map<std::string, int64_t> links;
  for (size_t rank = 0; rank < crew_.size(); ++rank)
    links[crew_[rank]->hello.machine] += std::ssize(plan_.ranks[rank].peers);
  // A tie goes against the one with fewer sound links to its credit, and then against one that a guess has spared.
  using Standing = std::pair<std::pair<int64_t, bool>, std::string>;
  std::map<std::string, Standing> standings;
  for (const Worker* worker : crew_) {
    const std::string& name = worker->hello.machine;
    standings[name] = {{links[name], now >= worker->machine->spared_until}, name};
  }
  Complaints<Standing> complaints;
  for (const auto& [one, other] : named_machines(crew_, &Worker::lossy_peers, now)) {
    complaints.add(standings.at(one), standings.at(other));
    complaints.add(standings.at(other), standings.at(one));
  }
  std::set<std::string> lossy;
  while (!complaints.empty()) {
    if (lossy.size() == few_of(links.size())) return {};
    lossy.insert(complaints.take_most_to_blame([](const auto& /*machine*/) { return false; }).first.second);
  }
  return lossy;
}

StragglerWatch::Slowdowns StragglerWatch::by_computing(const Figures& figures, double slowed) const {
  Slowdowns suspects;
  for (const auto& [machine, ratios] : relative(figures)) {
    const double busy = figures.at(machine)[computing], ratio = ratios[computing];
    // While all wait for the network, small shares differ by large ratios.
    if (slowed >= kSlowed && busy >= kExplained * (1 - 1 / slowed) &&
        ratio >= kStandsOut * at_best_.at(machine)[computing]) {
      suspects[machine] = {Sign::computing, slowed * pool_.evidence().slowdown(machine)};
    } else if (const double slowdown = 1 / (1 - busy + busy / ratio); !is_uneven() &&
                                                                      (busy >= kFlatOut || slowdown >= kSlowed) &&
                                                                      ratio >= stands_out_from_the_start(machine)) {
      suspects[machine] = {Sign::computing, slowdown};
    }
  }
  return suspects;
}

StragglerWatch::Slowdowns StragglerWatch::by_losses(const std::set<std::string>& lossy, const Lap& lap,
                                                    double slowed) const {
  Slowdowns suspects;
  const double unexplained = beyond_prediction(lap);
  for (const std::string& machine : lossy) {
    if (slowed >= kSlowedByLosses && !lossy_at_best_.contains(machine)) {
      suspects[machine] = {Sign::losses, slowed * pool_.evidence().slowdown(machine)};
    } else if (unexplained >= (pool_.evidence().was_slow(machine) ? kSlowedByLosses : kStandsOut)) {
      suspects[machine] = {Sign::losses, unexplained};
    }
  }
  return suspects;
}

/// With short iterations, other programs take a worker's core while it waits, so its computing shows nothing.
StragglerWatch::Slowdowns StragglerWatch::by_cores(const Figures& figures, const Lap& lap, double slowed) const {
  Slowdowns suspects;
  const double unexplained = beyond_prediction(lap);
  for (const auto& [machine, ratios] : relative(figures)) {
    const double ratio = ratios[time_for_core];
    if (slowed >= kSlowed && ratio >= kStandsOut * at_best_.at(machine)[time_for_core]) {
      suspects[machine] = {Sign::cores, slowed * pool_.evidence().slowdown(machine)};
    } else if (std::min(ratio, unexplained) >= stands_out_from_the_start(machine)) {
      suspects[machine] = {Sign::cores, std::min(ratio, unexplained)};
    }
  }
  return suspects;
}

/// A machine that stands still at times keeps its share of computing, however small, while the others' shares shrink.
StragglerWatch::Slowdowns StragglerWatch::by_shares(const Figures& figures, double slowed) const {
  Slowdowns suspects;
  for (const auto& [machine, ratios] : relative(figures)) {
    const double ratio = ratios[computing] / at_best_.at(machine)[computing];
    if (slowed >= kSlowed && ratio >= std::max(kStandsOutAnyway, kExplained * slowed)) {
      suspects[machine] = {Sign::pauses, slowed * pool_.evidence().slowdown(machine)};
    } else if (ratio >= kSlowed && figures.at(machine)[computing] >= kFlatOut) {
      suspects[machine] = {Sign::pauses, 1};  // It only shows how noisy the cluster is.
    }
  }
  return suspects;
}

/// Probes are noisy, and sound links differ, so only the worst is a suspect, and only if hardly any is like it.
StragglerWatch::Slowdowns StragglerWatch::by_probes(const Figures& figures, const Lap& lap, double slowed) {
  Slowdowns suspects;
  double worst = kStandsOut;
  const bool was_probing = std::exchange(is_probing_, false);
  // Probes take turns, which among many machines lasts for laps. An old one must not count in each.
  std::set<std::string> stale;
  for (const Worker* worker : crew_) {
    if (worker->probing.wanted) stale.insert(worker->hello.machine);
  }
  const Figures all = relative(figures);
  const auto outdoes_the_rest = [&](const std::string& machine, Figure figure) {
    const auto alike = std::ranges::count_if(
        all, [&](const auto& other) { return kSlowed * other.second[figure] > all.at(machine)[figure]; });
    return std::cmp_less_equal(alike, std::min(few_of(all.size()), kMostSlowLinks));
  };
  for (const auto& [machine, ratios] : all) {
    const bool may_be_slow_still = pool_.evidence().was_slow(machine) && slowed < kSlowed;
    const double slowdown = may_be_slow_still ? beyond_prediction(lap) : slowed;
    if (slowdown < kSlowed) continue;
    is_probing_ = true;
    for (const Figure figure : {round_trip, byte_time}) {
      const double ratio = ratios[figure] / (may_be_slow_still ? 1 : at_best_.at(machine)[figure]);
      if (ratio < worst || stale.contains(machine) || !outdoes_the_rest(machine, figure)) continue;
      worst = ratio;
      suspects = {{machine, {Sign::probes, slowdown}}};
    }
  }
  // Every link is timed once the run slows down. One probe may be unlucky, so a suspect's is timed in each lap.
  for (std::set<const Machine*> seen; Worker * worker : crew_) {
    if (seen.insert(worker->machine).second &&
        ((is_probing_ && !was_probing) || (suspects.contains(worker->hello.machine) && worker->slowdown == 1)))
      worker->probing.wanted = true;
  }
  return suspects;
}

StragglerWatch::Slowdowns StragglerWatch::suspects_alone(const std::set<std::string>& lossy, const Lap& lap,
                                                         double slowed) {
  Figures figures;
  for (size_t rank = 0; rank < crew_.size(); ++rank) {
    const Worker& worker = *crew_[rank];
    auto& own = figures.try_emplace(worker.hello.machine, std::array{0.0, to_seconds(worker.echo), worker.byte_ns, 1.0})
                    .first->second;
    own[computing] = std::max(own[computing], lap.computing[rank]);
    own[time_for_core] = std::max(own[time_for_core], 1 / std::max(kLeastOfACore, 1.0 - worker.starved));
  }
  if (figures.size() < 2) return {};
  if (slowed <= 1 || at_best_.empty()) {
    at_best_ = relative(figures);
    lossy_at_best_ = lossy;
  }
  // The surest come first. Noisy processors must not hide lost packets.
  Slowdowns surest = by_computing(figures, slowed);
  surest.merge(by_losses(lossy, lap, slowed));
  for (const Slowdowns& suspects :
       {surest, by_cores(figures, lap, slowed), by_probes(figures, lap, slowed), by_shares(figures, slowed)}) {
    if (!suspects.empty()) return suspects;
  }
  return {};
}

/// Other runs slow a run down and fill its links, so neither says anything of a machine. It can still stand out by
/// its time for the same work, or by its losses, unless it has more runs than the others.
StragglerWatch::Slowdowns StragglerWatch::suspects_among_others(const std::set<std::string>& lossy, const Lap& lap,
                                                                double slowed) const {
  Figures figures;
  std::map<std::string, size_t> assignments;
  for (size_t rank = 0; rank < crew_.size(); ++rank) {
    const std::string& machine = crew_[rank]->hello.machine;
    figures[machine][computing] = std::max(figures[machine][computing], lap.computing[rank]);
    assignments[machine] = std::max(assignments[machine], crew_[rank]->assignments.size());
  }
  Slowdowns suspects;
  for (const auto& [machine, ratios] : relative(figures)) {
    const bool computes_longer = ratios[computing] >= kStandsOutAnyway && !is_uneven();
    if (!computes_longer && !lossy.contains(machine)) continue;
    const size_t own = assignments.at(machine);
    const bool is_busier =
        2 * std::ranges::count_if(assignments, [&](const auto& other) { return other.second < own; }) >=
        std::ssize(assignments);
    const bool is_flat_out = figures.at(machine)[computing] * static_cast<double>(own) >= kFlatOut;
    const double unexplained = std::max(slowed, beyond_prediction(lap) / static_cast<double>(own));
    if (is_busier) continue;
    if (lossy.contains(machine) && unexplained >= kStandsOut) suspects[machine] = {Sign::losses, unexplained};
    if (computes_longer && is_flat_out) suspects[machine] = {Sign::computing, ratios[computing]};
  }
  return suspects;
}

/// How many times quicker the lap could at most have been. Noise alone makes most laps far slower than the best.
double StragglerWatch::gain_without(const std::string& machine, const Slowdowns& suspects, const Lap& lap) const {
  double own = 0, rest = 0, runs = 1;
  for (size_t rank = 0; rank < crew_.size(); ++rank) {
    const std::string& name = crew_[rank]->hello.machine;
    if (name == machine) {
      own = std::max(own, lap.computing[rank]);
      runs = std::max(runs, static_cast<double>(crew_[rank]->assignments.size()));
    }
    const bool may_go_too = crew_[rank]->slowdown > 1 || (suspects.contains(name) && suspects.at(name).slowdown > 1);
    if (!may_go_too) rest = std::max(rest, lap.computing[rank]);
  }
  // The run would then wait for the slowest of the rest.
  if (suspects.at(machine).sign == Sign::computing) return 1 / std::max(kLeastOfACore, 1 - runs * (own - rest));
  const double unhindered = 1 / std::max(kLeastOfACore, rest);
  const auto dossier = dossiers_.find(machine);
  if (dossier == dossiers_.end() || dossier->second.usual.size() < kFewestUsualLaps) return unhindered;
  std::deque<double> usual = dossier->second.usual;
  std::ranges::sort(usual);
  return std::min(unhindered, lap.iteration / usual[usual.size() / 2]);
}

/// Also lowers each suspect's slowdown to what leaving it could gain.
void StragglerWatch::keep_dossiers(Slowdowns& suspects, const Lap& lap) {
  const Slowdowns claimed = suspects;
  double culprits = 0;
  for (auto& [machine, suspicion] : suspects) {
    const double gain = std::min(suspicion.slowdown, gain_without(machine, claimed, lap));
    suspicion.slowdown = gain >= kSlowedByLosses ? gain : 1;
    culprits += suspicion.slowdown > 1 ? 1 : 0;
  }
  for (const Worker* worker : crew_) dossiers_.try_emplace(worker->hello.machine);
  for (auto& [machine, dossier] : dossiers_) {
    const auto suspect = suspects.find(machine);
    const double slowdown = suspect == suspects.end() ? 1 : suspect->second.slowdown;
    // Those that compute for longer are known by name, and one move leaves them all.
    const bool shares_blame = slowdown > 1 && suspect->second.sign != Sign::computing;
    const double share = (1 - 1 / slowdown - kTolerated) / (shares_blame ? culprits : 1);
    dossier.lost = std::max(0.0, dossier.lost + share * lap.seconds);
    // One lap in which noise hides it doesn't clear a suspect.
    dossier.laps = std::max(0.0, dossier.laps + (slowdown > 1 ? 1 : -kForgivenALap));
    if (suspect == suspects.end()) dossier.usual.push_back(lap.iteration);
    if (dossier.usual.size() > kUsualLaps) dossier.usual.pop_front();
  }
}

StragglerWatch::Slowdowns StragglerWatch::judge(const Lap& lap, double slowed, Instant now) {
  const auto shared = std::ranges::count_if(crew_, [](const Worker* worker) { return worker->assignments.size() > 1; });
  const bool is_alone = 2 * shared < std::ssize(crew_);
  const std::set<std::string> lossy = lossy_machines(now);
  Slowdowns suspects = is_alone ? suspects_alone(lossy, lap, slowed) : suspects_among_others(lossy, lap, slowed);
  keep_dossiers(suspects, lap);
  // Once the costliest is found slow, the others need less proof, and can go with it.
  std::vector<std::pair<std::string, Suspicion>> costliest_first(suspects.begin(), suspects.end());
  std::ranges::stable_sort(costliest_first, std::greater{},
                           [&](const auto& one) { return dossiers_.at(one.first).lost; });
  Slowdowns found;
  for (const auto& [machine, suspicion] : costliest_first) {
    Dossier& dossier = dossiers_.at(machine);
    const auto [sign, slowdown] = suspicion;
    if (const double known = pool_.evidence().slowdown(machine); known > 1 && slowdown < kSlowedByLosses * known) {
      dossier.laps = dossier.lost = 0;
      continue;
    }
    WorkerIds workers;
    for (const Worker* worker : pool_.workers_of(machine)) workers.insert(worker->hello.id);
    if (is_alone && sign == Sign::losses && std::min(slowed, slowdown) >= kStandsOut)
      dossier.laps += kExtraForAPlainLap;
    const bool is_cheaper = sign == Sign::computing && pool_.evidence().spells_last(pool_.machines().size(), now);
    const double price = price_of_leaving(dossiers_.size()) * (is_cheaper ? kPriceOnceSpellsLast : 1);
    const Straggling straggling{sign == Sign::losses, static_cast<uint32_t>(dossier.laps),
                                dossier.lost >= price ? slowdown : 1};
    if (!pool_.evidence().note_slow(machine, std::move(workers), straggling, pool_.machines().size(), now)) continue;
    found[machine] = suspicion;
    // One link doesn't show which of its ends is bad.
    for (Worker* worker : crew_) {
      if (sign == Sign::losses && dossiers_.size() == 2 && worker->hello.machine != machine)
        worker->machine->spared_until = now + kGuessRememberedFor;
    }
    dossier.laps = dossier.lost = 0;
  }
  return found;
}

}  // namespace loomsplit::coordinator
