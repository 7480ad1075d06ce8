#pragma once

#include <atomic>
#include <optional>

#include "base/file.h"
#include "base/time.h"
#include "net/event_loop.h"

namespace loomsplit::coordinator {

/// Stands still while the network thread is behind with its reading, so that heartbeats which wait unread aren't taken
/// for silence. It finds that out with a probe that queues behind all sockets that are ready. Use it on one thread.
class HearingClock {
 public:
  HearingClock();
  ~HearingClock();

  Instant now();

 private:
  Descriptor probe_;
  Instant probe_sent_;
  std::atomic<bool> answered_ = true;
  std::optional<net::loop::Watch> watch_;
};

}  // namespace loomsplit::coordinator
