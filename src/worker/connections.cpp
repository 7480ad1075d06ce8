#include "worker/connections.h"

#include <poll.h>

#include <algorithm>

#include "net/socket.h"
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

Duration time_to_connect(const net::Address& address) {
  constexpr int kSamples = 3;
  constexpr std::chrono::milliseconds kLongest{200};
  Duration least = kLongest;
  try {
    const net::Endpoint endpoint = net::resolve(address, kLongest);
    for (int sample = 0; sample < kSamples; ++sample) {
      const Instant start = Clock::now();
      const Descriptor socket = net::start_connecting(endpoint);
      pollfd connected{socket.get(), POLLOUT};
      ::poll(&connected, 1, kLongest.count());
      least = std::min(least, Clock::now() - start);
    }
  } catch (const Error&) {
    return {};
  }
  return least;
}

}  // namespace loomsplit::worker
