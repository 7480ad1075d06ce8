#include "coordinator/scheduler/checkpoints/checkpoint_budget.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

constexpr double kShare = 0.03;
/// Of that, where there are both levels.
constexpr double kQuickShare = 0.02;

/// With its transfer, this leaves 15 s at risk. Loops that could each keep to it by themselves may together spend more
/// than their share to do so, up to `kMostShare`.
constexpr Duration kLongestUsualInterval = std::chrono::seconds(13);
constexpr double kMostShare = 0.05;
constexpr double kSpareShare = 0.005;
/// A store that was too slow is left alone for as long as so many writes take. It may have had a bad moment.
constexpr int kWritesBetweenTries = 10;

/// Even one that costs its run nothing is a write for the scheduler.
constexpr Duration kLeastPrice = std::chrono::milliseconds(10);

/// What a run loses for each byte: of a machine's copying, its sending to partners and its storing, and of all storing.
constexpr double kPauseNs = 0.2, kSendNs = 0.8, kStoreNs = 10, kAllStoreNs = 2;
constexpr int kStoredCopies = 3;
/// What fresh memory can add to a machine's copying or its receiving, for each byte.
constexpr double kFreshMemoryNs = 2;
/// Of the time for which a link is busy.
constexpr double kLostShareOfLink = 0.4;
/// A checkpoint waits for its slowest link. So many machines are probed, and the slowest of 64 was four times as slow.
constexpr double kProbedMachines = 4, kMostSlowerLink = 4;

double share_of(Level level) { return level == Level::quick ? kQuickShare : kShare; }
Duration time_to_earn(Duration cost, double share) { return from_seconds(to_seconds(cost) / share); }
Duration time_for(double ns, uint64_t bytes) { return from_seconds(ns * static_cast<double>(bytes) / 1e9); }

Duration without_fresh_memory(Duration cost, double usual_ns, uint64_t bytes) {
  return std::max(std::min(cost, time_for(usual_ns, bytes)), cost - time_for(kFreshMemoryNs, bytes));
}

}  // namespace

void CheckpointBudget::Price::measure(Duration cost) {
  value = std::exchange(measured, true) ? (value + cost) / 2 : cost;
}

void CheckpointBudget::measure(LoopId loop, Level level, Duration cost) {
  Prices& prices = prices_[loop];
  prices.spread(level).measure(cost);
  if (level != Level::quick || prices.most_on_a_machine == 0) return;
  const double ns = 1e9 * to_seconds(cost) / static_cast<double>(prices.most_on_a_machine);
  if (const auto last = std::exchange(prices.last_quick_ns, ns)) prices.shown_quick_ns = std::min(*last, ns);
}

Duration CheckpointBudget::warm_pause(LoopId loop, Duration pause) {
  return without_fresh_memory(pause, kPauseNs, prices_[loop].most_on_a_machine);
}

Duration CheckpointBudget::warm_sending(LoopId loop, Duration cost) {
  return without_fresh_memory(cost, kSendNs, prices_[loop].most_on_a_machine);
}

void CheckpointBudget::estimate(LoopId loop, const State& state, double byte_ns, bool follows_a_loss) {
  const auto [bytes, most_on_a_machine, machines] = state;
  Prices& prices = prices_[loop];
  prices.most_on_a_machine = most_on_a_machine;
  if (!follows_a_loss) prices.last_quick_ns = prices.shown_quick_ns = std::nullopt;
  const auto guess = [](double ns, uint64_t size) { return Price{time_for(ns, size)}; };
  prices.pause = guess(kPauseNs, most_on_a_machine);
  const double width = std::max(1.0, static_cast<double>(machines) / kProbedMachines);
  const Price by_link =
      guess(kLostShareOfLink * byte_ns * std::min(std::sqrt(width), kMostSlowerLink), most_on_a_machine);
  // The link may have been timed in a busy moment, so it alone never puts a narrow run's first one off beyond the usual
  // interval. A wide run expects faults, which bound that.
  const Duration affordable =
      from_seconds(to_seconds(kLongestUsualInterval) * kQuickShare * width) - prices.pause.value;
  prices.quick = {std::max(guess(kSendNs, most_on_a_machine).value, std::min(by_link.value, affordable))};
  if (prices.shown_quick_ns) prices.quick = guess(*prices.shown_quick_ns, most_on_a_machine);
  prices.durable = std::ranges::max(guess(std::max(kStoreNs, byte_ns), most_on_a_machine), guess(kAllStoreNs, bytes),
                                    {}, &Price::value);
  if (!prices.write.measured)
    prices.write = {
        std::max(prices.durable.value, kStoredCopies * guess(std::max(kStoreNs, byte_ns), most_on_a_machine).value)};
}

double CheckpointBudget::promotions_share() const { return fixed_ ? kShare : kShare - kQuickShare; }

bool CheckpointBudget::durable_is_cheap(LoopId loop) {
  const Price &quick = prices_[loop].quick, &durable = prices_[loop].durable;
  if (time_to_earn(durable.value, promotions_share()) <= interval_) return true;
  // It then needs no promotion, whose share it may spend.
  return durable.measured && quick.measured && durable.value <= quick.value * (fixed_ ? 1 : kShare / kQuickShare);
}

void CheckpointBudget::pay(Level level, Duration cost, Instant taken) {
  paid_at_most_share_ = std::max(paid_at_most_share_ + time_to_earn(cost, kMostShare), taken);
  // What was spent beyond the usual share, to keep the work at risk down, isn't owed.
  const Instant most_owed = std::max(paid_at_most_share_, taken + kLongestUsualInterval);
  paid_until_ = std::clamp(paid_until_ + time_to_earn(cost, share_of(level)), taken, most_owed);
  paid_at_most_share_ = std::min(paid_at_most_share_, paid_until_);
}

Duration CheckpointBudget::interval(LoopId loop, Level level, Instant taken, std::optional<Duration> between_faults) {
  if (fixed_) return interval_;
  const Duration earned =
      std::max(interval_, time_to_earn_one(loop, level, paid_until_ - taken, paid_at_most_share_ - taken));
  if (!between_faults) return earned;
  // Young's interval, which makes checkpoints and the work that is done twice cost least together.
  const double price = to_seconds(std::max(prices_[loop].pause.value + cost(loop, level), kLeastPrice));
  return std::min(earned, from_seconds(std::sqrt(2 * price * to_seconds(*between_faults))));
}

Duration CheckpointBudget::time_to_earn_one(LoopId loop, Level level, Duration owed, Duration owed_at_most_share) {
  const Duration price = prices_[loop].pause.value + cost(loop, level);
  const Duration alone = time_to_earn(price, share_of(level));
  return std::min(owed + alone,
                  std::max({kLongestUsualInterval, alone, owed_at_most_share + time_to_earn(price, kMostShare)}));
}

Duration CheckpointBudget::time_to_earn_a_spare(LoopId loop) {
  return time_to_earn(prices_[loop].pause.value, kSpareShare);
}

bool CheckpointBudget::may_promote(Duration cost, Instant now) const {
  return promotions_paid_until_ + time_to_earn(cost, promotions_share()) <= now;
}

void CheckpointBudget::pay_for_promotion(Duration cost, Instant now) {
  promotions_paid_until_ = std::max(promotions_paid_until_ + time_to_earn(cost, promotions_share()), now);
}

/// Loops that have yet to take a checkpoint may never run.
CheckpointBudget::Price CheckpointBudget::longest_write() const {
  const auto longest = std::ranges::max_element(prices_, {}, [](const auto& entry) {
    const Prices& prices = entry.second;
    return std::pair(prices.has_run || prices.pause.measured || prices.write.measured, prices.write.value);
  });
  return longest != prices_.end() ? longest->second.write : Price{};
}

Duration CheckpointBudget::age_to_store_at(Duration limit) const {
  const auto [time, is_measured] = longest_write();
  if (!is_measured) return std::clamp(limit - 2 * time, limit / 10, limit / 2);  // The guess may be far out.
  return stores_within(limit) ? limit * 9 / 10 - time * 3 / 2 : kWritesBetweenTries * time;
}

}  // namespace loomsplit::coordinator
