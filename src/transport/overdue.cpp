#include "transport/overdue.h"

#include <algorithm>
#include <utility>

namespace loomsplit::transport {
namespace {

/// On a sound link, the next iteration's packet or an answer should come first.
constexpr int kRoundTripsWhenSound = 4, kGapsWhenSound = 2;
/// By then the peer has acknowledged it even with nothing to say.
constexpr Duration kLongestHeldAck = std::chrono::milliseconds(50);
/// A long gap is remembered for about so many packets.
constexpr int kGapMemory = 16;
/// TCP allows a quarter of a round trip for reordering, so an earlier nudge would only start another of its timers.
constexpr int kShareWhenWary = 3;
constexpr Duration kShortestRoundTrip = std::chrono::microseconds(200);
/// Nudging every packet pays if more than about one in this many is lost.
constexpr uint32_t kWaryPackets = 500;
/// A nudge, its acknowledgement or the repeat can be lost too.
constexpr uint32_t kMostNudges = 4;

}  // namespace

void Overdue::packet_sent(Instant now, Duration round_trip) {
  round_trip = std::max(round_trip, kShortestRoundTrip);
  const Duration gap = now - std::exchange(last_sent_, now).value_or(now);
  longest_gap_ = std::clamp(gap, longest_gap_ - longest_gap_ / kGapMemory, kLongestHeldAck / kGapsWhenSound);
  const Duration wait = wary_packets_ > 0 ? round_trip / kShareWhenWary
                                          : std::max(kRoundTripsWhenSound * round_trip, kGapsWhenSound * longest_gap_);
  wary_packets_ -= std::min(wary_packets_, 1U);
  due_ = now + wait;
  pause_ = std::max(wait, 2 * round_trip);
  nudges_left_ = kMostNudges;
}

bool Overdue::wants_nudge(Instant now, const TcpState& state) {
  if (std::exchange(losses_, state.losses) < state.losses) wary_packets_ = kWaryPackets;
  if (!state.outstanding || nudges_left_ == 0) {
    due_ = Instant::max();
    return false;
  }
  --nudges_left_;
  due_ = now + std::exchange(pause_, 2 * pause_);
  return true;
}

}  // namespace loomsplit::transport
