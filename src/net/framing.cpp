#include "net/framing.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "net/spare_buffers.h"

namespace loomsplit::net {

constexpr size_t kJoinedBytes = size_t{64} << 10;

void SendQueue::add(Bytes message) {
  const auto length = static_cast<FrameLength>(message.size());
  // Without memory, a header that stayed would make the next message pass for this one.
  absl::Cleanup undo = [this, count = pieces_.size(), last = pieces_.empty() ? 0 : pieces_.back().size()] {
    pieces_.resize(count);
    if (count > 0) pieces_.back().resize(last);
  };
  if (pieces_.empty() || pieces_.back().size() >= kJoinedBytes) pieces_.emplace_back();
  pieces_.back().append(reinterpret_cast<const char*>(&length), sizeof length);
  if (length < kJoinedBytes) {
    pieces_.back().append(message);
  } else {
    pieces_.push_back(std::move(message));
  }
  std::move(undo).Cancel();
  bytes_ += sizeof length + length;
}

void SendQueue::take(SendQueue& other) {
  for (; !other.pieces_.empty(); other.pieces_.pop_front()) {
    const size_t size = pieces_.emplace_back(std::move(other.pieces_.front())).size();
    bytes_ += size;
    other.bytes_ -= size;
  }
}

void SendQueue::consume(size_t count) {
  bytes_ -= count;
  written_ += count;
  if (written_ < pieces_.front().size()) return;
  give_back(std::move(pieces_.front()));
  pieces_.pop_front();
  written_ = 0;
}

std::optional<Bytes> Inbox::feed(ByteView& input, size_t max_message_bytes) {
  if (header_.size() < sizeof(FrameLength)) {
    const ByteView part = input.substr(0, sizeof(FrameLength) - header_.size());
    header_.append(part);
    input.remove_prefix(part.size());
    if (header_.size() < sizeof(FrameLength)) return std::nullopt;

    FrameLength length = 0;
    std::memcpy(&length, header_.data(), sizeof length);
    if (length > max_message_bytes) {
      fail(ErrorKind::unavailable, "it sent a message of {} bytes, and the limit is {}", length, max_message_bytes);
    }
    message_ = take_buffer(length);
    message_.resize(length);
  }
  const size_t count = input.copy(gap().data(), gap().size());
  input.remove_prefix(count);
  filled(count);
  if (!gap().empty()) return std::nullopt;
  header_.clear();
  filled_ = 0;
  return std::exchange(message_, {});
}

}  // namespace loomsplit::net
