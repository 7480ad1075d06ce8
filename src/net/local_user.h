#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>

#include "base/error.h"
#include "net/address.h"

namespace loomsplit::net {

/// Names a Unix socket that has no file, and takes no port. A channel to it needs no TLS.
inline Address within_machine(const std::string& name, uint16_t number) { return {"@" + name, number}; }
inline bool is_within_machine(const Address& address) { return address.host.starts_with('@'); }

/// The user who holds the other end of a connection, by the kernel's word. Gives nothing if that end is closed or
/// on another machine. Throws `unavailable` if the kernel won't say.
std::optional<uid_t> user_at_other_end(int socket);

/// The same for a connector, whose connection may still wait to be accepted.
std::optional<uid_t> user_who_serves(int socket);

/// Whether the connection may end on this machine, under whatever name that was reached.
bool may_be_local(int socket);

struct ForeignServer : Error {
  using Error::Error;
};

/// Without TLS, only the kernel can tell who listens, and any user may take a port such as the default one. Throws
/// `ForeignServer`, which is `invalid`, unless it is this user or root, and `unavailable` if it is nobody.
void check_local_server(int socket, std::string_view address);

}  // namespace loomsplit::net
