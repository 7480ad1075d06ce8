// The few system calls that the rest of the transport shares. Failures throw `ErrorKind::unavailable`.
#pragma once

#include <cerrno>
#include <cstdint>

#include "base/file.h"
#include "base/system.h"

namespace loomsplit::transport {

inline int checked(int result, const char* action) {
  if (result < 0) fail_with_errno(action);
  return result;
}

inline bool would_block() { return errno == EAGAIN || errno == EINTR; }

/// Anonymous and of a fixed size, so nothing is left behind and no mapping can lose its pages.
Descriptor make_shared_memory(const char* name, size_t bytes);
void* map_shared_memory(const Descriptor& memory, size_t bytes);

Descriptor make_event();
void raise_event(const Descriptor& event);

/// Local sockets are non-blocking, and have abstract names, which vanish with their process.
Descriptor listen_local(uint64_t incarnation);
/// Equal for the processes of a machine that can reach each other's local sockets.
uint64_t local_domain();
/// Empty if no connection is waiting.
Descriptor accept_local(const Descriptor& listener);
/// Empty if no such process listens in this machine's network namespace.
Descriptor dial_local(uint64_t incarnation);

/// Sends one byte with a descriptor attached.
void send_with_fd(int socket, char byte, const Descriptor& attached);
enum class Arrival : uint8_t { nothing_yet, byte, end };
Arrival receive_with_fd(int socket, char& byte, Descriptor& attached);

}  // namespace loomsplit::transport
