// Where the system's TCP algorithm is BBR, some connections do better with Reno, which any user may choose. Under
// another algorithm these change nothing. See journal/cheap-losses.md.
#pragma once

namespace loomsplit::net {

/// BBR spaces packets with a timer each, which on a virtual machine can cost more than encrypting them. It keeps queues
/// short, so only a connection whose user does that should do without. Call this before the socket connects or
/// accepts: one that has begun under BBR stays paced.
void avoid_pacing(int socket);

/// For a connection that loses many packets. Behind a queue it takes Reno, since many that don't slow down starve each
/// other. On a link that loses them anyway it takes BBR, since Reno would crawl.
void suit_algorithm_to_losses(int socket);

}  // namespace loomsplit::net
