#pragma once

#include <deque>
#include <map>

#include "coordinator/scheduler/records/host.h"

namespace loomsplit::coordinator {

/// Bounds the logged values of all runs in the scheduler's memory. A worker sends more only once it is answered, and
/// runs that have much that isn't stored take turns at being answered. So a run logs no faster than the store takes it.
class LogTurns {
 public:
  static constexpr uint64_t kLittleBytes = 4 << 20;
  static constexpr uint64_t kMostStoringBytes = 64 << 20;
  static constexpr size_t kRunsAtOnce = 2;
  /// Values may wait for hours for an earlier loop, while more are sent and dropped. So a turn ends after this long,
  /// unless a large value is coming in.
  static constexpr Duration kTurn = std::chrono::seconds(2);

  struct Unsaved {
    uint64_t held = 0;     ///< Not yet in the log.
    uint64_t storing = 0;  ///< In it, and on their way to the store.
    bool awaits_pieces = false;
    bool is_crowded = false;  ///< Held values will soon have to be dropped, and computed again.
    /// Workers would have to drop values before they get receipts, and no other scheduler could then adopt the run.
    /// That doesn't hold up a run that must leave, whose last checkpoint comes behind its values.
    bool awaits_receipts = false;
  };

  void owe(ChannelId channel, const protocol::LogHeard& answer) { owed_.emplace_back(channel, answer); }

  /// `unsaved_of` takes a run's id.
  void answer(Host& host, Instant now, const auto& unsaved_of) {
    const auto is_little = [](const Unsaved& bytes) { return bytes.held + bytes.storing <= kLittleBytes; };
    std::erase_if(turns_, [&](const auto& turn) {
      const Unsaved bytes = unsaved_of(turn.first);
      return is_little(bytes) || (now - turn.second > kTurn && bytes.storing <= kLittleBytes);
    });
    std::erase_if(crowded_since_, [&](const auto& run) { return !unsaved_of(run.first).is_crowded; });
    for (const auto& [channel, heard] : std::exchange(owed_, {})) {
      const RunId run = heard.attempt.run;
      if (const Unsaved bytes = unsaved_of(run); !is_little(bytes) || bytes.awaits_receipts) {
        if (must_slow_down(run, bytes, now) || (!turns_.contains(run) && turns_.size() == kRunsAtOnce)) {
          owe(channel, heard);
          continue;
        }
        Instant& busy = turns_.try_emplace(run, now).first->second;
        if (bytes.awaits_pieces && heard.bytes >= protocol::kLogPieceBytes) busy = now;
      }
      host.send(channel, heard);
    }
  }

 private:
  /// Held values mostly wait only for a worker's next report. But they may wait for work that this would hold up.
  bool must_slow_down(RunId run, const Unsaved& bytes, Instant now) {
    if (bytes.storing > kMostStoringBytes || bytes.awaits_receipts) return true;
    return bytes.is_crowded && now - crowded_since_.try_emplace(run, now).first->second < kTurn;
  }

  std::map<RunId, Instant> crowded_since_;
  std::deque<std::pair<ChannelId, protocol::LogHeard>> owed_;
  std::map<RunId, Instant> turns_;  ///< When each began, or last got a full piece of a large value.
};

}  // namespace loomsplit::coordinator
