#include "net/traffic.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace loomsplit::net {

Traffic traffic_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_bytes_received, info.tcpi_rcv_ooopack, info.tcpi_delivered, info.tcpi_notsent_bytes > 0,
          info.tcpi_retransmits > 0};
}

}  // namespace loomsplit::net
