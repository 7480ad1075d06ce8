// Times a link by its pings: how long the answer takes to come, and how long the ping takes to write.
#pragma once

#include <array>
#include <cstddef>

#include "base/time.h"

namespace loomsplit::transport {

struct LinkTimes {
  Duration round_trip{};  ///< Zero until it is known, as is the next.
  Duration message{};     ///< The processor time that one takes, at both ends together.
};

class LinkTimer {
 public:
  void ping_written(Duration took);
  void pong(Duration round_trip);

  /// Whether more pings are needed for a first estimate.
  bool is_new() const;
  /// The least of the latest samples: the others include time in which one side was busy.
  LinkTimes times() const { return is_new() ? LinkTimes{} : least_; }

 private:
  class Samples {
   public:
    /// Returns the least.
    Duration add(Duration sample);
    size_t count() const { return count_; }

   private:
    std::array<Duration, 8> latest_{};
    size_t count_ = 0;
  };

  Samples round_trips_, writes_;
  LinkTimes least_;
};

}  // namespace loomsplit::transport
