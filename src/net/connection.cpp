#include "net/connection.h"

#include <unistd.h>

#include <array>
#include <limits>
#include <thread>

#include "base/ticks.h"
#include "net/handshake_turns.h"
#include "net/local_user.h"
#include "net/pacing.h"

namespace loomsplit::net {
namespace {

/// After moving this much, a channel lets the others have the loop.
constexpr size_t kBytesInOneTurn = size_t{1} << 20;
constexpr Duration kLookEvery = std::chrono::milliseconds(250);
/// An idle channel needs no timer.
constexpr Duration kLookFor = std::chrono::seconds(5);

Error closed_here() { return {ErrorKind::unavailable, "this side closed the connection"}; }

}  // namespace

std::shared_ptr<Channel> Channel::connect(const Address& address, const Credentials& credentials,
                                          ChannelHandlers handlers, const ChannelLimits& limits) {
  auto connection = std::make_shared<Connection>(Side::connector, address, credentials, std::move(handlers), limits);
  loop::post([connection] { connection->start_connector(); });
  return connection;
}

Connection::Connection(Side side, Address peer, const Credentials& credentials, ChannelHandlers handlers,
                       const ChannelLimits& limits)
    : side_(side),
      peer_(std::move(peer)),
      credentials_(credentials),
      limits_(limits),
      handlers_(std::make_shared<ChannelHandlers>(std::move(handlers))),
      handshake_(credentials, side) {
  require(limits.max_message_bytes <= std::numeric_limits<FrameLength>::max(), "a message can't reach 4 GiB");
}

void Connection::start_connector() {
  guarded([this] {
    start_deadline();
    send_in_handshake(handshake_.greeting());
    if (const auto endpoint = resolve_at_once(peer_)) return attach(start_connecting(*endpoint, limits_.unpaced));
    std::thread([this, self = shared_from_this()] {
      try {
        const Endpoint endpoint = resolve(peer_, limits_.handshake_timeout);
        {
          const std::lock_guard lock(mutex_);
          looked_up_ = endpoint;
        }
        loop::post([this, self, endpoint] { guarded([&] { attach(start_connecting(endpoint, limits_.unpaced)); }); });
      } catch (const std::exception& error) {
        close_soon(Error(ErrorKind::unavailable, error.what()));
      }
    }).detach();
  });
}

bool Connection::has_lost_its_name() const {
  std::unique_lock lock(mutex_);
  const std::optional<Endpoint> endpoint = looked_up_;
  lock.unlock();
  return endpoint && leads_elsewhere(peer_, *endpoint);
}

void Connection::start_acceptor(Descriptor socket) {
  guarded([&] {
    start_deadline();
    attach(std::move(socket));
  });
}

void Connection::replace_handlers(ChannelHandlers handlers) {
  if (handlers_) handlers_ = std::make_shared<ChannelHandlers>(std::move(handlers));
}

Stream Connection::take_stream() {
  write();  // An acceptor's proof.
  if (send_queue_.bytes() > 0) fail(ErrorKind::unavailable, "the handshake's last message can't be sent");
  close();
  stream_ready_ = false;
  watch_.reset();
  (std::lock_guard(mutex_), socket_ = -1);
  return *std::exchange(stream_, std::nullopt);
}

bool Connection::send(Bytes message) {
  if (closing_) return false;
  if (message.size() > limits_.max_message_bytes) {
    close_soon(Error(ErrorKind::refused, fmt::format("a message of {} bytes is over the limit of {}", message.size(),
                                                     limits_.max_message_bytes)));
    return false;
  }
  const size_t bytes = sizeof(FrameLength) + message.size();
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ + bytes > limits_.max_queued_bytes) {
    close_soon(Error(ErrorKind::unavailable, fmt::format("it has left {} bytes unread", queued_bytes())));
    return false;
  }
  if (sent_.bytes() == 0) loop::post([this, self = shared_from_this()] { guarded([this] { write(); }); });
  queued_bytes_ += bytes;
  sent_.add(std::move(message));
  return true;
}

Traffic Connection::traffic() const {
  const std::lock_guard lock(mutex_);
  return traffic_of(socket_);
}

void Connection::close() { close_soon(closed_here()); }

void Connection::close_and_wait() {
  closing_ = true;
  loop::run_and_wait([self = shared_from_this()] { self->finish(closed_here()); });
}

void Connection::close_soon(const Error& why) {
  if (!closing_.exchange(true)) loop::post([self = shared_from_this(), why] { self->finish(why); });
}

void Connection::guarded(const std::function<void()>& response) {
  if (!handlers_) return;
  try {
    response();
  } catch (const Error& error) {
    finish(error);
  } catch (const std::exception& error) {
    finish(Error(ErrorKind::internal, error.what()));
  }
}

void Connection::start_deadline() {
  deadline_.emplace(limits_.handshake_timeout, [this, self = shared_from_this()] {
    finish(Error(ErrorKind::unavailable, fmt::format("no handshake in {:g} s", to_seconds(limits_.handshake_timeout))));
  });
}

void Connection::attach(Descriptor socket) {
  if (limits_.impatient) end_if_unreachable(socket);
  stream_.emplace(std::move(socket), side_, credentials_.member_context());
  (std::lock_guard(mutex_), socket_ = stream_->fd());
  stream_->read_ahead();
  if (side_ == Side::acceptor) peer_ = stream_->peer();
  watch_.emplace(stream_->fd(), [this, self = shared_from_this()] { guarded([this] { advance(); }); });
  advance();
}

void Connection::advance() {
  if (stream_ready_) {
    read();
    write();
  } else if (credentials_.tls()) {
    await_handshake_turn(side_, began_, [this, self = shared_from_this()] { guarded([this] { open_stream(); }); });
  } else {
    open_stream();
  }
}

void Connection::open_stream() {
  if (const Wait wait = stream_->handshake(); wait != Wait::none) return watch_->wait_for(wait);
  stream_ready_ = true;
  advance();
}

void Connection::read() {
  static std::array<char, size_t{64} << 10> buffer;  // One thread reads for all channels, so idle ones hold none.
  for (size_t moved = 0; moved < kBytesInOneTurn;) {
    if (closing_) return;
    const bool direct = inbox_.gap().size() >= buffer.size();
    const Transfer transfer = stream_->read_some(direct ? inbox_.gap() : buffer);
    if (transfer.wait != Wait::none) return watch_->wait_for(transfer.wait);
    if (transfer.bytes == 0) {
      fail(ErrorKind::unavailable, "{}",
           handshake_.succeeded() ? "it closed the connection"
                                  : "it hung up during the handshake; it may have different TLS settings");
    }
    moved += transfer.bytes;
    last_moved_ = Clock::now();

    if (direct) inbox_.filled(transfer.bytes);
    ByteView input(buffer.data(), direct ? 0 : transfer.bytes);
    while (!closing_) {
      auto message =
          inbox_.feed(input, handshake_.succeeded() ? limits_.max_message_bytes : Handshake::kMaxMessageBytes);
      if (!message) break;
      deliver(std::move(*message));
    }
  }
  loop::post([this, self = shared_from_this()] { guarded([this] { advance(); }); });
}

void Connection::deliver(Bytes message) {
  const std::shared_ptr handlers = handlers_;
  if (handshake_.succeeded()) {
    if (handlers->on_message) handlers->on_message(std::move(message));
    return;
  }
  if (handshake_.awaits_greeting()) identify_peer();
  Handshake::Response response = handshake_.receive(message);
  if (response.reply) send_in_handshake(std::move(*response.reply));
  if (response.failure) throw Error(*response.failure);
  if (!handshake_.succeeded()) return;
  deadline_.reset();
  if (handlers->on_open) handlers->on_open();
}

/// At its greeting: it then waits for an answer, and this side has proved nothing yet.
void Connection::identify_peer() {
  if (credentials_.tls()) {
    const Holder holder = stream_->holder();
    if (side_ == Side::connector && !credentials_.may_serve(holder)) {
      fail(ErrorKind::denied, "it has the certificate of another machine, {}", holder.name);
    }
    peer_is_coordinator_ = holder.is_coordinator;
    peer_holder_ = holder;
    return;
  }
  // Nothing ties a proof to its connection, so a user who took a restarting member's port could pass it on.
  const std::optional<uid_t> user = user_at_other_end(stream_->fd());
  if (!user) fail(ErrorKind::unavailable, "it hung up during the handshake");
  if (user != ::geteuid()) fail(ErrorKind::denied, "it is a process of another user, {}", *user);
  peer_is_coordinator_ = true;
}

void Connection::send_in_handshake(Bytes message) {
  queued_bytes_ += sizeof(FrameLength) + message.size();
  send_queue_.add(std::move(message));
}

void Connection::write() {
  if (!stream_ready_) return;
  if (handshake_.succeeded()) {
    const std::lock_guard lock(mutex_);
    send_queue_.take(sent_);
  }
  watch_traffic();
  for (size_t moved = 0; send_queue_.bytes() > 0;) {
    if (moved >= kBytesInOneTurn) return watch_->wait_for(Wait::writable);
    const Transfer transfer = stream_->write_some(send_queue_.front());
    if (transfer.wait != Wait::none) return watch_->wait_for(transfer.wait);
    send_queue_.consume(transfer.bytes);
    queued_bytes_ -= transfer.bytes;
    moved += transfer.bytes;
    last_moved_ = Clock::now();
  }
}

void Connection::watch_traffic() {
  if (next_look_ || !handlers_ || !handlers_->on_transfer) return;
  const Instant now = Clock::now();
  next_look_.emplace(next_tick(now + kLookEvery / 2, kLookEvery) - now,
                     [this, self = shared_from_this()] { guarded([this] { look_at_traffic(); }); });
}

void Connection::look_at_traffic() {
  if (limits_.impatient) suit_algorithm_to_losses(stream_->fd());  // It must not stand still for long.
  const Traffic before = std::exchange(traffic_, traffic_of(stream_->fd()));
  const bool more_comes = inbox_.is_mid_message() || stream_->holds_unread();
  const bool more_goes = traffic_.has_unsent || send_queue_.bytes() > 0;
  const bool in = (more_comes && traffic_.bytes_received != before.bytes_received) ||
                  traffic_.received_past_gaps != before.received_past_gaps;
  const bool out = more_goes && traffic_.delivered != before.delivered;
  if (in || out) last_moved_ = Clock::now();
  next_look_.reset();
  if (more_comes || more_goes || Clock::now() - last_moved() < kLookFor) watch_traffic();
  if (!handshake_.succeeded() || closing_) return;
  const std::shared_ptr handlers = handlers_;
  if (in) handlers->on_transfer(Direction::in);
  if (out && handlers_) handlers->on_transfer(Direction::out);
}

void Connection::finish(const Error& why) {
  const std::shared_ptr handlers = std::move(handlers_);
  if (!handlers) return;
  const auto self = shared_from_this();
  closing_ = true;
  try {
    write();
  } catch (const Error&) {  // The last words are lost; `why` is the first cause.
  }
  stream_ready_ = false;
  deadline_.reset();
  next_look_.reset();
  watch_.reset();
  (std::lock_guard(mutex_), socket_ = -1);
  stream_.reset();
  inbox_ = {};
  send_queue_ = {};
  if (handlers->on_close) handlers->on_close(Error(why.kind(), fmt::format("{}: {}", to_string(peer_), why.what())));
}

}  // namespace loomsplit::net
