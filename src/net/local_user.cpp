#include "net/local_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/file.h"
#include "base/system.h"

namespace loomsplit::net {
namespace {

/// Returns the address's family, or `AF_UNSPEC` if the connection is gone.
uint8_t read_name(int socket, decltype(&::getsockname) get_name, __be32 (&host)[4], __be16& port) {
  union {
    sockaddr any;
    sockaddr_in v4;
    sockaddr_in6 v6;
  } name{};
  socklen_t size = sizeof name;
  if (get_name(socket, &name.any, &size) != 0) return AF_UNSPEC;
  if (name.any.sa_family == AF_INET) {
    host[0] = name.v4.sin_addr.s_addr;
    port = name.v4.sin_port;
  } else {
    std::memcpy(host, &name.v6.sin6_addr, sizeof host);
    port = name.v6.sin6_port;
  }
  return name.any.sa_family;
}

enum class Sought : uint8_t { other_end, listener };

std::optional<uid_t> owner_of(Sought sought, int socket) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_protocol = IPPROTO_TCP, .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  inet_diag_sockid& wanted = question.body.id;
  if (sought == Sought::other_end) read_name(socket, ::getsockname, wanted.idiag_dst, wanted.idiag_dport);
  question.body.sdiag_family = read_name(socket, ::getpeername, wanted.idiag_src, wanted.idiag_sport);
  if (question.body.sdiag_family == AF_UNSPEC) return std::nullopt;

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  // The kernel has answered by the time that `send` returns.
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel || ::send(kernel.get(), &question, sizeof question, 0) < 0 ||
      ::recv(kernel.get(), &answer, sizeof answer, 0) < 0) {
    fail_with_errno("ask the kernel whose connection this is");
  }
  // A closed socket has no inode and passes for root's. For one that is gone, a listener on its port is described.
  const inet_diag_msg& found = answer.body;
  if (answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || found.idiag_inode == 0) return std::nullopt;
  if ((found.idiag_state == TCP_LISTEN) != (sought == Sought::listener)) return std::nullopt;
  return found.idiag_uid;
}

}  // namespace

std::optional<uid_t> user_at_other_end(int socket) {
  int family = AF_UNSPEC;
  socklen_t size = sizeof family;
  ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &size);
  if (family != AF_UNIX) return owner_of(Sought::other_end, socket);
  ucred peer{};
  size = sizeof peer;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    fail_with_errno("ask the kernel whose connection this is");
  return peer.uid;
}

std::optional<uid_t> user_who_serves(int socket) {
  const std::optional<uid_t> acceptor = user_at_other_end(socket);
  return acceptor ? acceptor : owner_of(Sought::listener, socket);
}

bool may_be_local(int socket) {
  __be32 own[4]{}, peer[4]{};
  __be16 port = 0;
  read_name(socket, ::getsockname, own, port);
  const uint8_t family = read_name(socket, ::getpeername, peer, port);
  if (family == AF_UNSPEC || std::ranges::equal(own, peer)) return true;
  const bool is_mapped = family == AF_INET6 && peer[0] == 0 && peer[1] == 0 && peer[2] == htonl(0xffff);
  return (family == AF_INET || is_mapped) && ntohl(peer[is_mapped ? 3 : 0]) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

void check_local_server(int socket, std::string_view address) {
  const std::optional<uid_t> user = user_who_serves(socket);
  if (!user) fail(ErrorKind::unavailable, "no process of this machine holds the other end");
  if (*user == ::geteuid() || *user == 0) return;
  throw ForeignServer(
      ErrorKind::invalid,
      fmt::format("another user ({}) listens on {}, so nothing was sent: give your own cluster's URL", *user, address));
}

}  // namespace loomsplit::net
