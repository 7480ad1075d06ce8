#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <map>

#include "net/bulk_line.h"
#include "net/event_loop.h"
#include "net/thread_pool.h"

namespace loomsplit::net {
namespace {

/// A call that waited for a thread would take the server for silent.
constexpr size_t kMostCallsAtOnce = 4096;

class IncomingCall final : public BulkCall {
 public:
  IncomingCall(BulkLine& line, StillWanted is_serving) : line_(line), is_serving_(std::move(is_serving)) {
    line_.read(bytes_of(header_), is_serving_);
    require(header_.head_bytes <= BulkRequestHeader::kMostHeadBytes, "a request's head is too long");
    head_.resize(header_.head_bytes);
    line_.read(head_, is_serving_);
  }

  ByteView head() const override { return head_; }
  uint64_t payload_bytes() const override { return header_.payload_bytes; }

  void receive(std::span<char> payload, const StillWanted& check) override {
    ensure(payload.size() == payload_bytes() && state_ == State::unread, "a payload is read once, and whole");
    state_ = State::spent;
    line_.read(payload, both(check));
    state_ = State::read;
  }

  void reply(ByteView bytes, const StillWanted& check) override { send({.bytes = bytes.size()}, bytes, both(check)); }

  /// Throws if the line can take no further call.
  void serve(const BulkServer::Handler& handler) {
    try {
      handler(*this);
    } catch (const std::exception& error) {
      if (state_ == State::spent) throw;
      const auto* known = dynamic_cast<const Error*>(&error);
      const ByteView message = error.what();
      const auto kind = static_cast<uint32_t>(known != nullptr ? known->kind() : ErrorKind::internal);
      send({.bytes = message.size(), .failed = 1, .error_kind = kind}, message, is_serving_);
    }
    if (state_ != State::spent) send({}, {}, is_serving_);
  }

 private:
  enum class State : uint8_t { unread, read, spent };

  StillWanted both(const StillWanted& check) const {
    return [this, &check] {
      is_serving_();
      if (check) check();
    };
  }

  /// The caller reads nothing until it has sent all.
  void send(const BulkReplyHeader& header, ByteView bytes, const StillWanted& check) {
    std::array<char, 16 << 10> skipped;
    for (uint64_t left = std::exchange(state_, State::spent) == State::unread ? payload_bytes() : 0; left > 0;) {
      const std::span<char> part = std::span(skipped).first(std::min<uint64_t>(left, skipped.size()));
      line_.read(part, check);
      left -= part.size();
    }
    line_.write({view_of(header), bytes}, check);
  }

  BulkLine& line_;
  const StillWanted is_serving_;
  BulkRequestHeader header_;
  Bytes head_;
  State state_ = State::unread;
};

}  // namespace

/// A line has a thread only while calls follow each other. Otherwise the event loop watches it.
class BulkServer::Impl {
 public:
  Impl(const Address& address, const Credentials& credentials, Handler handler)
      : handler_(std::move(handler)), server_(std::in_place, address, credentials, [this](const auto& channel) {
          return ChannelHandlers{.on_open = [this, channel] { watch(std::make_shared<BulkLine>(*channel)); }};
        }) {}

  ~Impl() {
    server_.reset();
    loop::run_and_wait([this] {
      is_stopping_ = true;
      idle_.clear();
    });
    threads_.reset();
    loop::run_and_wait([] {});  // For the lines that those threads handed back.
  }

  const Address& address() const { return server_->address(); }

 private:
  using Line = std::shared_ptr<BulkLine>;

  void watch(const Line& line) {
    if (is_stopping_) return;
    const auto wake = [this, line] {
      idle_.erase(line);
      threads_->submit([this, line] { serve(line); });
    };
    idle_.try_emplace(line, line->fd(), wake).first->second.wait_for(Wait::readable);
  }

  void serve(const Line& line) {
    const auto is_serving = [this] {
      if (is_stopping_) fail(ErrorKind::unavailable, "the server is stopping");
    };
    try {
      while (!is_stopping_ && line->stirs_within(BulkLine::kTick)) IncomingCall(*line, is_serving).serve(handler_);
      loop::post([this, line] { watch(line); });
    } catch (const std::exception& error) {
      discard_unsent_at_close(line->fd());
      spdlog::debug("dropped a connection for bulk calls: {}", error.what());
    }
  }

  const Handler handler_;
  std::atomic<bool> is_stopping_ = false;
  std::map<Line, loop::Watch> idle_;  ///< Used on the loop only.
  std::optional<ThreadPool> threads_{std::in_place, kMostCallsAtOnce};
  std::optional<ChannelServer> server_;
};

BulkServer::BulkServer(const Address& address, const Credentials& credentials, Handler handler)
    : impl_(std::make_unique<Impl>(address, credentials, std::move(handler))) {}

BulkServer::~BulkServer() = default;

const Address& BulkServer::address() const { return impl_->address(); }

}  // namespace loomsplit::net
