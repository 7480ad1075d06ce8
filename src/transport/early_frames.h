#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/time.h"
#include "transport/frame.h"

namespace loomsplit::transport {

/// Frames for communicators that aren't open: kept if the communicator is yet to come, and dropped if it is over.
class EarlyFrames {
 public:
  struct Frame {
    uint64_t from = 0;  ///< An incarnation.
    FrameHeader header;
    Bytes body;
  };

  void add(uint64_t from, const FrameHeader& header, ByteView body);
  std::vector<Frame> take(AttemptKey key);

  /// Only the latest attempts are remembered. Frames for older ones are kept until they expire.
  void end(AttemptKey key);
  bool ended(AttemptKey key) const;

  /// Ends the attempts whose first frame came before `limit`.
  void expire(Instant limit);

 private:
  struct Waiting {
    Instant since = Clock::now();
    std::vector<Frame> frames;
  };

  std::map<AttemptKey, Waiting> waiting_;
  std::deque<AttemptKey> ended_;  ///< Latest first.
};

}  // namespace loomsplit::transport
