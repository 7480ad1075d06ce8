#pragma once

#include <atomic>
#include <mutex>

#include "net/channel.h"
#include "net/event_loop.h"
#include "net/framing.h"
#include "net/handshake.h"
#include "net/traffic.h"

namespace loomsplit::net {

/// The one implementation of `Channel`. All its I/O happens on the event loop, which keeps it alive until it closes.
class Connection final : public Channel, public std::enable_shared_from_this<Connection> {
 public:
  Connection(Side side, Address peer, const Credentials& credentials, ChannelHandlers handlers,
             const ChannelLimits& limits);

  /// Call one of these two, once, on the loop.
  void start_connector();
  void start_acceptor(Descriptor socket);

  /// On the loop only. A callback may do this.
  void replace_handlers(ChannelHandlers handlers);
  /// In `on_open` only, and only if neither side has sent a message. The channel then closes, without its socket.
  Stream take_stream();

  bool send(Bytes message) override;
  void close() override;
  void close_and_wait() override;
  size_t queued_bytes() const override { return queued_bytes_; }
  Instant last_moved() const override { return last_moved_; }
  Traffic traffic() const override;
  const Address& peer() const override { return peer_; }
  bool has_lost_its_name() const override;
  bool peer_is_coordinator() const override { return peer_is_coordinator_; }
  const Holder& peer_holder() const override { return peer_holder_; }

 private:
  /// Runs `step` unless the channel is closed, and closes it if `step` throws.
  void guarded(const std::function<void()>& step);
  void start_deadline();
  void attach(Descriptor socket);
  void advance();
  void open_stream();
  void read();
  void deliver(Bytes message);
  void identify_peer();
  void send_in_handshake(Bytes message);
  void write();
  void watch_traffic();
  void look_at_traffic();
  void close_soon(const Error& why);
  void finish(const Error& why);

  const Side side_;
  Address peer_;
  Holder peer_holder_;
  const Credentials credentials_;
  const ChannelLimits limits_;
  const Instant began_ = Clock::now();

  // Used by any thread.
  std::atomic<bool> closing_ = false;
  std::atomic<bool> peer_is_coordinator_ = false;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<Instant> last_moved_{};
  mutable std::mutex mutex_;
  std::optional<Endpoint> looked_up_;
  int socket_ = -1;  ///< That of `stream_`, while there is one.
  SendQueue sent_;   ///< Given to `send`, and not yet seen by the loop.

  // Used on the loop only.
  std::shared_ptr<ChannelHandlers> handlers_;  ///< Null once closed. Shared, since a callback may close the channel.
  Handshake handshake_;
  std::optional<Stream> stream_;
  std::optional<loop::Watch> watch_;
  std::optional<loop::Timer> deadline_;
  std::optional<loop::Timer> next_look_;
  Traffic traffic_;  ///< At the last look.
  bool stream_ready_ = false;
  Inbox inbox_;
  SendQueue send_queue_;
};

}  // namespace loomsplit::net
