#pragma once

#include <map>
#include <optional>

#include "coordinator/scheduler/checkpoints/checkpoints.h"

namespace loomsplit::coordinator {

/// Spaces one run's checkpoints by what they cost, so that all its loops and both levels take 3% of its time. The run
/// earns a checkpoint before it takes one, so a short run pays no more than that either. It pays more where faults
/// would cost more. See journal/useful-time.md.
class CheckpointBudget {
 public:
  /// If the interval is `fixed`, only the level is chosen. Otherwise it is the shortest while faults are rare.
  CheckpointBudget(Duration interval, bool fixed, Instant now)
      : interval_(interval), fixed_(fixed), paid_until_(now), paid_at_most_share_(now), promotions_paid_until_(now) {}

  void begin_attempt(Instant now) { paid_until_ = paid_at_most_share_ = now; }
  struct State {
    uint64_t bytes = 0;
    uint64_t most_on_a_machine = 0;
    size_t machines = 1;
  };
  /// For each attempt. `byte_ns` is for the way to a partner. One that `follows_a_loss` has much the same machines, and
  /// keeps a price that two checkpoints have shown: what ended the last may have spoilt one measurement.
  void estimate(LoopId loop, const State& state, double byte_ns, bool follows_a_loss = false);
  void measure_pause(LoopId loop, Duration pause) { prices_[loop].pause.measure(pause); }
  void measure(LoopId loop, Level level, Duration cost);
  /// What these would have been in memory that had been used before. Only that tells what one more checkpoint costs.
  Duration warm_pause(LoopId loop, Duration pause);
  Duration warm_sending(LoopId loop, Duration cost);
  Duration cost(LoopId loop, Level level) { return prices_[loop].spread(level).value; }

  /// Whether every checkpoint of the loop can be durable: that costs next to nothing, or no more than quick ones did.
  bool durable_is_cheap(LoopId loop);
  /// Pays for one that a loop took at that time.
  void pay(Level level, Duration cost, Instant taken);
  /// For a loop that must pay for one by itself, after what is owed at the usual share and at the most.
  Duration time_to_earn_one(LoopId loop, Level level, Duration owed = {}, Duration owed_at_most_share = {});
  /// For one that is only copied.
  Duration time_to_earn_a_spare(LoopId loop);
  /// From that time until the loop has earned its next, or until faults that come so often would cost more.
  Duration interval(LoopId loop, Level level, Instant taken, std::optional<Duration> between_faults = {});

  /// Whether the run has earned that much for making quick checkpoints durable.
  bool may_promote(Duration cost, Instant now) const;
  void pay_for_promotion(Duration cost, Instant now);

  /// These are about how long the store takes, of which the run may lose little.
  void measure_write(LoopId loop, Duration time) { prices_[loop].write.measure(time); }
  void note_under_way(LoopId loop) { prices_[loop].has_run = true; }
  Duration time_to_store() const { return longest_write().value; }
  bool stores_within(Duration limit) const { return !longest_write().measured || time_to_store() <= limit; }
  /// The age of the last durable checkpoint at which the next must begin, so as to be stored before that passes
  /// `limit`.
  Duration age_to_store_at(Duration limit) const;

 private:
  struct Price {
    Duration value{};
    bool measured = false;

    void measure(Duration cost);
  };
  struct Prices {
    Price pause, quick, durable, write;
    bool has_run = false;
    uint64_t most_on_a_machine = 0;
    std::optional<double> last_quick_ns, shown_quick_ns;  ///< For each of those bytes. The second is the less of two.

    Price& spread(Level level) { return level == Level::quick ? quick : durable; }
  };

  double promotions_share() const;
  Price longest_write() const;

  const Duration interval_;
  const bool fixed_;
  std::map<LoopId, Prices> prices_;
  Instant paid_until_;          ///< The run's earnings up to this time are spent.
  Instant paid_at_most_share_;  ///< The same, if it earned 5%.
  Instant promotions_paid_until_;
};

}  // namespace loomsplit::coordinator
