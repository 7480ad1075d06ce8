// Ordered, framed messages between members of the cluster.
//
// One thread in each process serves all channels, and runs all their callbacks, one at a time. A callback must not
// block, so it must not make a blocking call to the store or through `RpcClient` either. Callbacks never run inside
// `connect`, `send` or `close`, so those three may be called with a lock held that the callbacks take.
#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "base/time.h"
#include "net/credentials.h"
#include "net/traffic.h"

namespace loomsplit::net {

struct ChannelLimits {
  size_t max_message_bytes = size_t{256} << 20;
  size_t max_queued_bytes = size_t{512} << 20;  ///< Given to `send`, and not yet taken by the network.
  Duration handshake_timeout = std::chrono::seconds(10);
  bool impatient = false;  ///< See `end_if_unreachable`. An `RpcClient` always is.
  bool unpaced = false;    ///< See `avoid_pacing`.
};

enum class Direction : bool { in, out };

struct ChannelHandlers {
  /// If this throws, the channel closes with that error.
  std::function<void(Bytes message)> on_message;
  /// Called exactly once, last, whoever closed the channel and even if it never opened. The handlers are then
  /// destroyed, so they may own their channel. The error is `denied` if the other side has different credentials.
  std::function<void(const Error& why)> on_close;
  /// Optional. The other side has proved its membership.
  std::function<void()> on_open;
  /// Optional. Called a few times a second while bytes move that way and more are to follow. Whatever is behind them
  /// is late for a good reason. Only `in` is a sign of life: a paused process's machine takes bytes too.
  std::function<void(Direction)> on_transfer;
};

/// Thread-safe. It stays open until either side closes it, whether or not anyone keeps the pointer.
class Channel {
 public:
  /// Returns at once. Messages sent before the handshake ends are queued. It never reconnects.
  static std::shared_ptr<Channel> connect(const Address& address, const Credentials& credentials,
                                          ChannelHandlers handlers, const ChannelLimits& limits = {});
  virtual ~Channel() = default;

  /// Never blocks. Returns false if the channel is closed. A message over the size limit, or one that overfills the
  /// queue, closes it, so the other side never sees a gap.
  virtual bool send(Bytes message) = 0;

  /// Never blocks. Queued messages go out only if the network takes them at once.
  virtual void close() = 0;
  /// Closes, and returns once `on_close` has run: for destructors. Hold no lock that any callback takes.
  virtual void close_and_wait() = 0;

  virtual size_t queued_bytes() const = 0;
  /// When a byte last went either way.
  virtual Instant last_moved() const = 0;
  virtual Traffic traffic() const = 0;
  virtual const Address& peer() const = 0;
  /// Whether the name that it called has since passed to another machine. It may block, as `moves_of` does.
  virtual bool has_lost_its_name() const = 0;
  /// Once it is open. Without TLS, all members are one user's processes on one machine, and count as coordinators.
  virtual bool peer_is_coordinator() const = 0;
  /// Once it is open. Without TLS, it has no name.
  virtual const Holder& peer_holder() const = 0;
};

class ChannelServer {
 public:
  /// Called for each connection that has proved its membership, before its first message.
  using Acceptor = std::function<ChannelHandlers(const std::shared_ptr<Channel>& channel)>;

  /// Listens before it returns. Port 0 picks a free one.
  ChannelServer(const Address& address, const Credentials& credentials, Acceptor acceptor,
                const ChannelLimits& limits = {});
  /// Closes all its channels, and waits as `Channel::close_and_wait` does.
  ~ChannelServer();

  const Address& address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace loomsplit::net
