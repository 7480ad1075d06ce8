#include "store/relay.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "base/codec.h"
#include "net/spare_buffers.h"
#include "store/tracker.h"

namespace loomsplit::store {
namespace {

constexpr size_t kThreads = 32;
constexpr Duration kAnswerWithin = std::chrono::milliseconds(250);

struct Wish {
  ChunkRef chunk;
  uint64_t turn = 0;
  void serialize(auto& archive) { archive(chunk, chunk.seal, turn); }
};

Bytes call_until(Instant deadline, net::RpcClient& peer, ByteView request, Duration silence) {
  const auto promise = std::make_shared<std::promise<net::RpcResult>>();
  std::future<net::RpcResult> future = promise->get_future();
  peer.start_call(request, silence, [promise](net::RpcResult result) { promise->set_value(std::move(result)); });
  if (Clock::now() > deadline || future.wait_until(deadline) != std::future_status::ready)
    fail(ErrorKind::unavailable, "it is slow");
  net::RpcResult result = future.get();
  if (const auto* error = std::get_if<Error>(&result)) throw Error(*error);
  return std::get<Bytes>(std::move(result));
}

}  // namespace

Relay::Relay(Client& store, const std::string& host, const net::Credentials& credentials, Duration longest_silence)
    : store_(store),
      longest_silence_(longest_silence),
      credentials_(credentials),
      server_({.address = {host, /*any port*/ 0}, .credentials = credentials, .max_threads = kThreads},
              [this](ByteView request) { return serve(request); }),
      self_{credentials.own_name(), server_.address()} {}

void Relay::read(const ChunkRef& chunk, const std::shared_ptr<char>& to, Peers& peers,
                 const std::function<void()>& check) {
  offer(chunk, {to, chunk.seal});
  absl::Cleanup withdraw = [&] {
    const std::lock_guard lock(mutex_);
    offers_.erase(chunk);
  };
  if (!read_from_peer(chunk, to, peers, check)) {
    offer(chunk, {to, chunk.seal});
    store_.read({{chunk}}, 0, {to.get(), chunk.bytes});
  }
  offer(chunk, {.bytes = to, .seal = chunk.seal, .is_ready = true});
  std::move(withdraw).Cancel();
}

void Relay::offer(const ChunkRef& chunk, const Offer& offer) {
  const std::lock_guard lock(mutex_);
  offers_[chunk] = offer;
  changed_.notify_all();
  if (offers_.size() <= 2 * offers_after_pruning_) return;
  std::erase_if(offers_, [](const auto& entry) { return entry.second.bytes.expired(); });
  offers_after_pruning_ = offers_.size();
}

bool Relay::read_from_peer(const ChunkRef& chunk, const std::shared_ptr<char>& to, Peers& peers,
                           const std::function<void()>& check) {
  const Referral referral = store_.refer(chunk, self_);
  if (!referral.source) return false;
  const NodeRef& source = *referral.source;
  offer(chunk, {to, chunk.seal, referral.turn});
  std::unique_lock lock(peers.mutex_);
  if (peers.failed_hosts_.contains(source.address.host)) return false;
  std::shared_ptr<net::RpcClient>& kept = peers.clients_[source];
  if (!kept)
    kept = std::make_shared<net::RpcClient>(source.address, credentials_.towards(source.name), net::ChannelLimits(),
                                            net::Timeouts::standstill);
  const std::shared_ptr<net::RpcClient> peer = kept;
  lock.unlock();
  const Instant deadline = Clock::now() + 2 * longest_silence_;
  Bytes reply;
  while (reply.empty()) {
    check();
    try {
      reply = call_until(deadline, *peer, codec::encode(Wish{chunk, referral.turn}), longest_silence_);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::not_found) return false;
      const std::lock_guard again(peers.mutex_);
      peers.failed_hosts_.insert(source.address.host);
      peers.clients_.erase(source);  // What it has yet to send would only fill the link.
      return false;
    }
  }
  const bool is_good = chunk_of(reply) == chunk;
  if (is_good) reply.copy(to.get(), reply.size());
  net::give_back(std::move(reply));
  return is_good;
}

Bytes Relay::serve(ByteView request) {
  const auto wish = codec::decode<Wish>(request);
  const Instant deadline = Clock::now() + kAnswerWithin;
  std::unique_lock lock(mutex_);
  do {
    const auto found = offers_.find(wish.chunk);
    const Offer offer = found == offers_.end() ? Offer() : found->second;
    if (offer.bytes.expired() || offer.seal != wish.chunk.seal || offer.turn >= wish.turn)
      fail(ErrorKind::not_found, "no copy");
    if (const std::shared_ptr<char> bytes = offer.is_ready ? offer.bytes.lock() : nullptr) {
      lock.unlock();
      Bytes reply = net::take_buffer(wish.chunk.bytes + net::kRoomAfterReply);
      return std::move(reply.append(bytes.get(), wish.chunk.bytes));
    }
  } while (changed_.wait_until(lock, deadline) == std::cv_status::no_timeout);
  return {};
}

}  // namespace loomsplit::store
