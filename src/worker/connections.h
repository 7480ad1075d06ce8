// A real worker's connections to coordinators and to other workers' shelves.
#pragma once

#include <map>
#include <mutex>

#include "net/rpc.h"
#include "worker/host.h"

namespace loomsplit::worker {

class CoordinatorChannel final : public Channel {
 public:
  explicit CoordinatorChannel(std::shared_ptr<net::Channel> channel) : channel_(std::move(channel)) {}

  /// An attempt's message that is too large for the channel fails that attempt, and leaves the channel open.
  void send(const protocol::ToScheduler& message) override;
  void close() override { channel_->close(); }

 private:
  const std::shared_ptr<net::Channel> channel_;
};

/// The least time that it takes to open a connection: one round trip, which no busy thread at the other end delays.
/// Zero if the address can't be found.
Duration time_to_connect(const net::Address& address);

/// Blocking and thread-safe.
class ShelfClients {
 public:
  explicit ShelfClients(net::Credentials credentials) : credentials_(std::move(credentials)) {}

  /// Says nothing to a machine other than the one that the pass names.
  Bytes call(const protocol::ShelfPass& shelf, ByteView request);

 private:
  std::shared_ptr<net::RpcClient> client_for(const protocol::ShelfPass& shelf);

  const net::Credentials credentials_;
  std::mutex mutex_;
  std::map<std::pair<net::Address, std::string>, std::shared_ptr<net::RpcClient>> clients_;
};

}  // namespace loomsplit::worker
