#include "worker/log_thinner.h"

#include <utility>

namespace loomsplit::worker {
namespace {

/// Holds more scalars than a loop has iterations in flight.
constexpr size_t kLatestBytes = 8 << 10;
/// No gap is wider than this fraction of the values so far.
constexpr uint64_t kResolution = 1024;

}  // namespace

void LogThinner::add(protocol::LoggedValue value, Values& out) {
  auto& [latest, seen, skipped] = streams_[value.node];
  latest.push_back(std::move(value));
  ++seen;
  if (latest.size() == 1 || latest.size() * latest.back().bytes() <= kLatestBytes) return;
  if (skipped < seen / kResolution) {
    ++skipped;
  } else {
    out.emplace_back(std::move(latest.front())).skipped = std::exchange(skipped, 0);
  }
  latest.pop_front();
}

void LogThinner::flush(Values& out) {
  for (auto& [node, stream] : streams_) {
    for (protocol::LoggedValue& value : stream.latest)
      out.emplace_back(std::move(value)).skipped = std::exchange(stream.skipped, 0);
    stream.latest.clear();
  }
}

}  // namespace loomsplit::worker
