#include "transport/tcp_state.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace loomsplit::transport {

TcpState tcp_state_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.outstanding = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
          // A repeat that arrived twice was no loss.
          .losses = info.tcpi_total_retrans - std::min(info.tcpi_dsack_dups, info.tcpi_total_retrans),
          .delivered = info.tcpi_delivered,
          .arrivals = info.tcpi_segs_in,
          .arrivals_after_gaps = info.tcpi_rcv_ooopack,
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt)};
}

}  // namespace loomsplit::transport
