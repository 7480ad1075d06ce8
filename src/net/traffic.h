// What the system knows of a TCP connection's bytes. It takes megabytes at once and hands over only what is in order,
// so on a slow or lossy link a process's own reads and writes say little about whether anything moves.
#pragma once

#include <cstdint>

namespace loomsplit::net {

/// All zero for a broken socket. Repeats count for nothing, since a peer that hears nothing sends them too.
struct Traffic {
  uint64_t bytes_received = 0;
  uint32_t received_past_gaps = 0;  ///< Segments that came while an earlier one was missing.
  uint32_t delivered = 0;           ///< Segments that the other machine has confirmed.
  bool has_unsent = false;          ///< Bytes wait for room on the link, or at the other end.
  bool is_stalled = false;          ///< TCP has had to repeat itself, and has had no answer since.
};

Traffic traffic_of(int socket);

}  // namespace loomsplit::net
