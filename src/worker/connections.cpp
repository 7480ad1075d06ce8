#include "worker/connections.h"

#include <poll.h>

#include <algorithm>
#include <future>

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

/// Only silence ends a call soon. A run's own restart can fill the links, and a failed read costs it the checkpoint.
Bytes ShelfClients::call(const protocol::ShelfPass& shelf, ByteView request) {
  constexpr Duration kLongestCall = std::chrono::minutes(1);
  const std::shared_ptr<net::RpcClient> client = client_for(shelf);
  const auto promise = std::make_shared<std::promise<net::RpcResult>>();
  std::future<net::RpcResult> future = promise->get_future();
  client->start_call(request, kLongestCall,
                     [promise](net::RpcResult result) { promise->set_value(std::move(result)); });
  for (Instant moved = Clock::now();
       future.wait_until(moved + protocol::kSilenceTimeout) != std::future_status::ready;) {
    if (client->last_moved() <= moved) fail(ErrorKind::unavailable, "{} has gone silent", to_string(shelf.address));
    moved = client->last_moved();
  }
  net::RpcResult result = future.get();
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  return std::get<Bytes>(std::move(result));
}

std::shared_ptr<net::RpcClient> ShelfClients::client_for(const protocol::ShelfPass& shelf) {
  constexpr size_t kMostClients = 256;
  decltype(clients_) stale;  // They wait for the network's thread as they go, so that must be after the lock.
  const std::lock_guard lock(mutex_);
  if (clients_.size() >= kMostClients) stale.swap(clients_);
  std::shared_ptr<net::RpcClient>& client = clients_[{shelf.address, shelf.holder}];
  if (!client)
    client = std::make_shared<net::RpcClient>(shelf.address, credentials_.towards(shelf.holder), net::ChannelLimits(),
                                              net::Timeouts::standstill);
  return client;
}

}  // namespace loomsplit::worker
