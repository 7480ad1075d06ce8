#pragma once

#include <sys/types.h>

#include <optional>

namespace loomsplit::net {

/// The user who holds the other end of a TCP connection, by the kernel's word. Gives nothing if that end is closed or
/// on another machine. Throws `unavailable` if the kernel won't say.
std::optional<uid_t> user_at_other_end(int socket);

/// The same for a connector, whose connection may still wait to be accepted.
std::optional<uid_t> user_who_serves(int socket);

}  // namespace loomsplit::net
