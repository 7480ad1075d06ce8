#include <atomic>

#include "net/rpc.h"
#include "net/rpc_trailer.h"
#include "net/spare_buffers.h"
#include "net/thread_pool.h"

namespace loomsplit::net {
namespace {

static_assert(sizeof(RpcTrailer) <= kRoomAfterReply);

void send_error(Channel& channel, uint64_t call, ErrorKind kind, Bytes message) {
  RpcTrailer{.call = call, .failed = 1, .error_kind = static_cast<uint32_t>(kind)}.append_to(message);
  channel.send(std::move(message));
}

/// The caller can't see that its request moves once a relay's buffers have taken it.
void report_transfer(const std::shared_ptr<Channel>& channel, Direction direction) {
  if (direction == Direction::out) return;
  Bytes word;
  RpcTrailer{.call = RpcTrailer::kStillReceiving}.append_to(word);
  channel->send(std::move(word));
}

}  // namespace

class RpcServer::Impl {
 public:
  Impl(const RpcServerOptions& options, AttentiveHandler handler)
      : options_(options),
        handler_(std::move(handler)),
        pool_(options.max_threads),
        server_(options.address, options.credentials, std::bind_front(&Impl::accept, this), options.limits) {}

  const Address& address() const { return server_.address(); }

 private:
  ChannelHandlers accept(const std::shared_ptr<Channel>& channel) {
    const std::stop_source left;
    return {.on_message = std::bind_front(&Impl::enqueue, this, channel, left.get_token()),
            .on_close = [left](const Error& /*why*/) { left.request_stop(); },
            .on_transfer = std::bind_front(report_transfer, channel)};
  }

  void enqueue(const std::shared_ptr<Channel>& channel, const std::stop_token& left, Bytes request) {
    const uint64_t call = RpcTrailer::remove_from(request).call;
    const size_t bytes = request.size();
    if (waiting_ >= options_.max_waiting || waiting_bytes_ + bytes > options_.max_waiting_bytes) {
      return send_error(*channel, call, ErrorKind::unavailable, to_string(address()) + " is overloaded");
    }
    ++waiting_;
    waiting_bytes_ += bytes;
    pool_.submit([this, channel, left, call, request = std::move(request)]() mutable {
      --waiting_;
      waiting_bytes_ -= request.size();
      answer(*channel, call, request, left);
      give_back(std::move(request));
    });
  }

  void answer(Channel& channel, uint64_t call, ByteView request, const std::stop_token& left) const {
    try {
      Bytes reply = handler_(request, channel.peer_is_coordinator(), left);
      RpcTrailer{.call = call}.append_to(reply);
      if (reply.size() > options_.limits.max_message_bytes) {
        fail(ErrorKind::refused, "a reply of {} bytes is too large", reply.size());
      }
      channel.send(std::move(reply));
    } catch (const Error& error) {
      send_error(channel, call, error.kind(), error.what());
    } catch (const std::exception& error) {
      send_error(channel, call, ErrorKind::internal, error.what());
    }
  }

  const RpcServerOptions options_;
  const AttentiveHandler handler_;
  std::atomic<size_t> waiting_ = 0;
  std::atomic<size_t> waiting_bytes_ = 0;
  ThreadPool pool_;
  ChannelServer server_;
};

RpcServer::RpcServer(const RpcServerOptions& options, Handler handler)
    : RpcServer(options, [handler = std::move(handler)](ByteView request, bool) { return handler(request); }) {}

RpcServer::RpcServer(const RpcServerOptions& options, DiscerningHandler handler)
    : RpcServer(options,
                [handler = std::move(handler)](ByteView request, bool from_coordinator, const std::stop_token&) {
                  return handler(request, from_coordinator);
                }) {}

RpcServer::RpcServer(const RpcServerOptions& options, AttentiveHandler handler)
    : impl_(std::make_unique<Impl>(options, std::move(handler))) {}

RpcServer::~RpcServer() = default;

const Address& RpcServer::address() const { return impl_->address(); }

}  // namespace loomsplit::net
