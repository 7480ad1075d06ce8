#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/un.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/sleep.h"
#include "base/system.h"
#include "net/local_user.h"
#include "net/pacing.h"

namespace loomsplit::net {
namespace {

constexpr Duration kWaitForNews = std::chrono::milliseconds(500);

const sockaddr* raw(const Endpoint& endpoint) { return reinterpret_cast<const sockaddr*>(&endpoint.storage); }

void set_option(const Descriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

void tune(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // A connection with little under way repeats a lost segment at a steady pace. Doubling pauses soon pass for silence.
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // An idle connection to a machine that lost power ends after about a minute.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

Descriptor open_socket(const Endpoint& endpoint) {
  Descriptor socket(::socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) fail_with_errno("open a socket");
  return socket;
}

/// Gives the host's addresses, IPv4 first. Returns getaddrinfo's code.
int look_up(const std::string& host, int flags, std::vector<Endpoint>& endpoints) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int code = ::getaddrinfo(host == "localhost" ? "127.0.0.1" : host.c_str(), nullptr, &hints, &found))
    return code;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next)
    std::memcpy(&endpoints.emplace_back(Endpoint{.size = each->ai_addrlen}).storage, each->ai_addr, each->ai_addrlen);
  ::freeaddrinfo(found);
  std::ranges::stable_partition(endpoints, [](const Endpoint& each) { return each.storage.ss_family == AF_INET; });
  return 0;
}

Endpoint with_port(Endpoint endpoint, uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in&>(endpoint.storage).sin_port = htons(port);
  return endpoint;
}

bool is_same(const Endpoint& one, const Endpoint& other) {
  return one.size == other.size && std::memcmp(raw(one), raw(other), one.size) == 0;
}

/// The latest answer for each name, however late it came. Thread-safe.
class KnownHosts {
 public:
  /// Never destroyed, since lookups may outlive `main`.
  static KnownHosts& get() {
    static auto* const hosts = new KnownHosts;
    return *hosts;
  }

  /// Returns getaddrinfo's code. Only an answer replaces the last one: in an outage, systemd's resolver can say that a
  /// name doesn't exist.
  int refresh(const std::string& host) {
    std::vector<Endpoint> found;
    const int code = look_up(host, 0, found);
    const std::lock_guard lock(mutex_);
    if (code != 0) return code;
    Host& known = hosts_[host];
    const bool stays = std::ranges::find_first_of(found, known.endpoints, is_same) != found.end();
    known.moves += !known.endpoints.empty() && !stays;
    known.endpoints = std::move(found);
    return code;
  }

  std::optional<Endpoint> find(const std::string& host, size_t turn) {
    const std::lock_guard lock(mutex_);
    const std::vector<Endpoint>& known = hosts_[host].endpoints;
    return known.empty() ? std::nullopt : std::optional(known[turn % known.size()]);
  }

  bool has(const Address& address, const Endpoint& endpoint) {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(hosts_[address.host].endpoints, [&](const Endpoint& known) {
      return is_same(with_port(known, address.port), endpoint);
    });
  }

  /// Nothing if it is time to look again.
  std::optional<uint64_t> moves_of(const std::string& host) {
    const std::lock_guard lock(mutex_);
    const Host& known = hosts_[host];
    return Clock::now() < known.next_look ? std::optional(known.moves) : std::nullopt;
  }

  uint64_t trust_moves_until(const std::string& host, Instant next_look) {
    const std::lock_guard lock(mutex_);
    Host& known = hosts_[host];
    known.next_look = next_look;
    return known.moves;
  }

 private:
  struct Host {
    std::vector<Endpoint> endpoints;
    uint64_t moves = 0;
    Instant next_look;
  };

  std::mutex mutex_;
  std::map<std::string, Host> hosts_;
};

Address address_of(int fd, int (*get_name)(int, sockaddr*, socklen_t*)) {
  Endpoint endpoint{.size = sizeof endpoint.storage};
  char host[NI_MAXHOST];
  char port[NI_MAXSERV];
  if (get_name(fd, reinterpret_cast<sockaddr*>(&endpoint.storage), &endpoint.size) != 0 ||
      endpoint.storage.ss_family == AF_UNIX ||
      ::getnameinfo(raw(endpoint), endpoint.size, host, sizeof host, port, sizeof port,
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host, static_cast<uint16_t>(std::stoi(port))};
}

Endpoint unix_endpoint(const Address& address) {
  const std::string name = to_string(address);
  Endpoint endpoint{.size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + name.size())};
  auto& named = reinterpret_cast<sockaddr_un&>(endpoint.storage);
  require(name.size() <= sizeof named.sun_path, "the address {} is too long", name);
  named.sun_family = AF_UNIX;
  name.copy(&named.sun_path[1], name.size(), 1);  // A first byte of 0 says that it has no file.
  return endpoint;
}

}  // namespace

std::optional<Endpoint> resolve_at_once(const Address& address) {
  if (is_within_machine(address)) return unix_endpoint(address);
  std::vector<Endpoint> found;
  if (look_up(address.host, AI_NUMERICHOST, found) != 0) return std::nullopt;
  return with_port(found.front(), address.port);
}

Endpoint resolve(const Address& address, Duration timeout, const std::stop_token& stop, size_t turn) {
  if (const auto endpoint = resolve_at_once(address)) return *endpoint;

  KnownHosts& known = KnownHosts::get();
  if (known.find(address.host, turn)) timeout = std::min(timeout / 2, kWaitForNews);

  // getaddrinfo has no deadline, so it gets a thread that can be left behind.
  struct Answer {
    std::stop_source arrival;
    std::atomic<int> code = EAI_AGAIN;
  };
  const auto answer = std::make_shared<Answer>();
  std::thread([host = address.host, answer] {
    answer->code = KnownHosts::get().refresh(host);
    answer->arrival.request_stop();
  }).detach();
  const std::stop_callback on_stop(stop, [&] { answer->arrival.request_stop(); });
  sleep_for(timeout, answer->arrival.get_token());
  if (const auto endpoint = known.find(address.host, turn)) return with_port(*endpoint, address.port);
  fail(ErrorKind::unavailable, "can't look up the host '{}': {}", address.host, ::gai_strerror(answer->code));
}

uint64_t moves_of(const Address& address) {
  KnownHosts& known = KnownHosts::get();
  if (const std::optional<uint64_t> moves = known.moves_of(address.host)) return *moves;
  const Instant start = Clock::now();
  if (known.find(address.host, 0)) resolve(address, 2 * kWaitForNews);
  const Duration rest = std::max<Duration>(std::chrono::seconds(1), 20 * std::min(Clock::now() - start, kWaitForNews));
  return known.trust_moves_until(address.host, start + rest);
}

bool leads_elsewhere(const Address& address, const Endpoint& earlier) {
  return moves_of(address) > 0 && !KnownHosts::get().has(address, earlier);
}

Listener listen_on(const Address& address) {
  raise_descriptor_limit();
  const Endpoint endpoint = resolve(address, kLongestLookup);
  Descriptor socket = open_socket(endpoint);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), raw(endpoint), endpoint.size) != 0 || ::listen(socket.get(), SOMAXCONN) != 0) {
    const char* reason = std::strerror(errno);
    fail(ErrorKind::unavailable, "can't listen on {}: {}", to_string(address), reason);
  }
  const uint16_t port = address.port != 0 ? address.port : local_address(socket).port;
  return {std::move(socket), {address.host, port}};
}

Address local_address(const Descriptor& socket) { return address_of(socket.get(), ::getsockname); }

Descriptor accept_from(const Listener& listener) {
  Descriptor socket(::accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket) {
    tune(socket);
  } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    fail_with_errno("accept a connection");
  }
  return socket;
}

void end_if_unreachable(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 4000);
  // For when it is the answer that was lost.
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

void discard_unsent_at_close(int socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

Descriptor start_connecting(const Endpoint& endpoint, bool unpaced) {
  Descriptor socket = open_socket(endpoint);
  tune(socket);
  if (unpaced) avoid_pacing(socket.get());
  // Without this, a connection that happened to get a restarting server's port would keep the server from listening.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::connect(socket.get(), raw(endpoint), endpoint.size) != 0 && errno != EINPROGRESS) {
    fail_with_errno("connect");
  }
  return socket;
}

Address Stream::peer() const { return address_of(fd(), ::getpeername); }

}  // namespace loomsplit::net
