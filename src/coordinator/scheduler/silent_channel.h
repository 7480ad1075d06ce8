#pragma once

#include "coordinator/scheduler/host.h"

namespace loomsplit::coordinator {

/// One spell in which nothing comes from a worker. What becomes of the scheduler's own heartbeats tells a cut that
/// lasts from a channel on which TCP has yet to try again. See journal/cuts-and-crowds.md.
class SilentChannel {
 public:
  SilentChannel(Instant since, Outflow outflow) : since_(since), delivered_at_(since), last_(outflow) {}

  void look(Outflow outflow, Instant now) {
    if (outflow.delivered != last_.delivered) delivered_at_ = now;
    has_healed_ = !outflow.is_stalled && (has_healed_ || last_.is_stalled);
    last_ = outflow;
  }

  Instant since() const { return since_; }
  /// Whether packets still pass both ways. A paused process's machine confirms them too.
  bool is_passable(Instant now) const { return now - delivered_at_ <= protocol::kSilenceTimeout; }
  /// After a cut of 2 s, a worker with much to say is silent for over 3, since TCP doubles its pauses.
  Duration patience() const { return protocol::kSilenceTimeout + (has_healed_ ? kAfterACut : Duration{}); }

 private:
  static constexpr Duration kAfterACut = std::chrono::seconds(1);

  Instant since_;
  Instant delivered_at_;
  Outflow last_;
  bool has_healed_ = false;
};

}  // namespace loomsplit::coordinator
