#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"

namespace loomsplit::client {

/// Which coordinator to ask next. Clients start at random unless told, and stay with one that answers. Requests made at
/// once are shared out. Thread-safe.
class Roster {
 public:
  Roster(size_t count, std::optional<size_t> first);

  /// Those that failed lately come last.
  std::vector<size_t> order() const;
  void begin(size_t server);
  void end(size_t server, bool served);

 private:
  struct ServerState {
    size_t busy = 0;
    Instant shunned_until;
  };

  mutable std::mutex mutex_;
  std::vector<ServerState> servers_;
  size_t preferred_;
};

}  // namespace loomsplit::client
