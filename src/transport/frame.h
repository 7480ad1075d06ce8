// What a stream carries: frames, each a header and a body.
#pragma once

#include <cstdint>
#include <cstring>
#include <deque>
#include <type_traits>

#include "base/bytes.h"
#include "transport/stream.h"

namespace loomsplit::transport {

/// Names the attempt that a packet belongs to. It is never used twice.
struct AttemptKey {
  uint64_t run = 0;
  uint32_t attempt = 0;

  auto operator<=>(const AttemptKey&) const = default;
};

enum class FrameKind : uint32_t {
  packet = 1,
  goodbye,         ///< The sender has sent all that it owes in this attempt, and needs nothing more.
  spanning,        ///< The attempt has workers on another machine.
  ping,            ///< The body is the sender's clock.
  pong,            ///< The body is the ping's.
  wants_bulletin,  ///< To rank 0. The body is the number of members.
  nudge,           ///< Says nothing: see overdue.h.
};

struct FrameHeader {
  uint64_t run = 0;
  uint32_t attempt = 0;
  FrameKind kind = FrameKind::packet;
  uint64_t bytes = 0;

  AttemptKey key() const { return {run, attempt}; }
};

static_assert(std::has_unique_object_representations_v<FrameHeader>);

template <class T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

using FrameSink = absl::FunctionRef<void(const FrameHeader&, ByteView body)>;

/// Cuts a stream into frames. Only a frame that comes in pieces is copied.
class FrameParser {
 public:
  void feed(ByteView bytes, FrameSink sink);
  bool mid_frame() const { return !partial_.empty(); }
  /// Frees the buffer, unless it is in use. Doing so after each frame would cost page faults in every iteration.
  void release();

 private:
  void complete_partial(ByteView& bytes, FrameSink sink);

  Bytes partial_;
};

/// Bytes that a stream couldn't take yet. It has no limit of its own: a plan bounds what an attempt has in flight,
/// and a sender that waited for room could deadlock. Memory is freed as the bytes leave.
class Backlog {
 public:
  bool empty() const { return chunks_.empty(); }
  void append(const Gather& bytes);
  void clear() {
    chunks_.clear();
    sent_ = 0;
  }
  /// Returns whether any bytes left.
  bool flush(ByteStream& stream);

 private:
  std::deque<Bytes> chunks_;
  size_t sent_ = 0;  ///< Of the first chunk.
};

}  // namespace loomsplit::transport
