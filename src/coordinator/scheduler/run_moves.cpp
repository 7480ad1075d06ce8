// How a run measures itself, and leaves its workers when nothing has failed.
#include <algorithm>

#include "coordinator/scheduler/offers.h"
#include "coordinator/scheduler/run.h"

namespace loomsplit::coordinator {
namespace {

constexpr size_t kMovesKept = 8;
/// An attempt works for at least this many times what the last move took.
constexpr int kStintsAMove = 4;
/// For an outermost loop's checkpoint, on top of the iterations under way. Those of inner loops serve otherwise.
constexpr Duration kPatience = std::chrono::seconds(1);
constexpr int kIterationsAwaited = 3;
constexpr Duration kRetryAfter = std::chrono::seconds(30);
constexpr double kRecentSeconds = 3600;
/// Of the busiest worker's work to the mean.
constexpr double kUneven = 1.5;

}  // namespace

double Run::hindrance() const {
  size_t seats = 1;
  double slowdown = 1;
  for (const Worker* worker : workers_) {
    seats = std::max(seats, worker->seats.size());
    slowdown = std::max(slowdown, worker->slowdown);
  }
  return crowding(placement().prediction, seats - 1) * slowdown;
}

bool Run::measure() {
  if (phase_ != Phase::executing || stop_) return false;
  Reading reading = attempt_->reading();
  if (reading.all_iterations > stint_.iterations) {
    const auto more = static_cast<int64_t>(reading.all_iterations - stint_.iterations);
    stint_.iteration = (stint() - stint_.counted) / more;
    stint_.iterations = reading.all_iterations;
    stint_.counted = stint();
  }
  const std::optional<Lap> lap = stint_.timer.add(std::move(reading));
  if (!lap) return false;
  const auto learn = [&] {
    return corrections_.learn(record().attempts, placement(), *lap, hindrance(), context_.now());
  };
  const double slowed = learn();
  if (std::ranges::any_of(workers_, [](const Worker* worker) { return worker->slowdown > 1; })) return true;
  const partition::Prediction& predicted = placement().prediction;
  const bool uneven = predicted.busiest * placement().workers > kUneven * predicted.work;
  if (const auto verdict = stint_.stragglers.judge(workers_, *lap, slowed, uneven)) {
    context_.host.note(
        fmt::format("machine {} makes run {} {:.1f} times slower", verdict->machine, id_, verdict->slowdown));
    context_.pool.mark_slow(verdict->machine, verdict->slowdown, context_.now());
    learn();
  }
  return true;
}

double Run::expected_iteration() const {
  const partition::PlacementOption& now = placement();
  return corrections_.of(now.prediction, now.workers, now.machines, context_.now()) * now.prediction.iteration *
         hindrance();
}

const Forecast* Run::outlook(const std::shared_ptr<const partition::Target>& cluster, uint32_t width) {
  const std::pair key(cluster, width);
  const auto last = std::exchange(stint_.outlook_for, key);
  if (last == key) return stint_.outlook.get();
  // The last one serves meanwhile, since timing a suspect's link changes the cluster's figures in each lap.
  if (last.second != width) stint_.outlook.reset();
  partition::Target target = partition::first_workers(*cluster, width);
  target.use_every_worker = chose_its_width();
  // If compiling fails, the run stays where it is.
  context_.plans.forecast(source_, target, errand(), in_this_phase([this, key](const Result<ForecastPtr>& result) {
                            const auto* forecast = std::get_if<ForecastPtr>(&result);
                            if (forecast != nullptr && stint_.outlook_for == key) stint_.outlook = *forecast;
                          }));
  return stint_.outlook.get();
}

bool Run::may_move() const {
  return stint() >= std::max(kShortestStint, kStintsAMove * cost_of_moving_) && !stop_ && stint_.iterations > 0 &&
         checkpoints_->is_on() && context_.now() >= stays_until_;
}

bool Run::has_settled() const {
  const auto recent = std::ranges::count_if(record().moves, [&](const Move& move) {
    return !move.set_aside && context_.host.date() - move.date < kRecentSeconds;
  });
  return stint() >= kShortestStint * (1 << recent);
}

void Run::move(bool set_aside, std::string reason) {
  if (set_aside) set_aside_after_ = record().attempts;
  const auto note = [this, set_aside, reason = std::move(reason), began = context_.now()](bool counts) {
    cost_of_moving_ = context_.now() - began;
    // With its state in workers' memory alone, it must go on at once.
    if (!counts) stays_until_ = context_.now() + kRetryAfter;
    RunRecord& record = context_.registry.edit(id_);
    if (record.moves.size() == kMovesKept) record.moves.erase(record.moves.begin());
    record.moves.push_back({record.attempts, set_aside && counts, reason, context_.host.date()});
    if (record.takes_turns()) context_.queue.add(record);
    context_.host.note(fmt::format("run {} attempt {} ended at a checkpoint: {}", id_, record.attempts, reason));
  };
  const Duration iteration = std::max(stint_.iteration, stint() - stint_.counted - protocol::kHeartbeatPeriod);
  stop_at_checkpoint(set_aside ? Level::durable : Level::quick, kPatience + kIterationsAwaited * iteration, note);
}

}  // namespace loomsplit::coordinator
