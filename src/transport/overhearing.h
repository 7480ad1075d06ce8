#pragma once

#include <map>
#include <set>

#include "base/bytes.h"
#include "net/socket.h"

namespace loomsplit::transport {

/// Asks the kernel from which machines any process here has just had a TCP segment. A worker has only a few of the
/// connections between two machines, and the others' data may fill the way. Not thread-safe.
class Overhearing {
 public:
  explicit Overhearing(Duration lately) : lately_(lately) {}

  /// False too if the kernel won't say.
  bool has_heard(const net::Endpoint& machine);

 private:
  struct Look {
    Instant at;
    std::set<Bytes> addresses;
  };

  Duration lately_;
  std::map<sa_family_t, Look> looks_;
};

}  // namespace loomsplit::transport
