#pragma once

#include "net/bulk.h"
#include "net/channel.h"
#include "net/socket.h"

namespace loomsplit::net {

struct BulkRequestHeader {
  static constexpr uint64_t kMostHeadBytes = 64 << 10;

  uint64_t head_bytes = 0;
  uint64_t payload_bytes = 0;
};

struct BulkReplyHeader {
  enum class Outcome : uint32_t {
    done,
    failed,  ///< The bytes are an error's message.
    queued,  ///< The call waits for a thread, and another header will follow.
  };

  uint64_t bytes = 0;
  Outcome outcome = Outcome::done;
  uint32_t error_kind = 0;
};

/// One end of a connection for bulk calls. It blocks, and one thread at a time may use it.
class BulkLine {
 public:
  /// How often a waiting thread looks up.
  static constexpr std::chrono::milliseconds kTick{100};

  /// Takes over the connection, and closes the channel. Call it in the channel's `on_open`.
  explicit BulkLine(Channel& channel);

  // These two call `look_up` on each tick. They throw if the connection ends, or stands still for a minute.

  void write(std::initializer_list<ByteView> parts, const StillWanted& look_up);
  void read(std::span<char> bytes, const StillWanted& look_up);

  /// Doesn't block. After it has returned false, the line is of no use.
  bool write_at_once(ByteView bytes) { return stream_.write_some(bytes).bytes == bytes.size(); }

  /// Between calls: whether the next has begun to arrive, or the other end has gone.
  bool stirs_within(std::chrono::milliseconds time) const;
  /// By how much its recent round trips steadily exceed its best.
  Duration time_in_queues() const;
  Instant last_moved() const { return last_moved_; }
  int fd() const { return stream_.fd(); }

 private:
  void advance(const Transfer& transfer, const StillWanted& look_up);

  Stream stream_;
  Traffic traffic_;  ///< At the last tick.
  Instant last_moved_ = Clock::now();
  Instant next_tick_ = last_moved_ + kTick;
};

template <class Header>
std::span<char> bytes_of(Header& header) {
  return {reinterpret_cast<char*>(&header), sizeof header};
}

template <class Header>
ByteView view_of(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

}  // namespace loomsplit::net
