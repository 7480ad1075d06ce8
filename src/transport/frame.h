// What a stream carries: frames, each a header and a body.
#pragma once

#include <cstdint>
#include <cstring>
#include <deque>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "transport/stream.h"

namespace loomsplit::transport {

/// Names the attempt that a packet belongs to. It is never used twice.
struct AttemptKey {
  uint64_t run = 0;
  uint32_t attempt = 0;
  uint8_t berth = 0;          ///< Tells apart the attempt's ranks in one process.
  uint8_t senders_berth = 0;  ///< Only of a frame.

  AttemptKey addressee() const { return {run, attempt, berth}; }
  auto operator<=>(const AttemptKey&) const = default;
};

enum class FrameKind : uint16_t {
  packet = 1,
  goodbye,         ///< The sender has sent all that it owes in this attempt, and needs nothing more.
  spanning,        ///< The attempt has workers on another machine.
  ping,            ///< The body is the sender's clock.
  pong,            ///< The body is the ping's.
  wants_bulletin,  ///< To rank 0. The body is the number of members.
  nudge,           ///< Says nothing: see overdue.h.
  withdrawn,       ///< The attempt is over. A peer that hasn't begun it needn't keep what came early.
};

struct FrameHeader {
  uint64_t run = 0;
  uint32_t attempt = 0;
  FrameKind kind = FrameKind::packet;
  uint8_t berth = 0;
  uint8_t senders_berth = 0;
  uint64_t bytes = 0;

  static FrameHeader of(AttemptKey key, FrameKind kind, uint64_t bytes) {
    return {key.run, key.attempt, kind, key.berth, key.senders_berth, bytes};
  }
  AttemptKey key() const { return {run, attempt, berth, senders_berth}; }
};

static_assert(std::has_unique_object_representations_v<FrameHeader>);

template <class T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// A longer body travels in pieces of this size. A byte before each further piece says whether it follows, so that the
/// sender can break off.
constexpr size_t kPieceBytes = size_t{4} << 20;

/// The bytes on the wire of a packet that is longer than that.
std::vector<Bytes> cut_into_pieces(AttemptKey key, ByteView packet);

using FrameSink = absl::FunctionRef<void(const FrameHeader&, ByteView body)>;

/// Cuts a stream into frames. Only a frame that comes in pieces is copied.
class FrameParser {
 public:
  void feed(ByteView bytes, FrameSink sink);
  bool mid_frame() const { return !partial_.empty(); }
  /// Inside the sink: the body as the caller's own. A long one isn't copied, and the view ends with it.
  Bytes keep(ByteView body);
  /// Frees the buffer, unless it is in use. Doing so after each frame would cost page faults in every iteration.
  void release();

 private:
  void complete_partial(ByteView& bytes, FrameSink sink);
  void complete_long(const FrameHeader& header, ByteView& bytes, FrameSink sink);

  Bytes partial_;  ///< Of a long frame, only the header.
  Bytes long_body_;
  size_t piece_end_ = kPieceBytes;  ///< In that body.
};

/// Bytes that a stream couldn't take yet. It has no limit of its own: a plan bounds what an attempt has in flight,
/// and a sender that waited for room could deadlock. Memory is freed as the bytes leave.
class Backlog {
 public:
  bool empty() const { return chunks_.empty(); }
  /// Whole frames, or the rest of one if it is empty. Those with no key are never dropped.
  void append(const Gather& bytes, AttemptKey key = {});
  void append(std::vector<Bytes> pieces, AttemptKey key);
  /// Drops an attempt's frames, all but the one or the piece that is on its way.
  void withdraw(AttemptKey key);
  void clear() {
    chunks_.clear();
    sent_ = 0;
  }
  /// Returns whether any bytes left. It stops after about a piece, so that heartbeats get their turn.
  bool flush(ByteStream& stream);

 private:
  struct Chunk {
    Bytes bytes;
    AttemptKey key;
    bool is_further_piece = false;
  };

  std::deque<Chunk> chunks_;
  size_t sent_ = 0;  ///< Of the first chunk.
};

}  // namespace loomsplit::transport
