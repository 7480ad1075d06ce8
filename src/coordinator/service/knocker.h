#pragma once

#include <map>
#include <string>

#include "net/socket.h"

namespace loomsplit::coordinator {

/// Tells whether machines answer bare connections, which wait for none of TCP's pauses. It never blocks.
class Knocker {
 public:
  /// Whether the last knock at that machine was answered. It knocks again every so often, while it is asked.
  bool is_answered(const net::Address& address, Instant now);
  /// Closes what nobody asks about any more.
  void forget_old(Instant now);

 private:
  struct Knock {
    Instant began;
    Descriptor socket;
    bool is_answered = false;
  };

  std::map<std::string, Knock> knocks_;  ///< By host.
};

}  // namespace loomsplit::coordinator
