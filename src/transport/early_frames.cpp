#include "transport/early_frames.h"

#include <algorithm>

namespace loomsplit::transport {
namespace {

constexpr size_t kRememberedTags = 1024;

}  // namespace

void EarlyFrames::add(uint64_t from, const FrameHeader& header, ByteView body) {
  if (!waiting_.contains(header.tag()) && ended(header.tag())) return;
  waiting_[header.tag()].frames.push_back({from, header, Bytes(body)});
}

std::vector<EarlyFrames::Frame> EarlyFrames::take(Tag tag) {
  auto node = waiting_.extract(tag);
  return node ? std::move(node.mapped().frames) : std::vector<Frame>();
}

void EarlyFrames::end(Tag tag) {
  waiting_.erase(tag);
  ended_.push_front(tag);
  if (ended_.size() > kRememberedTags) ended_.pop_back();
}

bool EarlyFrames::ended(Tag tag) const { return std::ranges::find(ended_, tag) != ended_.end(); }

void EarlyFrames::expire(Instant limit) {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto& [tag, waiting] = *next++;
    if (waiting.since < limit) end(tag);
  }
}

}  // namespace loomsplit::transport
