#pragma once

#include "net/socket.h"
#include "transport/stream.h"

namespace loomsplit::transport {

constexpr size_t kTlsRecordBytes = 16 << 10;

/// A stream over TCP, with or without TLS. A message's records leave in one system call: see journal/one-write.md.
class SocketStream final : public ByteStream {
 public:
  SocketStream(net::Stream socket, bool tls);

  int fd() const override { return socket_.fd(); }
  void write(Gather& bytes) override;
  void read(ByteSink sink) override;

 private:
  size_t write_plain(const Gather& bytes);
  size_t write_sealed(const Gather& bytes);
  ByteView seal(Gather bytes);

  net::Stream socket_;
  bool tls_;
  /// Bytes count as written once all of their records are. Until then the caller holds them, and offers them again.
  size_t sealed_bytes_ = 0;
  Bytes unsent_records_;
};

}  // namespace loomsplit::transport
