#include "transport/movable_stream.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "net/socket.h"
#include "transport/frame.h"
#include "transport/socket_stream.h"

namespace loomsplit::transport {
namespace {

constexpr size_t kBlockBytes = 64 << 10;

}  // namespace

MovableStream::MovableStream(std::unique_ptr<ByteStream> first, uint64_t id) : id_(id) {
  connections_.push_back({.socket = std::move(first), .was_written = true, .opening_bytes = sizeof(Opening)});
}

void MovableStream::write(Gather& bytes) {
  catch_up();
  if (is_behind()) return;
  const Gather all = bytes;
  connections_.back().socket->write(bytes);
  keep(all.head.substr(0, all.head.size() - bytes.head.size()));
  keep(all.body.substr(0, all.body.size() - bytes.body.size()));
  if (kept_end_ >= next_forgetting_) forget_acknowledged();
}

void MovableStream::keep(ByteView sent) {
  while (!sent.empty()) {
    if (kept_.empty() || kept_.back().size() == kBlockBytes) kept_.emplace_back();
    const ByteView part = sent.substr(0, kBlockBytes - kept_.back().size());
    kept_.back().append(part);
    next_sent_ = kept_end_ += part.size();
    sent.remove_prefix(part.size());
  }
}

/// TLS only adds bytes, but a record is of no use until all of it has come.
void MovableStream::forget_acknowledged() {
  next_forgetting_ = kept_end_ + kBlockBytes;
  int queued = 0;
  if (kept_.empty() || ioctl(fd(), SIOCOUTQ, &queued) != 0) return;
  const uint64_t doubtful = queued == 0 ? 0 : queued + kTlsRecordBytes;
  for (; !kept_.empty() && kept_begin_ + kept_.front().size() + doubtful <= next_sent_; kept_.pop_front())
    kept_begin_ += kept_.front().size();
}

void MovableStream::add(std::unique_ptr<ByteStream> socket, bool dialed) {
  const auto added = connections_.insert(std::prev(connections_.end()), {.socket = std::move(socket)});
  if (dialed) move_to(added);
}

std::vector<int> MovableStream::fds() const {
  std::vector<int> all;
  all.reserve(connections_.size());
  for (const Connection& connection : connections_) all.push_back(connection.socket->fd());
  return all;
}

void MovableStream::move_to(std::list<Connection>::iterator connection) {
  const Opening opening{id_, ++moves_, kept_begin_};
  unsent_opening_ = bytes_of(opening);
  next_sent_ = kept_begin_;
  connection->was_written = true;
  connections_.splice(connections_.end(), connections_, connection);
}

void MovableStream::catch_up() {
  while (is_behind()) {
    Gather rest{.head = unsent_opening_};
    if (const uint64_t at = next_sent_ - kept_begin_; next_sent_ < kept_end_)
      rest.body = ByteView(kept_[at / kBlockBytes]).substr(at % kBlockBytes);
    const Gather all = rest;
    connections_.back().socket->write(rest);
    next_sent_ += all.body.size() - rest.body.size();
    unsent_opening_.erase(0, all.head.size() - rest.head.size());
    if (rest.size() > 0) return;
  }
}

void MovableStream::read(ByteSink sink) {
  connections_.remove_if([&](Connection& connection) { return !read_from(connection, sink); });
  const auto invites = [](const Connection& each) { return each.is_open() && !each.was_written; };
  while (std::ranges::any_of(connections_, invites)) move_to(std::ranges::find_if(connections_, invites));
  // An end never returns to a connection that it has left.
  connections_.remove_if([&](const Connection& each) {
    const bool is_spent = &each != &connections_.back() && each.is_open() && each.opening.moves < latest_.moves &&
                          taken_ >= latest_.first_byte;
    if (is_spent) net::discard_unsent_at_close(each.socket->fd());
    return is_spent;
  });
  catch_up();
}

/// Returns whether the connection lasts.
bool MovableStream::read_from(Connection& connection, ByteSink sink) {
  bool is_in_sink = false;
  try {
    connection.socket->read([&](ByteView bytes) {
      if (!connection.is_open()) read_opening(connection, bytes);
      is_in_sink = true;
      if (!bytes.empty()) take(std::exchange(connection.next_byte, connection.next_byte + bytes.size()), bytes, sink);
      is_in_sink = false;
    });
    return true;
  } catch (const Error&) {
    if (is_in_sink || &connection == &connections_.back()) throw;
    return false;
  }
}

void MovableStream::read_opening(Connection& connection, ByteView& bytes) {
  Opening& opening = connection.opening;
  const size_t had = connection.opening_bytes;
  connection.opening_bytes += bytes.copy(reinterpret_cast<char*>(&opening) + had, sizeof opening - had);
  bytes.remove_prefix(connection.opening_bytes - had);
  if (!connection.is_open()) return;
  require(opening.id == id_, "the connection belongs to an earlier link");
  connection.next_byte = opening.first_byte;
  if (opening.moves > latest_.moves) latest_ = opening;
}

void MovableStream::take(uint64_t first_byte, ByteView bytes, ByteSink sink) {
  if (first_byte > taken_) return void(early_.emplace(first_byte, bytes));
  const auto pass_on = [&](uint64_t first, ByteView some) {
    if (first + some.size() > taken_) sink(some.substr(std::exchange(taken_, first + some.size()) - first));
  };
  pass_on(first_byte, bytes);
  for (; !early_.empty() && early_.begin()->first <= taken_; early_.erase(early_.begin()))
    pass_on(early_.begin()->first, early_.begin()->second);
}

}  // namespace loomsplit::transport
