#include "transport/link_timer.h"

#include <algorithm>
#include <span>

namespace loomsplit::transport {
namespace {

/// Taken back to back on a new connection.
constexpr size_t kFirstSamples = 3;

}  // namespace

Duration LinkTimer::Samples::add(Duration sample) {
  latest_[count_++ % latest_.size()] = sample;
  return std::ranges::min(std::span(latest_).first(std::min(count_, latest_.size())));
}

bool LinkTimer::is_new() const { return round_trips_.count() < kFirstSamples; }

void LinkTimer::train_sent(Instant at) {
  train_ = at;
  train_pongs_ = 0;
}

void LinkTimer::pong(Instant sent, Instant now) {
  if (sent != train_) {
    const Duration least = round_trips_.add(now - sent);
    if (!is_new()) least_.round_trip = least;
  } else if (++train_pongs_ == kTrain) {
    // The sender handles each ping and each pong, so that is two messages apiece.
    const Duration added = trains_.add(now - sent) - least_.round_trip;
    least_.message = std::max(added / (2 * int{kTrain - 1}), Duration{1});
  }
}

}  // namespace loomsplit::transport
