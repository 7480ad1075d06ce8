// Which of a worker's attempts computes next.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/time.h"
#include "cores/tuning.h"

namespace loomsplit::cores {

/// Of the ready jobs, the one that has computed least goes first.
///
/// Large jobs within one machine also take turns. They never wait for a network, so a few keep the cores busy, and any
/// more would only push each other's values out of the caches. For each turn, the workers put the jobs of one width in
/// the same order, with no message: it follows from the machine's clock and the runs' ids. A job rests while enough
/// that come before it are active, so one that is held up elsewhere leaves its turn to the next. Bulky jobs take
/// turns only among themselves, one at a time, and only once they have outlasted a turn.
///
/// `Job` points to something with `ready()`, `run_id()`, `local_rank()`, `memory_bytes()` and `spans_machines()`.
template <class Job>
class RunQueue {
 public:
  struct Share {
    Job job;
    Duration used{};
    Duration computed{};             ///< In all. `used` forgives waits.
    Duration longest_slice = kTurn;  ///< Lately. A new job has yet to show that it is quick.
    Instant last_ran;
    Instant next_report;
  };

  struct Choice {
    Share* share = nullptr;
    bool others_ready = false;
    Instant look_again = Instant::max();  ///< When a ready job may have stopped resting.
  };

  /// Shares may be removed, but not added.
  std::vector<Share>& shares() { return shares_; }

  void add(Job job) {
    shares_.push_back({std::move(job)});
    turn_ends_ = {};
  }

  /// Pointers to shares last until the next call.
  Choice choose(Instant now) {
    if (shares_.size() > 1 && now >= turn_ends_) begin_turn(now);
    Choice choice;
    Active active;
    for (Share& share : shares_) {
      const bool ready = share.job->ready();
      if (!share.job->spans_machines()) {
        if (active.width != share.job->local_rank().count) active = {.width = share.job->local_rank().count};
        if (!active.admit(share, ready || now - share.last_ran < kLately)) {
          if (ready) choice.look_again = std::min(turn_ends_, now + kLately);
          continue;
        }
      }
      if (!ready) continue;
      choice.others_ready = choice.share != nullptr;
      if (choice.share == nullptr || share.used < choice.share->used) choice.share = &share;
    }
    return choice;
  }

  void ran(Share& share, Instant start, Instant end) {
    share.last_ran = end;
    share.computed += end - start;
    share.longest_slice = std::max(end - start, share.longest_slice * 7 / 8);
    if (shares_.size() == 1) return;
    share.used = std::max(share.used, front_ - kLately);
    front_ = std::max(front_, share.used);
    share.used += end - start;
  }

 private:
  struct Active {
    uint32_t width = 0;
    size_t jobs = 0;
    uint64_t bytes = 0;
    bool has_bulky = false;

    /// Returns whether it may compute beside those before it.
    bool admit(const Share& share, bool is_active) {
      const uint64_t own = share.job->memory_bytes();
      if (own >= kBulkyBytes) return share.computed < kTurn || !std::exchange(has_bulky, has_bulky || is_active);
      if (jobs >= kEnoughAttempts && bytes >= kEnoughBytes) return false;
      jobs += is_active ? 1 : 0;
      bytes += is_active ? own : 0;
      return true;
    }
  };

  void begin_turn(Instant now) {
    const auto turn = now.time_since_epoch() / kTurn;
    turn_ends_ = Instant((turn + 1) * kTurn);
    std::ranges::sort(shares_, {}, [turn](const Share& share) {
      const uint64_t run = share.job->run_id();
      return std::tuple(share.job->local_rank().count, XXH3_64bits_withSeed(&run, sizeof run, turn));
    });
  }

  std::vector<Share> shares_;
  Duration front_{};  ///< The use of the share that ran last, before it ran.
  Instant turn_ends_;
};

}  // namespace loomsplit::cores
