#include "transport/early_frames.h"

#include <algorithm>

namespace loomsplit::transport {
namespace {

constexpr size_t kRememberedTags = 1024;

}  // namespace

void EarlyFrames::add(Frame frame) {
  const AttemptKey key = frame.header.key().addressee();
  if (!waiting_.contains(key) && ended(key)) return;
  Waiting& waiting = waiting_[key];
  if (frame.header.kind == FrameKind::withdrawn) return drop(waiting, frame.from);
  waiting.bytes += waiting.frames.emplace_back(std::move(frame)).body.size();
  while (bytes() > max_bytes_)
    end(std::ranges::min_element(waiting_, {}, [](const auto& entry) { return entry.second.since; })->first);
}

void EarlyFrames::lose(uint64_t from) {
  const auto is_goodbye = [from](const Frame& frame) {
    return frame.from == from && frame.header.kind == FrameKind::goodbye;
  };
  for (auto& [key, waiting] : waiting_) {
    if (std::ranges::none_of(waiting.frames, is_goodbye)) drop(waiting, from);
  }
}

void EarlyFrames::drop(Waiting& waiting, uint64_t from) {
  for (const Frame& frame : waiting.frames) waiting.bytes -= frame.from == from ? frame.body.size() : 0;
  std::erase_if(waiting.frames, [from](const Frame& frame) { return frame.from == from; });
}

uint64_t EarlyFrames::bytes() const {
  uint64_t bytes = 0;
  for (const auto& [key, waiting] : waiting_) bytes += waiting.bytes;
  return bytes;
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
