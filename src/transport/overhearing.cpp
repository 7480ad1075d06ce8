#include "transport/overhearing.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "transport/frame.h"

namespace loomsplit::transport {
namespace {

/// Of one socket in a dump.
Duration time_since_arrival(const nlmsghdr& message) {
  const size_t start = NLMSG_SPACE(sizeof(inet_diag_msg));
  auto left = static_cast<ssize_t>(message.nlmsg_len - start);
  for (const auto* field = reinterpret_cast<const rtattr*>(reinterpret_cast<const char*>(&message) + start);
       RTA_OK(field, left); field = RTA_NEXT(field, left)) {
    if (field->rta_type != INET_DIAG_INFO) continue;
    tcp_info info{};
    std::memcpy(&info, RTA_DATA(field), std::min<size_t>(sizeof info, RTA_PAYLOAD(field)));
    return std::chrono::milliseconds(std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv));
  }
  return Duration::max();
}

std::set<Bytes> addresses_heard(sa_family_t family, Duration lately) {
  struct Request {
    nlmsghdr header{sizeof(Request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP};
    inet_diag_req_v2 sockets;
  };
  const Request request{.sockets = {.sdiag_family = static_cast<uint8_t>(family),
                                    .sdiag_protocol = IPPROTO_TCP,
                                    .idiag_ext = 1U << (INET_DIAG_INFO - 1),
                                    .idiag_states = 1U << TCP_ESTABLISHED}};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  std::set<Bytes> addresses;
  if (send(kernel.get(), &request, sizeof request, 0) < 0) return addresses;
  alignas(nlmsghdr) std::array<char, 32 << 10> buffer;
  for (ssize_t left = 0; (left = recv(kernel.get(), buffer.data(), buffer.size(), 0)) > 0;) {
    for (auto* message = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(message, left);
         message = NLMSG_NEXT(message, left)) {
      if (message->nlmsg_type != SOCK_DIAG_BY_FAMILY || time_since_arrival(*message) > lately) continue;
      const ByteView address = bytes_of(static_cast<const inet_diag_msg*>(NLMSG_DATA(message))->id.idiag_dst);
      addresses.emplace(address.substr(0, family == AF_INET ? sizeof(in_addr) : sizeof(in6_addr)));
    }
  }
  return addresses;
}

}  // namespace

bool Overhearing::has_heard(const net::Endpoint& machine) {
  const sa_family_t family = machine.storage.ss_family;
  Look& look = looks_[family];
  if (Clock::now() >= look.at + lately_) look = {Clock::now(), addresses_heard(family, lately_)};
  return look.addresses.contains(
      Bytes(family == AF_INET ? bytes_of(reinterpret_cast<const sockaddr_in&>(machine.storage).sin_addr)
                              : bytes_of(reinterpret_cast<const sockaddr_in6&>(machine.storage).sin6_addr)));
}

}  // namespace loomsplit::transport
