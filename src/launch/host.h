// What this machine offers.
#pragma once

#include <cstdint>
#include <string>

#include "base/file.h"
#include "base/time.h"
#include "net/address.h"

namespace loomsplit::launch {

std::string host_name();

/// This machine's address on the route to `remote`. Sends nothing.
std::string address_towards(const net::Address& remote);

/// Whether that machine says at once that nothing listens there. One that is silent may only be slow.
bool refuses_connections(const net::Address& remote);

/// Holds a port without listening on it. The kernel then gives it to no other socket by chance, while a server that
/// names it can still listen there, also after a restart.
class PortReservation {
 public:
  /// Port 0 picks a free one. Throws `refused` if the port is taken, or the address isn't this machine's.
  /// The processes of a supervisor that was just killed keep their ports for a moment, hence the `patience`.
  explicit PortReservation(const net::Address& address, Duration patience = std::chrono::seconds(3));

  uint16_t port() const { return port_; }

 private:
  Descriptor socket_;
  Descriptor claim_;
  uint16_t port_ = 0;
};

}  // namespace loomsplit::launch
