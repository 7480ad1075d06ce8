#pragma once

#include <deque>
#include <map>

#include "protocol/to_scheduler.h"

namespace loomsplit::worker {

/// Once a run's log is full, the scheduler keeps only samples, so most values needn't reach it.
///
/// Of each operation's values this passes on ever fewer, and the latest few. The very latest would not do, since it may
/// lie past a failure.
class LogThinner {
 public:
  using Values = std::vector<protocol::LoggedValue>;

  void add(protocol::LoggedValue value, Values& out);
  /// Before the attempt vouches for all that it has logged.
  void flush(Values& out);

 private:
  struct Stream {
    std::deque<protocol::LoggedValue> latest;
    uint64_t seen = 0;
    uint32_t skipped = 0;
  };

  std::map<NodeId, Stream> streams_;
};

}  // namespace loomsplit::worker
