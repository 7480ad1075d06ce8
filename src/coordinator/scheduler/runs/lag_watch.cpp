#include "coordinator/scheduler/runs/lag_watch.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

/// They touch fresh memory.
constexpr uint64_t kColdIterations = 2;
/// Two heartbeats, less their jitter.
constexpr double kLeastSeconds = 0.9, kLeastIterations = 2;
/// An older attempt has more to lose by a move, and so goes by more of its past.
constexpr double kShareRemembered = 0.25, kLeastMemory = 2, kMostMemory = 10;
/// Below these, a rank's time goes on its messages and on starting tasks, which its work says nothing of.
constexpr double kLeastOfTheMostWork = 0.1, kLeastWork = 0.5e-3;
constexpr double kLeastSecondsComputing = 2e-3, kLeastShareComputing = 0.05;

double median_of(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double waits_of(const CompiledPlan& plan) {
  const partition::Prediction& predicted = plan.placement.chosen.prediction;
  return (1 - busy_share(predicted)) * predicted.iteration;
}

}  // namespace

/// What follows the loop is in no sample.
void LagWatch::History::add(const protocol::Effort& effort, uint64_t iterations_now) {
  if (iterations_now < kColdIterations || iterations_now <= iterations || (total && effort.elapsed <= total->elapsed))
    return;
  if (total) {
    const double elapsed = effort.elapsed - total->elapsed;
    const double kept = std::exp(-elapsed / std::clamp(kShareRemembered * watched, kLeastMemory, kMostMemory));
    recent = {kept * recent.computing + effort.computing - total->computing, kept * recent.elapsed + elapsed};
    recent_iterations = kept * recent_iterations + static_cast<double>(iterations_now - iterations);
    recent_breaks *= kept;
    watched += elapsed;
  } else {
    recent_breaks += watched > 0 ? 1 : 0;
  }
  total = effort;
  iterations = iterations_now;
}

bool LagWatch::History::is_known() const {
  return watched >= kLeastSeconds && (recent_iterations >= kLeastIterations || watched > kMostMemory) && share() > 0;
}

LagWatch::LagWatch(WorkerPool& pool, const CompiledPlan& plan, const std::vector<Team>& teams)
    : pool_(pool), plan_(plan), teams_(teams) {
  if (!plan.placement.chosen.prediction.is_work_sure || plan.target.machine_count() < kFewestMachinesCompared ||
      strain_of(plan, teams) > 1 || std::ranges::max(work_) < kLeastWork)
    return;
  for (const Worker* worker : crew_of(teams)) ++members_[worker->machine];
  const double least = kLeastOfTheMostWork * std::ranges::max(work_);
  for (size_t rank = 0; rank < work_.size(); ++rank) {
    if (work_[rank] > least) histories_[rank];
  }
}

double LagWatch::planned_time(size_t rank) const {
  return work_[rank] / pool_.quickness_of(*teams_[rank].front()).first;
}

/// A checkpoint takes more from some machines than from others. If it goes on and on, that is part of their pace.
bool LagWatch::is_disturbed(Instant now) {
  constexpr Duration kLongestIgnored = std::chrono::seconds(15);
  const auto is_saving = [](const Team& team) {
    return std::ranges::any_of(team.front()->copies, [](const auto& entry) { return entry.second.spreading; });
  };
  if (std::ranges::none_of(teams_, is_saving)) {
    saving_since_.reset();
    return false;
  }
  if (!saving_since_) saving_since_ = now;
  return now - *saving_since_ < kLongestIgnored;
}

/// Returns whether it has a new sample.
bool LagWatch::take_samples(const Reading& reading, Instant now) {
  const bool is_saving = is_disturbed(now);
  bool is_news = false, has_newcomer = false;
  for (auto& [rank, history] : histories_) {
    const Machine* machine = teams_[rank].front()->machine;
    // The latest pulse won't do as a start, since the other run has gone on since.
    if (!members_.contains(machine) || machine->assignments > members_.at(machine))
      history = {.iterations = reading.iterations_by_rank[rank]};
    if (is_saving) history.total.reset();
    const double watched = history.watched;
    const bool was_shared = !history.total && watched == 0 && history.iterations > 0;
    history.add(reading.efforts[rank], reading.iterations_by_rank[rank]);
    is_news |= history.watched > watched;
    has_newcomer |= was_shared && history.total;
  }
  if (!has_newcomer) return is_news;
  // The others' shares are from while they waited for that machine, and would make it look slow.
  for (auto& [rank, history] : histories_)
    history = {.total = history.total, .iterations = history.total ? history.iterations : 0};
  return false;
}

/// By rank, of those that are known: the share of the slowest one's iteration in which it computes. Without sums, quick
/// ranks run ahead for as far as the window allows, and compute all the time meanwhile.
std::map<size_t, double> LagWatch::measure_shares() {
  std::map<size_t, double> shares;
  std::vector<double> iterations;
  for (const auto& [rank, history] : histories_) {
    if (history.is_known()) iterations.push_back(history.iteration());
  }
  if (iterations.empty()) return shares;
  const double usual = iteration_ = median_of(std::move(iterations));
  // A pulse's counts are older than its times.
  const double miscounted = 2 + to_seconds(protocol::kHeartbeatPeriod) / usual;
  for (const auto& [rank, history] : histories_) {
    if (!history.is_known()) continue;
    const bool is_in_step =
        history.recent.elapsed / usual - history.recent_iterations <= (1 + history.recent_breaks) * miscounted;
    const double own = is_in_step ? usual : history.iteration();
    shares[rank] = history.share() * own;
    iteration_ = std::max(iteration_, own);
  }
  for (auto& [rank, share] : shares) share /= iteration_;
  return shares;
}

void LagWatch::note(const Reading& reading, Instant now) {
  if (histories_.empty()) return;
  const bool is_news = take_samples(reading, now);
  struct Sums {
    Machine* machine = nullptr;
    double share = 0, planned = 0;
  };
  std::map<std::string_view, Sums> by_machine;
  std::vector<double> shares;
  for (const auto& [rank, share] : measure_shares()) {
    const Worker& head = *teams_[rank].front();
    Sums& sums = by_machine[head.hello.machine];
    sums = {head.machine, sums.share + share, sums.planned + planned_time(rank)};
    shares.push_back(share);
  }
  knows_all_ = false;
  // Pulses take turns, and a part of the machines may have another median than all.
  if (by_machine.size() < kFewestMachinesCompared || 4 * shares.size() < 3 * histories_.size()) return;
  const double usual = median_of(shares);
  if (usual < kLeastShareComputing || usual * iteration_ < kLeastSecondsComputing) return;
  knows_all_ = shares.size() == histories_.size();
  busiest_ = std::min(1.0, std::ranges::max(shares));
  std::vector<double> slowness;
  for (const auto& [name, sums] : by_machine) slowness.push_back(sums.share / sums.planned);
  share_a_work_ = median_of(std::move(slowness));
  if (!is_news) return;
  for (const auto& [name, sums] : by_machine) sums.machine->lag.note(sums.share / sums.planned / share_a_work_, now);
}

double LagWatch::time_with(const Lineup& lineup) const {
  const double more_waits = std::max(0.0, waits_of(*lineup.plan) - waits_of(plan_)) / iteration_;
  return 1 - busiest_ + share_a_work_ * Busiest::of(pool_, *lineup.plan, lineup.teams).with_lags + more_waits;
}

double LagWatch::time_at_best(std::span<Worker* const> workers) const {
  double work = 0;
  for (size_t rank = 0; rank < work_.size(); ++rank)
    work += planned_time(rank) * static_cast<double>(teams_[rank].size());
  return 1 - busiest_ + share_a_work_ * work / capacity_of(workers);
}

Lap LagWatch::without_lags(Lap lap) const {
  if (!knows_all_) return lap;
  std::vector<double> slowness;
  for (const auto& [rank, history] : histories_) slowness.push_back(lap.computing[rank] / planned_time(rank));
  const double usual = median_of(std::move(slowness)) * Busiest::of(pool_, plan_, teams_).as_planned;
  const double time = 1 - std::max(0.0, std::ranges::max(lap.computing) - usual);
  if (!(usual > 0)) return lap;
  lap.iteration *= time;
  for (double& share : lap.computing) share = std::min(share, usual) / time;
  return lap;
}

}  // namespace loomsplit::coordinator
