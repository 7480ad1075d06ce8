// Times a block's statements on the threads that run them, for profiles.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <vector>

#include "base/time.h"
#include "tape/tape.h"

namespace loomsplit::tape {

class Stopwatch {
 public:
  using Times = absl::flat_hash_map<NodeId, Duration>;  ///< By `Statement::origin`.

  /// That of one member of a team.
  class alignas(128) Lane {
   public:
    /// Ends the lap before. With `kNoOrigin`, none begins.
    void begin_lap(NodeId origin) {
      if (origin != origin_.load(std::memory_order_relaxed)) change_to(origin);
    }

   private:
    friend class Stopwatch;
    void change_to(NodeId origin);

    Stopwatch* whole_ = nullptr;
    std::atomic<NodeId> origin_ = kNoOrigin;
    Instant began_;
    uint64_t laps_ = 0;
    Times times_;
  };

  /// While it lasts, this thread's statements are timed as that member's. With null, they aren't.
  class Use {
   public:
    Use(Stopwatch* stopwatch, uint32_t member)
        : earlier_(std::exchange(lane_, stopwatch != nullptr ? &stopwatch->lanes_[member] : nullptr)) {}
    Use(const Use&) = delete;
    ~Use() { lane_ = earlier_; }

   private:
    Lane* earlier_;
  };

  struct Reading {
    Times times;        ///< Each is the longest that any member took, since they work side by side.
    uint64_t laps = 0;  ///< The most of any member.
  };

  explicit Stopwatch(uint32_t members);

  /// These two are this thread's, or null.
  static Lane* lane() { return lane_; }
  static Stopwatch* in_use() { return lane_ != nullptr ? lane_->whole_ : nullptr; }

  /// Once the block has ended. It starts again from nothing.
  Reading take();
  /// Any thread: a statement that is under way, if there is one.
  NodeId under_way() const;

 private:
  static inline constinit thread_local Lane* lane_ = nullptr;

  std::vector<Lane> lanes_;
};

}  // namespace loomsplit::tape
