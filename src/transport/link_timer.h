// Times a link by its pings: one alone gives the round trip, and a train of them what each further message adds.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/time.h"

namespace loomsplit::transport {

struct LinkTimes {
  Duration round_trip{};  ///< Zero until it is known, as is the next.
  Duration message{};
};

class LinkTimer {
 public:
  static constexpr size_t kTrain = 16;

  /// The pings of a train all carry the time at which it began.
  void train_sent(Instant at);
  void pong(Instant sent, Instant now);

  /// Whether more pings are needed for a first estimate.
  bool is_new() const;
  /// The least of the latest samples: the others include time in which one side was busy.
  LinkTimes times() const { return least_; }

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

  Samples round_trips_, trains_;
  LinkTimes least_;
  std::optional<Instant> train_;
  size_t train_pongs_ = 0;
};

}  // namespace loomsplit::transport
