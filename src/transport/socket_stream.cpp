#include "transport/socket_stream.h"

#include <sys/socket.h>

#include <array>

#include "base/error.h"
#include "transport/system.h"

namespace loomsplit::transport {
namespace {

/// Up to here, joining the two parts costs less than a gathering write.
constexpr size_t kJoinBytes = 2048;
constexpr size_t kReadBytes = 128 << 10;
constexpr size_t kBytesPerTurn = 2 << 20;
/// A stream whose socket is full keeps up to this much. More would also leave the cache.
constexpr size_t kSealedAtOnce = 128 << 10;

size_t bytes_sent(ssize_t result) {
  if (result < 0 && !would_block()) fail_with_errno("send");
  return static_cast<size_t>(std::max<ssize_t>(result, 0));
}

}  // namespace

SocketStream::SocketStream(net::Stream socket, bool tls) : socket_(std::move(socket)), tls_(tls) {
  socket_.read_ahead();
}

void SocketStream::write(Gather& bytes) {
  if (!tls_) return bytes.remove_front(write_plain(bytes));
  while (bytes.size() > 0) {
    const size_t written = write_sealed(bytes);
    if (written == 0) return;
    bytes.remove_front(written);
  }
}

size_t SocketStream::write_plain(const Gather& bytes) {
  if (bytes.head.empty()) return socket_.write_some(bytes.body).bytes;
  if (bytes.size() <= kJoinBytes) {
    std::array<char, kJoinBytes> joined;
    bytes.copy_front(joined.data(), bytes.size());
    return socket_.write_some({joined.data(), bytes.size()}).bytes;
  }
  iovec parts[] = {{const_cast<char*>(bytes.head.data()), bytes.head.size()},
                   {const_cast<char*>(bytes.body.data()), bytes.body.size()}};
  const msghdr message{.msg_iov = parts, .msg_iovlen = std::size(parts)};
  return bytes_sent(::sendmsg(fd(), &message, MSG_NOSIGNAL));
}

size_t SocketStream::write_sealed(const Gather& bytes) {
  ByteView records = unsent_records_;
  if (records.empty()) {
    const ByteView head = bytes.head.substr(0, kSealedAtOnce), body = bytes.body.substr(0, kSealedAtOnce - head.size());
    records = seal({head, body});
    sealed_bytes_ = head.size() + body.size();
  }
  ensure(bytes.size() >= sealed_bytes_, "bytes that were sealed weren't offered again");
  const int flags = MSG_NOSIGNAL | (bytes.size() > sealed_bytes_ ? MSG_MORE : 0);
  const size_t sent = bytes_sent(::send(fd(), records.data(), records.size(), flags));
  if (sent > 0 || unsent_records_.empty()) Bytes(records.substr(sent)).swap(unsent_records_);
  return unsent_records_.empty() ? sealed_bytes_ : 0;
}

/// The view lasts until this thread's next call.
ByteView SocketStream::seal(Gather bytes) {
  thread_local Bytes records;  // All streams share it, so it stays in the cache.
  records.clear();
  if (!bytes.head.empty()) {
    std::array<char, kTlsRecordBytes> first;
    const size_t count = std::min(bytes.size(), first.size());
    bytes.copy_front(first.data(), count);
    bytes.remove_front(count);
    socket_.seal({first.data(), count}, records);
  }
  for (const ByteView rest : {bytes.head, bytes.body}) {
    if (!rest.empty()) socket_.seal(rest, records);
  }
  return records;
}

void SocketStream::read(ByteSink sink) {
  // On the stack, all streams share the buffer, and it stays in the cache. Nothing may be left inside TLS, where
  // polling wouldn't find it.
  std::array<char, kReadBytes> buffer;
  for (size_t total = 0; total < kBytesPerTurn || socket_.holds_unread();) {
    const net::Transfer got = socket_.read_some(buffer);
    if (got.wait != net::Wait::none) return;
    if (got.bytes == 0) fail(ErrorKind::unavailable, "the connection was closed");
    sink({buffer.data(), got.bytes});
    if (got.bytes < (tls_ ? kTlsRecordBytes : kReadBytes) && !socket_.holds_unread()) return;
    total += got.bytes;
  }
}

}  // namespace loomsplit::transport
