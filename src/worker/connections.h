// A real worker's connections to coordinators.
#pragma once

#include "net/channel.h"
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

}  // namespace loomsplit::worker
