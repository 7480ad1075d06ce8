#include "net/pacing.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <string>

#include "net/socket.h"

namespace loomsplit::net {
namespace {

/// Reno itself causes about a third as many on a full link.
constexpr int64_t kLeastLosses = 64, kSegmentsForALoss = 50;

std::string algorithm_of(int socket) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data();
}

void set_algorithm(int socket, const std::string& name) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

}  // namespace

void avoid_pacing(int socket) {
  if (algorithm_of(socket).starts_with("bbr")) set_algorithm(socket, "reno");
}

void allow_pacing_if_lossy(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // A machine that stands still for a moment gets repeats of what wasn't lost.
  const int64_t losses = int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups;
  if (losses < kLeastLosses || losses * kSegmentsForALoss < info.tcpi_data_segs_out) return;
  if (algorithm_of(socket) != "reno") return;
  const Descriptor fresh(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (const std::string usual = algorithm_of(fresh.get()); usual.starts_with("bbr")) set_algorithm(socket, usual);
}

}  // namespace loomsplit::net
