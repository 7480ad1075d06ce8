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

// Taking a message in costs about what writing it does.
void LinkTimer::ping_written(Duration took) { least_.message = 2 * writes_.add(took); }

void LinkTimer::pong(Duration round_trip) { least_.round_trip = round_trips_.add(round_trip); }

}  // namespace loomsplit::transport
