// Calls whose bytes go straight from one member's memory into another's. Each has a connection to itself, and a thread
// at each end that encrypts for it, so several calls use several cores. Members prove themselves as for a channel.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/time.h"
#include "net/credentials.h"

namespace loomsplit::net {

/// Called several times a second while a call waits. It may throw, which ends the call.
using StillWanted = std::function<void()>;

struct BulkRequest {
  ByteView head;  ///< Short.
  ByteView payload;
  std::span<char> reply;  ///< The call fails unless the reply fills it exactly.
};

/// A request, as its server sees it.
class BulkCall {
 public:
  virtual ~BulkCall() = default;

  virtual ByteView head() const = 0;
  virtual uint64_t payload_bytes() const = 0;
  /// Blocks. If it throws, any part of `payload` may have been written.
  virtual void receive(std::span<char> payload, const StillWanted& check) = 0;
  /// Blocks. A handler that doesn't call it gives an empty reply.
  virtual void reply(ByteView bytes, const StillWanted& check) = 0;
};

class BulkServer {
 public:
  /// Runs on many threads at once, and may block. An `Error` that it throws before its reply reaches the caller.
  using Handler = std::function<void(BulkCall& call)>;

  /// Listens before it returns. Port 0 picks a free one.
  BulkServer(const Address& address, const Credentials& credentials, Handler handler);
  /// Ends the calls in progress, and waits for their handlers.
  ~BulkServer();

  const Address& address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Blocking and thread-safe. It keeps some connections for later calls, and never repeats a request.
class BulkClient {
 public:
  /// A call fails once no call to its server has moved a byte for `silence`. On a full link, one connection may stand
  /// still for much longer while the others move.
  BulkClient(Credentials credentials, Duration silence);
  ~BulkClient();

  /// Says nothing to a machine other than `holder`. Throws the handler's error, or `unavailable`. Returns for how long
  /// this connection's packets have lately waited in the network's queues.
  Duration call(const Address& address, const std::string& holder, const BulkRequest& request,
                const StillWanted& check = {});

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace loomsplit::net
