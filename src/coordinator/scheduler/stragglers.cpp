#include "coordinator/scheduler/stragglers.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// A run that is this much slower than it was looks for a cause.
constexpr double kSlowed = 1.4;
/// A figure that is this many times that of the other machines stands out.
constexpr double kStandsOut = 1.8;
/// Runs that share a machine's caches and memory can double each other's computing.
constexpr double kStandsOutAmongOthers = 2.5;
/// With this share of its time spent computing, a machine that stands out is what the run waits for.
constexpr double kFlatOut = 0.75;
/// Of the time that a run has lost, a machine must compute for this share to be blamed for its processors.
constexpr double kExplained = 0.75;
constexpr uint32_t kLapsToConvict = 3;

}  // namespace

/// Each as a multiple of the other machines' median, and at least 1.
StragglerWatch::Figures StragglerWatch::relative(const Figures& figures) {
  Figures result;
  for (const Figure figure : {computing, round_trip, byte_time}) {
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

std::optional<StragglerWatch::Verdict> StragglerWatch::suspect(const Figures& figures, double slowed,
                                                               bool uneven) const {
  std::optional<Verdict> verdict;
  // Computing that explains the lost time is surer than any link's figure.
  std::pair<bool, double> worst{false, 0};
  const auto accuse = [&](const std::string& machine, Figure figure, double ratio, double slowdown) {
    const std::pair evidence(figure == computing, ratio);
    if (ratio < kStandsOut || evidence <= worst) return;
    worst = evidence;
    verdict = {machine, slowdown};
  };
  for (const auto& [machine, ratios] : relative(figures)) {
    const double busy = figures.at(machine)[computing];
    for (const Figure figure : {computing, round_trip, byte_time}) {
      // While all wait for the network, small shares differ by large ratios.
      if (slowed < kSlowed || (figure == computing && busy < kExplained * (1 - 1 / slowed))) continue;
      accuse(machine, figure, ratios[figure] / (figure == computing && !uneven ? 1 : at_best_.at(machine)[figure]),
             slowed);
    }
    // It has been slow from the start.
    if (!uneven && busy >= kFlatOut)
      accuse(machine, computing, ratios[computing], 1 / (1 - busy + busy / ratios[computing]));
  }
  return verdict;
}

std::optional<StragglerWatch::Verdict> StragglerWatch::suspect_alone(const std::vector<Worker*>& crew, const Lap& lap,
                                                                     double slowed, bool uneven) {
  Figures figures;
  std::map<std::string, Worker*> firsts;
  for (size_t rank = 0; rank < crew.size(); ++rank) {
    Worker& worker = *crew[rank];
    auto& own = figures[worker.hello.machine];
    own[computing] = std::max(own[computing], lap.computing[rank]);
    if (!firsts.try_emplace(worker.hello.machine, &worker).second) continue;
    own[round_trip] = to_seconds(worker.echo);
    own[byte_time] = worker.byte_ns;
  }
  if (figures.size() < 2) return std::nullopt;
  if (slowed <= 1 || at_best_.empty()) at_best_ = relative(figures);

  std::optional<Verdict> verdict = suspect(figures, slowed, uneven);
  // Every link is timed once the run slows down. One probe may be unlucky, so a suspect's is timed in each lap.
  const bool has_just_slowed = !std::exchange(is_slowed_, slowed >= kSlowed) && is_slowed_;
  for (const auto& [machine, worker] : firsts) {
    if (has_just_slowed || (verdict && machine == verdict->machine)) worker->probing.wanted = true;
  }

  return verdict;
}

/// Other runs slow a run down and fill its links, so neither says anything of a machine. It can still stand out by
/// its time for the same work, unless it has more runs than the others.
std::optional<StragglerWatch::Verdict> StragglerWatch::suspect_among_others(const std::vector<Worker*>& crew,
                                                                            const Lap& lap) {
  Figures figures;
  std::map<std::string, size_t> assignments;
  for (size_t rank = 0; rank < crew.size(); ++rank) {
    const std::string& machine = crew[rank]->hello.machine;
    figures[machine][computing] = std::max(figures[machine][computing], lap.computing[rank]);
    assignments[machine] = std::max(assignments[machine], crew[rank]->assignments.size());
  }
  for (const auto& [machine, ratios] : relative(figures)) {
    const size_t own = assignments.at(machine);
    const bool is_busier =
        2 * std::ranges::count_if(assignments, [&](const auto& other) { return other.second < own; }) >=
        std::ssize(assignments);
    const bool is_flat_out = figures.at(machine)[computing] * static_cast<double>(own) >= kFlatOut;
    if (ratios[computing] >= kStandsOutAmongOthers && is_flat_out && !is_busier)
      return Verdict{machine, ratios[computing]};
  }
  return std::nullopt;
}

std::optional<StragglerWatch::Verdict> StragglerWatch::judge(const std::vector<Worker*>& crew, const Lap& lap,
                                                             double slowed, bool uneven) {
  const auto shared = std::ranges::count_if(crew, [](const Worker* worker) { return worker->assignments.size() > 1; });
  std::optional<Verdict> verdict;
  if (2 * shared < std::ssize(crew)) {
    verdict = suspect_alone(crew, lap, slowed, uneven);
  } else if (!uneven) {
    verdict = suspect_among_others(crew, lap);
  }
  // One lap in which noise hides it doesn't clear a suspect.
  const uint32_t laps = verdict ? suspicion_[verdict->machine] + 1 : 0;
  for (auto& [machine, count] : suspicion_) count -= std::min(count, 1U);
  if (!verdict) return std::nullopt;
  suspicion_[verdict->machine] = laps % kLapsToConvict;
  if (laps < kLapsToConvict) return std::nullopt;
  return verdict;
}

}  // namespace loomsplit::coordinator
