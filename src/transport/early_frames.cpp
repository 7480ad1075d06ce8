#include "transport/early_frames.h"

#include <algorithm>

namespace loomsplit::transport {
namespace {

constexpr size_t kRememberedTags = 1024;

}  // namespace

void EarlyFrames::add(uint64_t from, const FrameHeader& header, ByteView body) {
  if (!waiting_.contains(header.key()) && ended(header.key())) return;
  waiting_[header.key()].frames.push_back({from, header, Bytes(body)});
}

std::vector<EarlyFrames::Frame> EarlyFrames::take(AttemptKey key) {
  auto node = waiting_.extract(key);
  return node ? std::move(node.mapped().frames) : std::vector<Frame>();
}

void EarlyFrames::end(AttemptKey key) {
  waiting_.erase(key);
  ended_.push_front(key);
  if (ended_.size() > kRememberedTags) ended_.pop_back();
}

bool EarlyFrames::ended(AttemptKey key) const { return std::ranges::find(ended_, key) != ended_.end(); }

void EarlyFrames::expire(Instant limit) {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto& [key, waiting] = *next++;
    if (waiting.since < limit) end(key);
  }
}

}  // namespace loomsplit::transport
