// A real worker's channel to a coordinator.
#pragma once

#include "net/channel.h"
#include "worker/link_host.h"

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

}  // namespace loomsplit::worker
