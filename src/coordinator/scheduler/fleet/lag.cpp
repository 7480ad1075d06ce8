#include "coordinator/scheduler/fleet/lag.h"

#include <algorithm>
#include <cmath>

namespace loomsplit::coordinator {
namespace {

constexpr double kStep = 1.2, kMostSteps = 10;
/// A machine that lags is also unsteady, and likelier than others to get worse. So it gets less than it can just do.
constexpr double kCaution = 1.3, kLeastHeeded = 1.1;
constexpr double kHalvingSeconds = 20;
constexpr double kSitsOutFrom = 2;
/// For each time that it is slower.
constexpr double kSecondsOut = 60, kMostSecondsOut = 180;
constexpr Duration kForgottenAfter = std::chrono::minutes(10);

}  // namespace

void Lag::note(double times, Instant now) {
  // One that stood still for a moment must not look slow for minutes.
  times = std::min(times, std::pow(kStep, kMostSteps));
  const double kept = std::exp2(-to_seconds(now - noted_) / kHalvingSeconds);
  times_ = std::max({1.0, times, std::lerp(times, times_, kept)});
  const double steps = times_ < kLeastHeeded ? 0 : std::round(kCaution * std::log(times_) / std::log(kStep));
  pace_ = std::pow(kStep, -std::min(steps, kMostSteps));
  sits_out_ = times_ >= kSitsOutFrom;
  noted_ = now;
}

void Lag::fade(Instant now) {
  if (times_ == 1) return;
  if (to_seconds(now - noted_) > std::min(kSecondsOut * (times_ - 1), kMostSecondsOut)) sits_out_ = false;
  if (now - noted_ > kForgottenAfter) *this = {};
}

}  // namespace loomsplit::coordinator
