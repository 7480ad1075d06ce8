// TCP finds a lost segment by those that follow it. The last packet before a wait has none, so it would cost a timer of
// 200 ms. This says when to send an empty frame after it, whose acknowledgement shows the gap.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "transport/tcp_state.h"

namespace loomsplit::transport {

class Overdue {
 public:
  void packet_sent(Instant now, Duration round_trip);

  /// When `wants_nudge` is next worth asking.
  Instant due() const { return due_; }
  bool wants_nudge(Instant now, const TcpState& state);

 private:
  Instant due_ = Instant::max();
  Duration pause_{};  ///< Between the next nudge and the one after it.
  std::optional<Instant> last_sent_;
  Duration longest_gap_{};  ///< Between two packets, lately.
  uint32_t nudges_left_ = 0;
  uint32_t losses_ = 0;
  uint32_t wary_packets_ = 0;  ///< How many more are followed at once, unless there is another loss.
};

}  // namespace loomsplit::transport
