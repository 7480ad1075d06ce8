// The other ends of connections: certificates for them, and one that sends whatever it is told to.
#pragma once

#include <poll.h>

#include "net/socket.h"
#include "unit/net/helpers.h"

namespace loomsplit::net {

inline const Address kAnyPort{"127.0.0.1", 0};

/// An authority, and a certificate from it for 127.0.0.1 alone.
class Authority {
 public:
  Authority() {
    const std::string command = fmt::format(
        "cd '{0}' && exec 2>/dev/null && {1} -subj /CN=authority -keyout ca.key -out ca.pem && "
        "{1} -subj /CN=machine -keyout key.pem -out certificate.pem -CA ca.pem -CAkey ca.key "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false",
        directory_.path().string(), "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc");
    ensure(std::system(command.c_str()) == 0, "openssl failed");
  }

  TlsFiles files() const {
    return {directory_.path() / "ca.pem", directory_.path() / "certificate.pem", directory_.path() / "key.pem"};
  }

 private:
  ScratchDirectory directory_;
};

class RawPeer {
 public:
  explicit RawPeer(const Address& address)
      : stream_(start_connecting(resolve(address, kPatience)), Side::connector, nullptr) {
    while (stream_.handshake() != Wait::none) await(POLLOUT);
  }

  void send(ByteView bytes) {
    while (!bytes.empty()) {
      await(POLLOUT);
      bytes.remove_prefix(stream_.write_some(bytes).bytes);
    }
  }

  void stop_sending() { ::shutdown(stream_.fd(), SHUT_WR); }

  /// All that arrives until the other side hangs up.
  Bytes read_to_end() {
    Bytes all;
    char buffer[4096];
    while (true) {
      await(POLLIN);
      const ssize_t count = ::recv(stream_.fd(), buffer, sizeof buffer, 0);
      if (count <= 0) return all;
      all.append(buffer, static_cast<size_t>(count));
    }
  }

 private:
  void await(short events) const {
    pollfd entry{.fd = stream_.fd(), .events = events};
    ensure(::poll(&entry, 1, static_cast<int>(kPatience / 1ms)) == 1, "the other side is silent");
  }

  Stream stream_;
};

}  // namespace loomsplit::net
