#include "launch/host.h"

#include <poll.h>
#include <sys/un.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <thread>

#include "base/error.h"
#include "net/socket.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

sockaddr* generic(auto& address) { return reinterpret_cast<sockaddr*>(&address); }

}  // namespace

std::string host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  ensure(gethostname(name, HOST_NAME_MAX) == 0, "can't tell this machine's name");
  return name;
}

std::string address_towards(const net::Address& remote) {
  net::Endpoint endpoint = net::resolve(remote, net::kLongestLookup);
  const Descriptor probe(socket(endpoint.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), generic(endpoint.storage), endpoint.size) != 0) {
    fail(ErrorKind::unavailable, "there is no route to {}: {}", remote.host, std::strerror(errno));
  }
  return net::local_address(probe).host;
}

bool refuses_connections(const net::Address& remote) {
  constexpr std::chrono::milliseconds kTimeout{250};
  try {
    net::Endpoint endpoint = net::resolve(remote, kTimeout);
    const Descriptor probe(socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    int error = connect(probe.get(), generic(endpoint.storage), endpoint.size) == 0 ? 0 : errno;
    if (pollfd outcome{probe.get(), POLLOUT}; error == EINPROGRESS && poll(&outcome, 1, kTimeout.count()) > 0) {
      socklen_t size = sizeof error;
      getsockopt(probe.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    }
    return error == ECONNREFUSED;
  } catch (const Error&) {
    return false;
  }
}

PortReservation::PortReservation(const net::Address& address, Duration patience) {
  const Instant deadline = Clock::now() + patience;
  const auto bind_patiently = [&](const Descriptor& socket, const sockaddr* name, socklen_t size) {
    while (bind(socket.get(), name, size) != 0) {
      if (const int error = errno; error != EADDRINUSE || Clock::now() >= deadline) {
        fail(ErrorKind::refused, "can't listen on {}: {}", net::to_string(address), std::strerror(error));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  };
  net::Endpoint endpoint = net::resolve(address, net::kLongestLookup);
  socket_ = Descriptor(socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  bind_patiently(socket_, generic(endpoint.storage), endpoint.size);
  const net::Address bound = net::local_address(socket_);
  port_ = bound.port;

  // Two reservations that name one port don't conflict by themselves. Abstract sockets of the same name do.
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to_n(name.sun_path + 1, sizeof name.sun_path - 1, "loomsplit {}", net::to_string(bound));
  claim_ = Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  bind_patiently(claim_, generic(name), sizeof name);
}

}  // namespace loomsplit::launch
