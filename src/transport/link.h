#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "transport/frame.h"
#include "transport/link_timer.h"
#include "transport/movable_stream.h"
#include "transport/overdue.h"
#include "transport/shared_stream.h"
#include "transport/weather.h"

namespace loomsplit::transport {

/// Frames to and from one peer, over one stream: if that breaks, so does the link, unless it is on trial.
/// It answers pings by itself. Not thread-safe.
class Link {
 public:
  /// What happened since the last call of `take_activity`.
  struct Activity {
    bool heard = false;
    bool sent = false;
    bool got_packet = false;
    bool moved_bulk = false;  ///< Bytes piled up at a socket, in either direction.
    bool receiving = false;   ///< A part of a long packet came.
  };

  /// `poller` is an epoll instance, in which the link registers itself under `key`.
  Link(int poller, uint64_t key) : poller_(poller), key_(key) {}
  ~Link() { close(); }

  void connect(std::unique_ptr<ByteStream> stream);
  /// See `MovableStream::add`.
  bool can_move() const { return sockets_ != nullptr && writable_; }
  void add_connection(std::unique_ptr<ByteStream> socket, bool dialed);
  /// Frees the connection and the buffers. Later frames are dropped.
  void close();

  /// For an idle connection, which may have died unnoticed. Frames are kept back until the peer is heard.
  void put_on_trial();
  bool is_on_trial() const { return on_trial_; }
  /// Ends the trial with no frame lost. They leave at the next `connect`.
  void disconnect();

  bool connected() const { return stream_ != nullptr; }
  /// Until bytes come, the peer may still be in its handshake.
  bool is_established() const { return has_had_input_; }
  /// Null unless the link is connected through shared memory.
  SharedStream* rings() const { return rings_; }
  bool has_backlog() const { return !backlog_.empty(); }
  /// For a socket: whether some bytes haven't reached the peer's machine.
  bool has_undelivered() const { return has_backlog() || tcp_state_of(stream_->fd()).outstanding; }

  /// Never blocks or throws. A failure shows at the next `service`, after the input that came before it.
  void send(AttemptKey key, FrameKind kind, ByteView body);
  /// Leaves it to the caller to ring the bell of `rings`.
  void send_quietly(AttemptKey key, FrameKind kind, ByteView body);
  /// For a socket: several packets in one write. Their peers don't count.
  void send_together(AttemptKey key, std::span<const std::pair<uint16_t, ByteView>> packets);
  void send_long(AttemptKey key, std::vector<Bytes> pieces);
  void withdraw(AttemptKey key) { backlog_.withdraw(key); }
  void ping();

  /// For a link between machines. Both return when `nudge_if_overdue` is next due.
  Instant watch_last_packet(Instant now);
  Instant nudge_if_overdue(Instant now);

  /// Gathered packets leave in one write: at `send_gathered`, or before the next frame that is sent.
  bool can_gather(ByteView packet) const;
  bool has_gathered() const { return !gathered_.empty(); }
  void gather(AttemptKey key, ByteView packet);
  void send_gathered();

  /// Both take input and send the backlog, and throw if the link is broken. `service` is for when the poller names
  /// the link. `service_rings` makes no system call, and returns whether any bytes moved.
  void service(FrameSink sink);
  bool service_rings(FrameSink sink) { return (rings_->has_input() || has_backlog()) && exchange_by_rings(sink); }

  /// See `FrameParser::keep`.
  Bytes keep(ByteView body) { return parser_.keep(body); }

  const Activity& activity() const { return activity_; }
  /// Also frees the buffers that have had no use.
  Activity take_activity();
  /// For a socket, once in each tick.
  Weather take_weather() { return gauge_.read(tcp_state_of(stream_->fd())); }
  bool is_lossy() const { return gauge_.is_lossy(); }

  LinkTimes times() const { return timer_.times(); }

 private:
  bool exchange_by_rings(FrameSink sink);
  void take_input(ByteView bytes, FrameSink sink);
  void take_pong(ByteView body);
  void write(Gather bytes, AttemptKey key = {});
  bool flush();
  void give_up_writing(const std::exception& error);
  bool wants_output() const;
  void watch(int operation);
  void watch_all_connections();
  void poll_for(int operation, int fd, bool output);

  int poller_;
  uint64_t key_;
  std::unique_ptr<ByteStream> stream_;
  SharedStream* rings_ = nullptr;  ///< It is one of these two.
  MovableStream* sockets_ = nullptr;
  FrameParser parser_;
  Bytes gathered_;
  Backlog backlog_;
  Activity activity_;
  bool writable_ = true;
  bool on_trial_ = false;
  bool has_had_input_ = false;
  bool watching_output_ = false;
  std::string write_error_;
  LinkTimer timer_;
  Overdue overdue_;
  WeatherGauge gauge_;
};

}  // namespace loomsplit::transport
