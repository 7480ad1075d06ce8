// BBR spaces a connection's packets with a timer each, which on a virtual machine can cost more than encrypting them.
// And many such connections overfill a slow link, since they don't slow down for a loss. Those whose users bound what
// is in flight do without. See journal/cheap-losses.md.
#pragma once

namespace loomsplit::net {

/// Takes Reno where the system's algorithm is BBR. Call it before the socket connects or accepts: one that has begun
/// under BBR stays paced.
void avoid_pacing(int socket);

/// Returns to the system's algorithm if the connection loses so many packets that Reno would crawl.
void allow_pacing_if_lossy(int socket);

}  // namespace loomsplit::net
