#include "partition/candidates.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "partition/common/cost.h"
#include "partition/predict/teams.h"

namespace loomsplit::partition {
namespace {

/// The narrowest and the widest plan can differ in kind from those between, so this share of the time goes on them.
constexpr double kShareForTheEnds = 0.05;
/// A plan that is made for several machines saves up to this share of the hops of one that isn't.
constexpr double kHopsSaved = 0.5;
/// From so many on, one machine is worth less than `kCloseEnough`. See journal/spares.md.
constexpr uint32_t kFewestMachinesWithASpare = 16, kMachinesASpare = 64;

bool spans_machines(const Candidate& candidate) { return candidate.target.machine_count() > 1; }

uint32_t cores_of(const Target& target) {
  uint32_t cores = 0;
  for (uint32_t machine = 0; machine < target.machine_count(); ++machine) {
    cores += std::min(target.workers_on(machine), target.speed_of(machine).cores);
  }
  return cores;
}

/// The width that leaves a few machines to stand in for lost or slow ones. It is 0 if there are too few machines, or if
/// a power of two does so.
uint32_t width_with_spares(const Target& cluster) {
  const uint32_t machines = cluster.machine_count(), used = machines - std::max(1U, machines / kMachinesASpare);
  if (machines < kFewestMachinesWithASpare || std::bit_floor(machines - 1) >= used) return 0;
  return std::ranges::lower_bound(cluster.machines, used) - cluster.machines.begin();
}

/// Powers of two on the first machine, all its cores, all its workers, and then two machines, four, and so on.
std::set<uint32_t> list_widths(const Target& cluster) {
  const uint32_t on_first = cluster.workers_on(0);
  std::set<uint32_t> widths{std::min(on_first, cluster.speed_of(0).cores), on_first};
  for (uint32_t width = 1; width < on_first; width *= 2) widths.insert(width);
  for (uint32_t machines = 2; machines < cluster.machine_count(); machines *= 2) {
    widths.insert(std::ranges::lower_bound(cluster.machines, machines) - cluster.machines.begin());
  }
  if (const uint32_t width = width_with_spares(cluster)) widths.insert(width);
  widths.insert(cluster.machines.size());
  return widths;
}

/// From the widest plan so far. Beyond a few workers, each team more has its own piece of every divided operation.
double seconds_to_compile(const Candidate& wanted, std::span<const Candidate> all, size_t most_nodes) {
  const Candidate& widest = *std::ranges::find_if(all | std::views::reverse, &Candidate::compiled);
  const double seconds = 1e-9 * kCompilingANode * static_cast<double>(most_nodes);
  const double known = std::max(widest.width(), wanted.target.few_workers);
  if (!widest.prediction.divides_arrays || wanted.width() <= known) return seconds;
  const auto ranks = static_cast<double>(in_teams(wanted.target, largest_team(wanted.target)).machines.size());
  return seconds * (1 + kCostOfWidth * ranks * (1 - known / wanted.width()) / widest.prediction.ranks);
}

/// The work is shared evenly among the target's cores, which also wait for so long.
Prediction estimate(Prediction known, const Target& target, double waits) {
  known.busiest = known.work / cores_of(target);
  if (known.executing > 0) known.iteration *= (known.busiest + waits) / known.executing;
  known.executing = known.busiest + waits;
  known.workers = target.machines.size();
  known.memory_bytes = 0;
  known.limit = waits > known.busiest          ? Limit::latency
                : known.limit == Limit::memory ? Limit::memory
                                               : Limit::arithmetic;
  return known;
}

double waits_of(const Candidate& candidate) {
  const Prediction& known = candidate.prediction;
  return std::max(0.0, known.executing - known.work / std::min(cores_of(candidate.target), known.workers));
}

/// At best, waits shrink as halos do.
Prediction widen(const Candidate& from, const Target& to) {
  const double ratio = from.width() / static_cast<double>(to.machines.size());
  return estimate(from.prediction, to, waits_of(from) * std::sqrt(ratio));
}

/// Waits shrink with the width, and one worker has none.
Prediction narrow(const Candidate& from, const Target& to) {
  const Prediction& known = from.prediction;
  if (to.machines.size() >= known.workers) return known;
  if (to.machines.size() == 1) return estimate(known, to, 0);
  const double ratio = std::min(1.0, static_cast<double>(to.machines.size()) / known.workers);
  return estimate(known, to, waits_of(from) * std::sqrt(ratio));
}

}  // namespace

Target first_workers(const Target& cluster, uint32_t width) {
  Target target = cluster;
  target.machines.resize(std::min<size_t>(width, cluster.machines.size()));
  target.speeds.resize(std::min<size_t>(target.speeds.size(), target.machine_count()));
  // Then a plan outlasts changes in parts of the network that it doesn't use.
  if (target.machine_count() == 1) target.between_machines = Target{}.between_machines;
  std::erase_if(target.routes, [&](const auto& timed) { return timed.first != std::bit_ceil(target.machine_count()); });
  return target;
}

double CandidateSearch::links_to_store(const Candidate& candidate) const {
  return std::min(candidate.target.machine_count(), uses_files_ ? kMaxWorkers : kStorageNodes);
}

CandidateSearch::CandidateSearch(const Target& cluster, bool uses_files) : uses_files_(uses_files) {
  if (cluster.use_every_worker) {
    candidates_ = {{cluster}};
    first_round_ = {0};
    return;
  }
  const uint32_t cores =
      std::min({cluster.workers_on(0), cluster.speed_of(0).cores, cluster.team ? kMaxWorkers : kLargestTeam});
  for (const uint32_t width : list_widths(cluster)) {
    // One core says nothing of the waits between machines.
    const bool is_widest = width == cluster.machines.size() && cluster.machine_count() > 1;
    if (width == cores || (is_widest && cores == 1)) first_round_.push_back(candidates_.size());
    candidates_.push_back({first_workers(cluster, width)});
  }
}

std::vector<size_t> CandidateSearch::next() const {
  if (!candidates_[first_round_.front()].compiled) return first_round_;
  const size_t chosen = quickest(candidates_);
  const Candidate& best = candidates_[chosen];
  if (!best.compiled) return {chosen};
  const double time = best.prediction.total();
  const uint32_t with_spares = width_with_spares(candidates_.back().target);
  const size_t next_narrower = chosen - (chosen > 0 && candidates_[chosen - 1].width() == with_spares ? 2 : 1);
  std::vector<size_t> round;
  for (size_t index = 0; index < candidates_.size(); ++index) {
    const Candidate& other = candidates_[index];
    if (other.compiled) continue;
    const double compiling = seconds_to_compile(other, candidates_, most_nodes_);
    const bool is_end = index == 0 || (index + 1 == candidates_.size() && spans_machines(other)) ||
                        (other.width() == with_spares && index + 1 == chosen);
    // A wider one is estimated hopefully as it is.
    const double hope = (other.prediction.total() - compiling) / kDoubt + compiling;
    const bool may_win = index == next_narrower && other.fits() && hope < time;
    // A plan that gathers needs more on each of many workers than on one, so any width may be the one that fits.
    if (!best.fits() || may_win || (is_end && compiling < kShareForTheEnds * time)) round.push_back(index);
  }
  return round;
}

void CandidateSearch::learn(size_t candidate, const Prediction& prediction, size_t nodes) {
  Candidate& learnt = candidates_[candidate];
  learnt.prediction = prediction;
  if (uses_files_) {
    learnt.prediction.loading -= prediction.queueing_to_load;
    learnt.prediction.set_up -= prediction.queueing_to_store;
  }
  learnt.compiled = true;
  most_nodes_ = std::max(most_nodes_, nodes);
  // A wide grid often leaves out some workers. Without them it might be another grid, which leaves out more.
  const uint32_t may_idle = learnt.width() > learnt.target.few_workers ? learnt.width() / 4 : 0;
  if (learnt.target.use_every_worker && prediction.workers + may_idle < learnt.width()) {
    learnt = {first_workers(learnt.target, prediction.workers)};
    return;
  }
  if (!candidates_[first_round_.front()].compiled || learnt.target.use_every_worker) return;
  estimate_the_rest();
  for (Candidate& other : candidates_) {
    if (!other.compiled) other.prediction.set_up += seconds_to_compile(other, candidates_, most_nodes_);
  }
}

void CandidateSearch::estimate_the_rest() {
  const Candidate* wider = nullptr;
  for (Candidate& candidate : candidates_ | std::views::reverse) {
    if (candidate.compiled) wider = &candidate;
    if (candidate.compiled || wider == nullptr || spans_machines(candidate) != spans_machines(*wider)) continue;
    candidate.prediction = narrow(*wider, candidate.target);
    candidate.prediction.loading *= links_to_store(*wider) / links_to_store(candidate);
    if (!wider->fits()) candidate.prediction.memory_bytes = wider->prediction.memory_bytes;
  }
  const Candidate& filled = *std::ranges::find_if(candidates_.rbegin(), candidates_.rend(), [](const Candidate& one) {
    return one.compiled && !spans_machines(one) && one.width() == cores_of(one.target);
  });
  const Candidate& widest = *std::ranges::find_if(candidates_.rbegin(), candidates_.rend(), &Candidate::compiled);
  for (Candidate& candidate : candidates_) {
    if (candidate.compiled || candidate.width() < filled.width()) continue;
    if (!spans_machines(candidate) && cores_of(candidate.target) > filled.width()) {
      candidate.prediction = widen(filled, candidate.target);
    } else if (!spans_machines(candidate)) {
      // More workers than cores are no quicker, but they have more memory.
      candidate.prediction = filled.prediction;
      candidate.prediction.workers = candidate.width();
      candidate.prediction.memory_bytes = 0;
    } else if (spans_machines(widest) && widest.width() > widest.target.few_workers) {
      // A wide plan has shown what the waits are. Wider ones take too long to compile on a hope that ignores them.
      if (candidate.width() > widest.width()) candidate.prediction = widen(widest, candidate.target);
    } else if (!candidates_.back().compiled) {
      const double hop = 1e-6 * candidate.target.between_machines.latency_us;
      candidate.prediction =
          estimate(filled.prediction, candidate.target, (1 - kHopsSaved) * filled.prediction.hops * hop);
      candidate.prediction.loading /= links_to_store(candidate);
    }
  }
  // Its cuts may be far worse than those for all machines, so it is never chosen on an estimate.
  const auto sparing = std::ranges::find(candidates_, width_with_spares(candidates_.back().target), &Candidate::width);
  if (sparing == candidates_.end() || sparing->compiled) return;
  Prediction& guess = sparing->prediction = candidates_.back().prediction;
  for (double* time : {&guess.iteration, &guess.set_up, &guess.loading, &guess.executing, &guess.busiest})
    *time *= kCloseEnough * kCloseEnough;
  guess.workers = sparing->width();
}

size_t cheapest(std::span<const double> costs) {
  const double least = std::ranges::min(costs);
  if (!std::isfinite(least)) return costs.size() - 1;
  return std::ranges::find_if(costs, [&](double cost) { return cost <= kCloseEnough * least; }) - costs.begin();
}

size_t quickest(std::span<const Candidate> candidates) {
  std::vector<double> costs;
  for (const Candidate& candidate : candidates) {
    costs.push_back(candidate.fits() ? candidate.prediction.total() : std::numeric_limits<double>::infinity());
  }
  return cheapest(costs);
}

}  // namespace loomsplit::partition
