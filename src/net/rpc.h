// Requests and replies between members of the cluster. Calls share one channel, and may finish in any order.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <variant>

#include "net/channel.h"

namespace loomsplit::net {

/// A reply that has this much spare capacity is sent without a copy.
constexpr size_t kRoomAfterReply = 16;

struct RpcServerOptions {
  Address address;
  Credentials credentials;
  size_t max_threads = 512;   ///< Handlers running at once. Threads start when needed, and end when idle.
  size_t max_waiting = 4096;  ///< Calls waiting for a thread. Further ones fail as `unavailable`.
  size_t max_waiting_bytes = size_t{512} << 20;
  ChannelLimits limits;
};

class RpcServer {
 public:
  /// Runs on many threads at once, and may block. An `Error` that it throws reaches the caller, kind and all.
  using Handler = std::function<Bytes(ByteView request)>;
  /// The same, where coordinators may do more than other members.
  using DiscerningHandler = std::function<Bytes(ByteView request, bool from_coordinator)>;
  /// The same for long work. All calls of one connection have the same token, which is stopped when that closes.
  using AttentiveHandler = std::function<Bytes(ByteView request, bool from_coordinator, const std::stop_token& left)>;

  RpcServer(const RpcServerOptions& options, Handler handler);
  RpcServer(const RpcServerOptions& options, DiscerningHandler handler);
  RpcServer(const RpcServerOptions& options, AttentiveHandler handler);
  /// Waits for the handlers that are running.
  ~RpcServer();

  const Address& address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

using RpcResult = std::variant<Bytes, Error>;

/// What a call's timeout is for.
enum class Timeouts : bool {
  whole_call,
  /// It starts again for as long as the connection is in a transfer, of the call's bytes or of those ahead of them.
  standstill,
};

/// Thread-safe. Connects at the first call, and again at the next call after a failure. It never repeats a request.
class RpcClient {
 public:
  RpcClient(Address address, Credentials credentials, const ChannelLimits& limits = {},
            Timeouts timeouts = Timeouts::whole_call);
  /// Fails the calls in progress.
  ~RpcClient();

  /// Throws the handler's error, or `unavailable` if the connection fails or the time runs out.
  Bytes call(ByteView request, Duration timeout);

  /// Never blocks. `done` runs exactly once, later, under the rules for a channel's callbacks. `payload` is the rest of
  /// the request, if that would take a copy to join.
  void start_call(ByteView request, Duration timeout, std::function<void(RpcResult)> done, ByteView payload = {});

  /// Later calls get a new connection, to wherever the name leads then. Never blocks.
  void reconnect();

  /// When a byte last went either way on its latest connection.
  Instant last_moved() const;
  /// When a connection was last seen in a transfer. See `ChannelHandlers::on_transfer`.
  Instant last_transfer() const;

  const Address& address() const;

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace loomsplit::net
