// BBR spaces a connection's packets with a timer each, which on a virtual machine can cost more than encrypting them.
// A connection whose user bounds what is in flight can do without. See journal/cheap-losses.md.
#pragma once

namespace loomsplit::net {

/// Takes Reno where the system's algorithm is BBR. Call it before the socket connects or accepts: one that has begun
/// under BBR stays paced.
void avoid_pacing(int socket);

/// Returns to the system's algorithm, and says so, if the connection loses so many packets that Reno would crawl.
bool allow_pacing_if_lossy(int socket);

}  // namespace loomsplit::net
