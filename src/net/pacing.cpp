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

constexpr int64_t kLeastLosses = 64, kSegmentsForALoss = 50;
constexpr uint32_t kLeastQueueUs = 5000;

std::string algorithm_of(int socket) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data();
}

void set_algorithm(int socket, const std::string& name) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

bool is_bbr(const std::string& name) { return name.starts_with("bbr"); }

void leave_bbr(int socket) {
  if (is_bbr(algorithm_of(socket))) set_algorithm(socket, "reno");
}

}  // namespace

void avoid_pacing(int socket) { leave_bbr(socket); }

void suit_algorithm_to_losses(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // A machine that stands still for a moment gets repeats of what wasn't lost.
  const int64_t losses = int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups;
  if (losses < kLeastLosses || losses * kSegmentsForALoss < info.tcpi_data_segs_out) return;
  if (info.tcpi_rtt > info.tcpi_min_rtt + kLeastQueueUs) return leave_bbr(socket);
  const Descriptor fresh(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (const std::string usual = algorithm_of(fresh.get()); is_bbr(usual)) set_algorithm(socket, usual);
}

}  // namespace loomsplit::net
