#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace loomsplit::cores {

/// Decides when a team's thread leaves its core to another busy program. It makes no system call.
///
/// The system would take each such core at a moment of its own, and the whole team would wait each time. So those
/// threads work in shifts: all sleep through the same part of each period. They have then had less than their share, so
/// the system gives them their cores back at once.
class Shifts {
 public:
  /// Of the thread, since it began.
  struct Usage {
    Duration running{};
    int64_t preemptions = 0;
  };

  /// Periods count from `origin`, which a team's threads share.
  explicit Shifts(Instant origin = {}) : origin_(origin) {}

  /// The thread has taken this long from one look at the clock to the next, without sleeping.
  void note_span(Duration span);
  bool is_review_due() const;
  void review(Instant now, const Usage& usage);

  /// The thread has moved to another core.
  void end() { crowded_until_ = {}; }

  bool is_crowded(Instant now) const { return now < crowded_until_; }
  /// Nothing while it is the thread's turn.
  std::optional<Instant> off_until(Instant now) const;

 private:
  Instant origin_, crowded_until_;
  Duration spell_{};
  Duration awake_{}, in_long_spans_{};  ///< Since the last review.
  Usage reviewed_;
};

}  // namespace loomsplit::cores
