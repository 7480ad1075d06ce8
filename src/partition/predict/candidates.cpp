#include "partition/candidates.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

namespace loomsplit::partition {
namespace {

/// Once the plans that were tried have so many nodes together, the search makes do with estimates.
constexpr size_t kMostNodesCompiled = 150'000;
/// A smaller plan is quick to compile, so it is tried on all machines however unlikely that is to pay.
constexpr size_t kLargePlanNodes = 30'000;
/// A plan that is made for several machines saves up to this share of the hops of one that isn't.
constexpr double kHopsSaved = 0.5;
constexpr double kWorthATry = 1.5;

bool spans_machines(const Candidate& candidate) { return candidate.target.machine_count() > 1; }

uint32_t cores_of(const Target& target) {
  uint32_t cores = 0;
  for (uint32_t machine = 0; machine < target.machine_count(); ++machine) {
    cores += std::min(target.workers_on(machine), target.speed_of(machine).cores);
  }
  return cores;
}

/// Powers of two on the first machine, all its cores, all its workers, and then two machines, four, and so on.
std::set<uint32_t> list_widths(const Target& cluster) {
  const uint32_t on_first = cluster.workers_on(0);
  std::set<uint32_t> widths{std::min(on_first, cluster.speed_of(0).cores), on_first};
  for (uint32_t width = 1; width < on_first; width *= 2) widths.insert(width);
  for (uint32_t machines = 2; machines < cluster.machine_count(); machines *= 2) {
    widths.insert(std::ranges::lower_bound(cluster.machines, machines) - cluster.machines.begin());
  }
  widths.insert(cluster.machines.size());
  return widths;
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

/// Waits shrink with the width, and one worker has none.
Prediction narrow(const Candidate& from, const Target& to) {
  const Prediction& known = from.prediction;
  if (to.machines.size() == 1 || known.workers == 1) return estimate(known, to, 0);
  const double waits = known.executing - known.work / std::min(cores_of(from.target), known.workers);
  const double ratio = std::min(1.0, static_cast<double>(to.machines.size()) / known.workers);
  return estimate(known, to, std::max(0.0, waits) * std::sqrt(ratio));
}

}  // namespace

Target first_workers(const Target& cluster, uint32_t width) {
  Target target = cluster;
  target.machines.resize(std::min<size_t>(width, cluster.machines.size()));
  target.speeds.resize(std::min<size_t>(target.speeds.size(), target.machine_count()));
  // Then a plan for one machine outlasts a change in the network.
  if (target.machine_count() == 1) target.between_machines = Target{}.between_machines;
  return target;
}

CandidateSearch::CandidateSearch(const Target& cluster) {
  if (cluster.use_every_worker) {
    candidates_ = {{cluster}};
    first_round_ = {0};
    return;
  }
  const uint32_t cores = std::min(cluster.workers_on(0), cluster.speed_of(0).cores);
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
  const bool may_spread = nodes_compiled_ < kLargePlanNodes || spans_machines(best);
  if (may_spread && spans_machines(candidates_.back()) && !candidates_.back().compiled) return {candidates_.size() - 1};
  const auto is_known_to_fit = [](const Candidate& candidate) { return candidate.compiled && candidate.fits(); };
  // Whichever looks best would have to be compiled anyway, if nothing else fits.
  if (!best.compiled && (nodes_compiled_ < kMostNodesCompiled || std::ranges::none_of(candidates_, is_known_to_fit))) {
    return {chosen};
  }
  // Estimates miss how much a narrower plan saves in messages.
  const bool may_narrow = chosen > 0 && !candidates_[chosen - 1].compiled && candidates_[chosen - 1].fits() &&
                          candidates_[chosen - 1].prediction.total() < kWorthATry * best.prediction.total();
  if (may_narrow && nodes_compiled_ < kLargePlanNodes) return {chosen - 1};
  return {};
}

void CandidateSearch::learn(size_t candidate, const Prediction& prediction, size_t nodes) {
  Candidate& learnt = candidates_[candidate];
  learnt.prediction = prediction;
  learnt.compiled = true;
  nodes_compiled_ += nodes;
  if (learnt.target.use_every_worker && prediction.workers < learnt.width()) {
    learnt = {first_workers(learnt.target, prediction.workers)};
    return;
  }
  estimate_the_rest();
}

void CandidateSearch::estimate_the_rest() {
  const Candidate* wider = nullptr;
  for (Candidate& candidate : candidates_ | std::views::reverse) {
    if (candidate.compiled) wider = &candidate;
    if (candidate.compiled || wider == nullptr || spans_machines(candidate) != spans_machines(*wider)) continue;
    candidate.prediction = narrow(*wider, candidate.target);
    if (!wider->fits()) candidate.prediction.memory_bytes = wider->prediction.memory_bytes;
  }
  const Candidate& filled = candidates_[first_round_.front()];
  for (Candidate& candidate : candidates_) {
    if (candidate.compiled || candidate.width() < filled.width()) continue;
    if (!spans_machines(candidate)) {
      // More workers than cores are no quicker, but they have more memory.
      candidate.prediction = filled.prediction;
      candidate.prediction.workers = candidate.width();
      candidate.prediction.memory_bytes = 0;
    } else if (!candidates_.back().compiled) {
      const double hop = 1e-6 * candidate.target.between_machines.latency_us;
      candidate.prediction =
          estimate(filled.prediction, candidate.target, (1 - kHopsSaved) * filled.prediction.hops * hop);
    }
  }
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
