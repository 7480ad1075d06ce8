#include "transport/socket_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>

#include "base/error.h"
#include "net/tls.h"
#include "unit/net/peers.h"

namespace loomsplit::transport {
namespace {

std::array<Descriptor, 2> socket_pair(int type) {
  int ends[2];
  ensure(socketpair(AF_UNIX, type | SOCK_NONBLOCK, 0, ends) == 0, "there is no socket");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

class SealedStream : public testing::Test {
 protected:
  SealedStream() {
    static const net::Authority authority;
    const net::TlsContext context = net::make_tls_context(authority.files(), net::TlsRole::member);
    auto [near, far] = socket_pair(SOCK_STREAM);
    net::Stream one(std::move(near), net::Side::connector, context.get());
    net::Stream other(std::move(far), net::Side::acceptor, context.get());
    for (int turn = 0; turn < 4; ++turn) one.handshake(), other.handshake();
    writer_.emplace(std::move(one), /*tls=*/true);
    reader_.emplace(std::move(other), /*tls=*/true);
  }

  std::optional<SocketStream> writer_, reader_;
};

TEST_F(SealedStream, WritesTheRecordsOfAMessageAtOnce) {
  const auto [near, far] = socket_pair(SOCK_SEQPACKET);  // It keeps the writes apart.
  ASSERT_GE(dup2(near.get(), writer_->fd()), 0);
  const Bytes body(70'000, 'b');
  Gather message{"head", body};
  writer_->write(message);
  EXPECT_EQ(message.size(), 0U);
  Bytes first(100'000, '\0');
  EXPECT_GT(recv(far.get(), first.data(), first.size(), 0), std::ssize(body));
}

TEST_F(SealedStream, LosesAndRepeatsNothingWhenItsSocketIsFull) {
  const int room = 20'000;
  setsockopt(writer_->fd(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  std::mt19937 random(1);
  Bytes all(1'500'000, '\0'), received;
  for (char& byte : all) byte = static_cast<char>(random());
  size_t written = 0, offered = 0, refusals = 0;
  while (received.size() < all.size()) {
    if (offered == written || random() % 8 == 0) offered = std::min(all.size(), offered + 1 + random() % 200'000);
    const Bytes moved = all.substr(written, offered - written);
    const size_t head = std::min<size_t>(moved.size(), random() % 3 * 9'000);
    Gather rest{ByteView(moved).substr(0, head), ByteView(moved).substr(head)};
    writer_->write(rest);
    written = offered - rest.size();
    refusals += rest.size() > 0 ? 1 : 0;
    if (random() % 2 == 0) reader_->read([&](ByteView bytes) { received += bytes; });
  }
  EXPECT_TRUE(received == all);
  EXPECT_EQ(written, all.size());
  EXPECT_GT(refusals, 10U);
}

}  // namespace
}  // namespace loomsplit::transport
