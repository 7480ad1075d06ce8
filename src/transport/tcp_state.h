#pragma once

#include <cstdint>

#include "base/time.h"

namespace loomsplit::transport {

/// What the kernel knows of a connection. The counts are of segments so far, and wrap around.
struct TcpState {
  bool outstanding = false;  ///< Some bytes are not yet acknowledged.
  uint32_t losses = 0;
  uint32_t delivered = 0;
  uint32_t arrivals = 0;  ///< Bare acknowledgements too.
  uint32_t arrivals_after_gaps = 0;
  Duration round_trip{};
  Duration least_round_trip{};
};

/// All zero for a broken socket.
TcpState tcp_state_of(int socket);

}  // namespace loomsplit::transport
