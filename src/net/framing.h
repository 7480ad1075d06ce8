// On the wire, a message is its length, in 4 bytes, and then its bytes.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace loomsplit::net {

using FrameLength = uint32_t;

/// Frames waiting to be written. Small ones are joined, to leave in one write; large ones are not copied.
class SendQueue {
 public:
  void add(Bytes message);
  /// Moves all of `other`, of which nothing has been written, to the end of this.
  void take(SendQueue& other);

  size_t bytes() const { return bytes_; }
  /// The next bytes to write. There must be some.
  ByteView front() const { return ByteView(pieces_.front()).substr(written_); }
  void consume(size_t count);

 private:
  std::deque<Bytes> pieces_;
  size_t written_ = 0;  ///< Of the first piece.
  size_t bytes_ = 0;
};

/// Puts messages back together from the pieces in which they arrive.
class Inbox {
 public:
  /// Takes bytes off the front of `input` until it is empty or a message is complete. Throws if one is too large.
  std::optional<Bytes> feed(ByteView& input, size_t max_message_bytes);

  bool is_mid_message() const { return !header_.empty(); }

  /// The unfilled part of the message under way. To save a copy, read into it, call `filled`, and then `feed`.
  std::span<char> gap() { return std::span(message_).subspan(filled_); }
  void filled(size_t count) { filled_ += count; }

 private:
  Bytes header_;
  Bytes message_;
  size_t filled_ = 0;
};

}  // namespace loomsplit::net
