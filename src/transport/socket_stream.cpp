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

}  // namespace

SocketStream::SocketStream(net::Stream socket, bool tls) : socket_(std::move(socket)), tls_(tls) {
  socket_.read_ahead();
}

void SocketStream::write(Gather& bytes) {
  // TLS takes a record at a time. A plain socket that took only a part is full.
  size_t written = 0;
  do {
    written = write_some(bytes);
    bytes.remove_front(written);
  } while (tls_ && written > 0 && bytes.size() > 0);
}

size_t SocketStream::write_some(const Gather& bytes) {
  if (bytes.head.empty()) return socket_.write_some(bytes.body).bytes;
  if (tls_ || bytes.size() <= kJoinBytes) {
    // A byte beyond the record shows that more follows, so that records fill TCP's packets.
    std::array<char, kTlsRecordBytes + 1> joined;
    const size_t count = std::min(bytes.size(), joined.size());
    bytes.copy_front(joined.data(), count);
    return socket_.write_some({joined.data(), count}).bytes;
  }
  iovec parts[] = {{const_cast<char*>(bytes.head.data()), bytes.head.size()},
                   {const_cast<char*>(bytes.body.data()), bytes.body.size()}};
  const msghdr message{.msg_iov = parts, .msg_iovlen = std::size(parts)};
  const ssize_t written = ::sendmsg(fd(), &message, MSG_NOSIGNAL);
  if (written < 0 && !would_block()) fail_with_errno("send");
  return static_cast<size_t>(std::max<ssize_t>(written, 0));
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
