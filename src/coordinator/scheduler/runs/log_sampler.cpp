#include "coordinator/scheduler/runs/log_sampler.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

/// Samples are written again with each save. A stream's share holds about as many scalars as a plot has pixels.
constexpr uint64_t kMaxBytes = 1 << 20;
constexpr uint64_t kMaxStreamBytes = 128 << 10;
constexpr size_t kMaxStreams = 64;
constexpr uint64_t kMaxHeldBytes = 4 << 20;

/// Keeps the first and the last.
void double_stride(StreamSamples& stream) {
  stream.stride *= 2;
  std::vector<LogSample> fewer;
  for (LogSample& sample : stream.samples) {
    if (fewer.empty() || sample.index - fewer.back().index >= stream.stride || &sample == &stream.samples.back())
      fewer.push_back(std::move(sample));
  }
  stream.samples = std::move(fewer);
}

}  // namespace

void LogSampler::add(plan::Moment moment, const LogStream& stream, Path place, LogEntry entry, uint32_t skipped) {
  if (kept_.streams.size() == kMaxStreams && !kept_.streams.contains(stream)) return;
  if (place <= kept_.streams[stream].latest) return;
  const uint64_t bytes = footprint_of(entry);
  if (held_.try_emplace(std::move(moment), Held{stream, std::move(place), std::move(entry), uint64_t{1} + skipped})
          .second)
    held_bytes_ += bytes;
  if (held_bytes_ > kMaxHeldBytes) thin_held();
}

/// Joins each stream's values in pairs, of which the later stays. Only those that stand for few values are joined, or
/// the oldest would be halved each time.
void LogSampler::thin_held() {
  for (uint64_t most = 2; held_bytes_ > kMaxHeldBytes / 2 && most != 0; most *= 2) {
    std::map<LogStream, decltype(held_)::iterator> previous;
    for (auto held = held_.begin(); held != held_.end(); ++held) {
      const auto earlier = std::exchange(previous.try_emplace(held->second.stream, held).first->second, held);
      if (earlier == held || earlier->second.values + held->second.values > most) continue;
      held->second.values += earlier->second.values;
      held_bytes_ -= footprint_of(earlier->second.entry);
      held_.erase(earlier);
    }
  }
}

void LogSampler::release_before(const plan::Moment& moment) {
  while (!held_.empty() && held_.begin()->first < moment) {
    held_bytes_ -= footprint_of(held_.begin()->second.entry);
    keep(std::move(held_.extract(held_.begin()).mapped()));
  }
}

void LogSampler::keep(Held held) {
  StreamSamples& stream = kept_.streams.at(held.stream);
  std::vector<LogSample>& samples = stream.samples;
  const uint64_t index = (samples.empty() ? 0 : samples.back().index + 1) + held.values - 1;
  const uint64_t room = std::min(kMaxStreamBytes, kMaxBytes / kept_.streams.size()) / footprint_of(held.entry);
  if (samples.size() > 1 && samples.back().index - samples[samples.size() - 2].index < stream.stride)
    samples.pop_back();
  samples.push_back({index, std::move(held.entry)});
  while (samples.size() > std::max<uint64_t>(room, 2)) double_stride(stream);
  stream.latest = std::move(held.place);
  kept_.seen += held.values;
}

}  // namespace loomsplit::coordinator
