#pragma once

#include "net/socket.h"
#include "transport/stream.h"

namespace loomsplit::transport {

constexpr size_t kTlsRecordBytes = 16 << 10;

/// A stream over TCP, with or without TLS.
class SocketStream final : public ByteStream {
 public:
  SocketStream(net::Stream socket, bool tls);

  int fd() const override { return socket_.fd(); }
  void write(Gather& bytes) override;
  void read(ByteSink sink) override;

 private:
  size_t write_some(const Gather& bytes);

  net::Stream socket_;
  bool tls_;
};

}  // namespace loomsplit::transport
