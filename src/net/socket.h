// Non-blocking TCP sockets, with or without TLS, for any event loop. All are close-on-exec, have TCP_NODELAY and
// raise no SIGPIPE. Failures throw `unavailable`, or `denied` if a certificate is rejected.
#pragma once

#include <sys/socket.h>

#include <memory>
#include <span>
#include <stop_token>

#include "base/file.h"
#include "base/time.h"
#include "net/credentials.h"

struct ssl_st;  // OpenSSL's SSL

namespace loomsplit::net {

/// An address whose name has been looked up.
struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = 0;
};

/// For a process that can't start without the answer. Each name server that is down takes 5 s of it, by default.
constexpr Duration kLongestLookup = std::chrono::seconds(30);

/// Blocks only if the host is a name other than "localhost". `turn` picks among its addresses, IPv4 first.
/// If the name server is slow or fails, its last answer serves, even one that came too late for its own call.
Endpoint resolve(const Address& address, Duration timeout, const std::stop_token& stop = {}, size_t turn = 0);
/// Never blocks, and so gives nothing for such a name.
std::optional<Endpoint> resolve_at_once(const Address& address);

/// How often this process has seen the host's name pass to other addresses. A connection from before that may lead to a
/// machine that has been replaced. It looks the name up at most once a second, and seldom while that is slow.
uint64_t moves_of(const Address& address);
/// Whether the name no longer has an endpoint that `resolve` once gave. It looks the name up as `moves_of` does.
bool leads_elsewhere(const Address& address, const Endpoint& earlier);

struct Listener {
  Descriptor socket;
  Address address;  ///< With the real port, if 0 was asked for.
};

Listener listen_on(const Address& address);

/// This end of a socket, or an empty host if the system won't say.
Address local_address(const Descriptor& socket);

/// The next waiting connection, or an empty descriptor if there is none. Throws if descriptors have run out.
Descriptor accept_from(const Listener& listener);

/// Starts to connect. `Stream::handshake` finishes it. For `unpaced`, see `avoid_pacing`.
Descriptor start_connecting(const Endpoint& endpoint, bool unpaced = false);

/// Makes the connection fail once the other machine has taken nothing for 4 s. TCP would double its pauses, and so stay
/// silent after a cut for as long as the cut lasted. Only for peers that always read.
void end_if_unreachable(const Descriptor& socket);

/// Otherwise the system goes on sending what nobody waits for, over a link that others need.
void discard_unsent_at_close(int socket);

/// What `poll` must report before a call that made no progress is worth repeating.
enum class Wait : uint8_t { none, readable, writable };

struct Transfer {
  size_t bytes = 0;
  Wait wait = Wait::none;  ///< Set only if `bytes` is 0. A read with neither has met the end of the stream.
};

/// One connection. Not thread-safe.
class Stream {
 public:
  /// `tls` may be null. A connector that gives an `expected_host` accepts only a certificate for that name or address.
  Stream(Descriptor socket, Side side, ssl_ctx_st* tls, const std::string& expected_host = {});

  int fd() const { return socket_.get(); }
  /// The other end, or an empty host if it is gone.
  Address peer() const;

  /// Finishes connecting, and the TLS handshake. Repeat until it returns `Wait::none`.
  Wait handshake();
  bool is_connecting() const { return connecting_; }
  /// After a handshake in mutual TLS.
  Holder holder() const;
  /// After a handshake in TLS: bytes that both ends of this connection have, and no other. A relay can't pass them on.
  Bytes binding() const;
  /// TLS takes several records from the system at once, where it makes two calls for each.
  void read_ahead();
  /// Whether TLS has taken bytes that are yet to be read.
  bool holds_unread() const;
  /// TLS may hold bytes that `poll` can't see, so read until told to wait.
  Transfer read_some(std::span<char> buffer);
  /// After a wait, offer the same bytes again. They may have moved, and more may follow them.
  Transfer write_some(ByteView bytes);
  /// In TLS, for a caller that writes to `fd` by itself: appends the records of these bytes. All of those must leave,
  /// in their order, before anything else is written.
  void seal(ByteView bytes, Bytes& records);

 private:
  Transfer outcome_of_tls(int result, size_t bytes);

  Descriptor socket_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> tls_;
  bool connecting_;
};

}  // namespace loomsplit::net
