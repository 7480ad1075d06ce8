#include "transport/weather.h"

#include <utility>

namespace loomsplit::transport {
namespace {

/// More than TCP holds an acknowledgement back.
constexpr Duration kLongQueue = std::chrono::milliseconds(100);
constexpr double kKeptATick = 0.97;
constexpr double kLossyShare = 0.003;

}  // namespace

Weather WeatherGauge::read(const TcpState& now) {
  const TcpState before = std::exchange(last_, now);
  Weather weather{.has_arrivals = now.arrivals != before.arrivals,
                  .is_crowded = now.arrivals_after_gaps != before.arrivals_after_gaps};
  if (now.delivered == before.delivered) {
    last_.losses = before.losses;  // Until something gets through, they may as well be a cut's.
  } else {
    weather.sent = {static_cast<double>(now.losses) - before.losses,
                    static_cast<double>(now.delivered - before.delivered)};
    weather.is_crowded |= weather.sent.lost > 0 || now.round_trip > now.least_round_trip + kLongQueue;
  }
  lately_.add(weather.sent, kKeptATick);
  return weather;
}

bool WeatherGauge::is_lossy() const { return lately_.lost > 1 + kLossyShare * lately_.delivered; }

}  // namespace loomsplit::transport
