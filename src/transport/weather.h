// What TCP's own counts say of the way between two machines.
#pragma once

#include "transport/tcp_state.h"

namespace loomsplit::transport {

/// Segments that were sent, of which the older count for less.
struct LossCount {
  double lost = 0;
  double delivered = 0;

  void add(const LossCount& newer, double kept = 1) {
    *this = {kept * lost + newer.lost, kept * delivered + newer.delivered};
  }
};

/// Of one connection, in one tick.
struct Weather {
  bool has_arrivals = false;
  bool is_crowded = false;  ///< Packets got through, but late, or after others were lost.
  LossCount sent;
};

class WeatherGauge {
 public:
  Weather read(const TcpState& now);
  /// The next state is of another connection.
  void restart_counts() { last_ = {}; }
  /// Over the last several seconds.
  bool is_lossy() const;

 private:
  TcpState last_;
  LossCount lately_;
};

}  // namespace loomsplit::transport
