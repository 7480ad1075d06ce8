#include "worker/connections.h"

#include "protocol/encoding.h"

namespace loomsplit::worker {

void CoordinatorChannel::send(const protocol::ToScheduler& message) {
  Bytes bytes = protocol::encode(message);
  const auto attempt = protocol::attempt_of(message);
  if (attempt && bytes.size() > net::ChannelLimits().max_message_bytes) {
    const std::string cause = fmt::format("a message to the scheduler takes {} bytes", bytes.size());
    bytes = protocol::encode(protocol::AttemptFailed{.attempt = *attempt, .message = cause});
  }
  channel_->send(std::move(bytes));
}

}  // namespace loomsplit::worker
