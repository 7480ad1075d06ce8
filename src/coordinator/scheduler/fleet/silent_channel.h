#pragma once

#include "coordinator/scheduler/records/host.h"

namespace loomsplit::coordinator {

/// After a cut of 2 s, a channel can be silent for 4, since TCP doubles its pauses. Workers wait as long.
constexpr std::chrono::milliseconds kSilenceAfterACut = protocol::kSilenceTimeout * 3 / 2;

/// One spell in which nothing comes from a worker. What becomes of the scheduler's own heartbeats tells a cut that
/// lasts from a channel on which TCP has yet to try again. See journal/cuts-and-crowds.md.
class SilentChannel {
 public:
  SilentChannel(Instant since, Outflow outflow) : since_(since), passed_at_(since), last_(outflow) {}

  void look(Outflow outflow, Instant now) {
    if (outflow.is_reached || outflow.delivered != last_.delivered) passed_at_ = now;
    has_healed_ |= outflow.is_reached || (last_.is_stalled && !outflow.is_stalled);
    last_ = outflow;
  }

  Instant since() const { return since_; }
  /// Whether packets still pass both ways. A paused process's machine confirms them too.
  bool is_passable(Instant now) const { return now - passed_at_ <= protocol::kSilenceTimeout; }
  Duration patience() const { return has_healed_ ? kSilenceAfterACut : protocol::kSilenceTimeout; }

 private:
  Instant since_;
  Instant passed_at_;
  Outflow last_;
  bool has_healed_ = false;
};

}  // namespace loomsplit::coordinator
