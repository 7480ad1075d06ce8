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

  /// Past `max_bytes`, the attempts that have waited longest are ended.
  explicit EarlyFrames(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  void add(Frame frame);
  std::vector<Frame> take(AttemptKey key);

  /// Drops what a sender has sent in the attempts that it hasn't finished, and so must fail.
  void lose(uint64_t from);

  /// Only the latest attempts are remembered. Frames for older ones are kept until they expire.
  void end(AttemptKey key);
  bool ended(AttemptKey key) const;

  /// Ends the attempts whose first frame came before `limit`.
  void expire(Instant limit);

 private:
  struct Waiting {
    Instant since = Clock::now();
    std::vector<Frame> frames;
    uint64_t bytes = 0;
  };

  static void drop(Waiting& waiting, uint64_t from);
  uint64_t bytes() const;

  const uint64_t max_bytes_;
  std::map<AttemptKey, Waiting> waiting_;
  std::deque<AttemptKey> ended_;  ///< Latest first.
};

}  // namespace loomsplit::transport
