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

Bytes ShelfClients::call(const protocol::ShelfPass& shelf, ByteView request) {
  return client_for(shelf)->call(request, protocol::kSilenceTimeout);
}

std::shared_ptr<net::RpcClient> ShelfClients::client_for(const protocol::ShelfPass& shelf) {
  constexpr size_t kMostClients = 256;
  decltype(clients_) stale;  // They wait for the network's thread as they go, so that must be after the lock.
  const std::lock_guard lock(mutex_);
  if (clients_.size() >= kMostClients) stale.swap(clients_);
  std::shared_ptr<net::RpcClient>& client = clients_[{shelf.address, shelf.holder}];
  if (!client) client = std::make_shared<net::RpcClient>(shelf.address, credentials_.towards(shelf.holder));
  return client;
}

}  // namespace loomsplit::worker
