// Many channels between two processes, over two connections.
//
// Heartbeats and each channel's few small messages take the *quick* connection, and all else takes the *bulk* one. A
// channel still delivers its messages in order. One that comes early waits for its turn, and meanwhile shows through
// `on_transfer` that its sender lives. So no channel's bulk hides that, or holds up another's small messages.
#pragma once

#include <mutex>
#include <unordered_map>
#include <vector>

#include "net/channel.h"
#include "net/event_loop.h"

namespace loomsplit::net {

/// Use it on the event loop only. Its channels are thread-safe, as any are.
class Trunk : public std::enable_shared_from_this<Trunk> {
 public:
  enum class Lane : bool { quick, bulk };

  struct Handlers {
    /// Only at the end that doesn't open channels.
    ChannelServer::Acceptor accept;
    bool (*is_heartbeat)(ByteView message) = nullptr;
    std::function<void(Bytes note)> on_note;
    /// Called once, last, after those of its channels.
    std::function<void(const Error& why)> on_close;
  };

  /// For both connections.
  static ChannelLimits limits();

  /// The caller passes `handlers_for` each connection on to it. Bulk waits until its own is attached.
  Trunk(std::shared_ptr<Channel> quick, Handlers handlers);
  void attach_bulk(std::shared_ptr<Channel> bulk);
  ChannelHandlers handlers_for(Lane lane);

  /// The other end hears of it with its first message.
  std::shared_ptr<Channel> open(ChannelHandlers handlers);
  /// A message of no channel. It is in order with other notes, and with channels' first messages.
  void send_note(Bytes note);
  void close(const Error& why);

  const Channel& quick() const { return *quick_; }
  bool has_bulk() const { return bulk_ != nullptr; }
  bool is_idle() const { return lines_.empty(); }
  /// When the quick connection last brought a message.
  Instant last_heard() const { return last_heard_; }
  /// Either connection seems to pass nothing, one way or the other.
  bool is_stalled() const;

 private:
  class Line;
  struct Label;

  void transmit(Lane lane, Bytes payload, const Label& label);
  void receive(Lane lane, Bytes frame);
  void note_transfer(Lane lane, Direction direction);
  void note_close(const Error& why);
  std::vector<std::shared_ptr<Line>> all_lines() const;

  const std::shared_ptr<Channel> quick_;
  bool (*const is_heartbeat_)(ByteView);
  std::shared_ptr<Handlers> handlers_;  ///< Null once closed. Shared, since a callback may close it.

  std::mutex bulk_mutex_;  ///< For writing these two, and for other threads.
  std::shared_ptr<Channel> bulk_;
  std::vector<Bytes> unsent_bulk_;

  std::unordered_map<uint32_t, std::shared_ptr<Line>> lines_;
  uint32_t last_line_ = 0;
  size_t early_bytes_ = 0;
  const Instant began_ = Clock::now();
  Instant last_heard_ = began_;
  Instant bulk_moved_;
  Instant bulk_missed_;                 ///< When a channel last waited for it in vain.
  std::optional<loop::Timer> closing_;  ///< One connection has closed, and the other may still bring last words.
};

}  // namespace loomsplit::net
