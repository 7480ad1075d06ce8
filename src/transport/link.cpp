#include "transport/link.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "transport/system.h"

namespace loomsplit::transport {
namespace {

/// One TLS record.
constexpr size_t kGatherBytes = 16 << 10;
/// What a new socket holds.
constexpr size_t kBulkBytes = 128 << 10;

}  // namespace

void Link::connect(std::unique_ptr<ByteStream> stream) {
  stream_ = std::move(stream);
  rings_ = dynamic_cast<SharedStream*>(stream_.get());
  sockets_ = dynamic_cast<MovableStream*>(stream_.get());
  activity_.heard = true;
  gauge_ = {};
  watch(EPOLL_CTL_ADD);
  if (!write_error_.empty()) shutdown(stream_->fd(), SHUT_RDWR);
  flush();
  if (rings_ == nullptr) ping();
}

void Link::add_connection(std::unique_ptr<ByteStream> socket, bool dialed) {
  poll_for(EPOLL_CTL_ADD, socket->fd(), /*output=*/false);
  sockets_->add(std::move(socket), dialed);
  if (dialed) gauge_.restart_counts();
  watch_all_connections();
}

void Link::put_on_trial() {
  if (!stream_ || rings_ != nullptr || !writable_ || has_backlog() || has_gathered()) return;
  ping();
  on_trial_ = !has_backlog();
  writable_ = true;  // Even if the ping has failed, since frames are kept for the next connection.
}

void Link::disconnect() {
  if (stream_) epoll_ctl(poller_, EPOLL_CTL_DEL, stream_->fd(), nullptr);
  stream_.reset();
  rings_ = nullptr;
  sockets_ = nullptr;
  std::exchange(parser_, {});  // Assignment would keep the buffer.
  on_trial_ = has_had_input_ = false;
  write_error_.clear();
}

void Link::close() {
  disconnect();
  backlog_.clear();
  writable_ = false;
}

void Link::send(AttemptKey key, FrameKind kind, ByteView body) {
  send_quietly(key, kind, body);
  if (rings_ != nullptr) rings_->ring_bell();
}

void Link::send_quietly(AttemptKey key, FrameKind kind, ByteView body) {
  send_gathered();
  const FrameHeader header = FrameHeader::of(key, kind, body.size());
  activity_.sent |= kind == FrameKind::packet;
  write({bytes_of(header), body}, key);
}

void Link::send_together(AttemptKey key, std::span<const std::pair<uint16_t, ByteView>> packets) {
  send_gathered();
  activity_.sent = true;
  thread_local Bytes frames;
  frames.clear();
  try {
    for (const auto& [peer, packet] : packets)
      frames.append(bytes_of(FrameHeader::of(key, FrameKind::packet, packet.size()))).append(packet);
  } catch (const std::exception& error) {
    return give_up_writing(error);
  }
  write({.body = frames}, key);
}

void Link::send_long(AttemptKey key, std::vector<Bytes> pieces) {
  send_gathered();
  if (!writable_) return;
  activity_.sent = true;
  try {
    backlog_.append(std::move(pieces), key);
    if (stream_) flush();
  } catch (const std::exception& error) {
    give_up_writing(error);
  }
}

bool Link::can_gather(ByteView packet) const {
  return rings_ == nullptr && gathered_.size() + sizeof(FrameHeader) + packet.size() <= kGatherBytes;
}

void Link::gather(AttemptKey key, ByteView packet) {
  const FrameHeader header = FrameHeader::of(key, FrameKind::packet, packet.size());
  gathered_.reserve(kGatherBytes);  // So a header is never left without its body.
  gathered_.append(bytes_of(header)).append(packet);
  activity_.sent = true;
}

void Link::send_gathered() {
  if (gathered_.empty()) return;
  write({.body = gathered_});
  gathered_.clear();
}

void Link::write(Gather bytes, AttemptKey key) {
  if (!writable_) return;
  try {
    if (stream_ && !on_trial_ && backlog_.empty()) stream_->write(bytes);
    if (bytes.size() == 0) return;
    backlog_.append(bytes, key);
    if (stream_) watch(EPOLL_CTL_MOD);
  } catch (const std::exception& error) {
    give_up_writing(error);
  }
}

void Link::ping() {
  if (!stream_ || on_trial_ || !backlog_.empty()) return;
  const Instant now = Clock::now();
  send({}, FrameKind::ping, bytes_of(now));
  timer_.ping_written(Clock::now() - now);
}

Instant Link::watch_last_packet(Instant now) {
  if (!timer_.is_new()) overdue_.packet_sent(now, times().round_trip);
  return overdue_.due();
}

Instant Link::nudge_if_overdue(Instant now) {
  if (!stream_ || on_trial_) return Instant::max();
  if (now >= overdue_.due() && overdue_.wants_nudge(now, tcp_state_of(stream_->fd()))) send({}, FrameKind::nudge, {});
  return overdue_.due();
}

void Link::service(FrameSink sink) {
  size_t arrived = 0;
  const bool is_moving = sockets_ != nullptr && sockets_->is_moving();
  const int written = stream_->fd();
  try {
    stream_->read([&](ByteView bytes) {
      arrived += bytes.size();
      take_input(bytes, sink);
    });
  } catch (const Error&) {
    if (write_error_.empty()) throw;
    throw Error(ErrorKind::unavailable, write_error_);
  }
  if (is_moving) {
    if (!write_error_.empty() && stream_->fd() != written) throw Error(ErrorKind::unavailable, write_error_);
    if (stream_->fd() != written) gauge_.restart_counts();
    watch_all_connections();
  }
  activity_.moved_bulk |= rings_ == nullptr && (arrived >= kBulkBytes || has_backlog());
  if (has_backlog()) flush();
}

bool Link::exchange_by_rings(FrameSink sink) {
  const bool had_input = rings_->has_input();
  rings_->read_ring([&](ByteView bytes) { take_input(bytes, sink); });
  return (has_backlog() && flush()) || had_input;
}

void Link::take_input(ByteView bytes, FrameSink sink) {
  activity_.heard = has_had_input_ = true;
  on_trial_ = false;
  parser_.feed(bytes, [&](const FrameHeader& header, ByteView body) {
    if (header.kind == FrameKind::ping) {
      send({}, FrameKind::pong, body);
    } else if (header.kind == FrameKind::pong) {
      take_pong(body);
    } else if (header.kind != FrameKind::nudge) {
      activity_.got_packet = true;
      sink(header, body);
    }
  });
  activity_.receiving |= parser_.mid_frame();
}

void Link::take_pong(ByteView body) {
  Instant sent;
  require(body.size() == sizeof sent, "the peer sent a malformed frame");
  std::memcpy(&sent, body.data(), sizeof sent);
  timer_.pong(Clock::now() - sent);
  if (timer_.is_new()) ping();
}

Link::Activity Link::take_activity() {
  if (!activity_.receiving) parser_.release();
  if (!activity_.sent) gathered_.shrink_to_fit();
  if (sockets_ != nullptr) sockets_->forget_acknowledged();
  return std::exchange(activity_, {});
}

bool Link::flush() {
  if (on_trial_) return false;
  try {
    const bool moved = backlog_.flush(*stream_);
    if (moved && rings_ != nullptr) rings_->ring_bell();
    watch(EPOLL_CTL_MOD);
    return moved;
  } catch (const std::exception& error) {
    give_up_writing(error);
    return false;
  }
}

/// Input may still hold the peer's goodbye, so the link ends by way of reading.
void Link::give_up_writing(const std::exception& error) {
  writable_ = on_trial_ = false;
  backlog_.clear();
  write_error_ = error.what();
  if (stream_) shutdown(stream_->fd(), SHUT_RDWR);
}

bool Link::wants_output() const {
  return sockets_ != nullptr && (sockets_->is_behind() || (has_backlog() && !on_trial_));
}

void Link::watch(int operation) {
  if (operation == EPOLL_CTL_ADD || wants_output() != watching_output_)
    poll_for(operation, stream_->fd(), wants_output());
}

void Link::watch_all_connections() {
  for (const int fd : sockets_->fds()) poll_for(EPOLL_CTL_MOD, fd, fd == stream_->fd() && wants_output());
}

void Link::poll_for(int operation, int fd, bool output) {
  epoll_event event{.events = EPOLLIN | (output ? EPOLLOUT : 0U), .data = {.u64 = key_}};
  checked(epoll_ctl(poller_, operation, fd, &event), "watch a connection");
  if (fd == stream_->fd()) watching_output_ = output;
}

}  // namespace loomsplit::transport
