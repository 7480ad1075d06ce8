#include "transport/movable_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <random>

#include "base/error.h"
#include "transport/socket_stream.h"

namespace loomsplit::transport {
namespace {

/// A local socket counts as unacknowledged what its peer hasn't read, so one that is no longer read is cut.
class Wire final : public ByteStream {
 public:
  Wire(int socket, const bool& is_cut)
      : socket_(net::Stream(Descriptor(socket), net::Side::acceptor, nullptr), /*tls=*/false), is_cut_(is_cut) {}

  int fd() const override { return socket_.fd(); }
  void write(Gather& bytes) override { socket_.write(bytes); }
  void read(ByteSink sink) override {
    if (!is_cut_) socket_.read(sink);
  }

 private:
  SocketStream socket_;
  const bool& is_cut_;
};

class TwoEnds : public ::testing::Test {
 protected:
  std::array<std::unique_ptr<ByteStream>, 2> connect() {
    int ends[2];
    ensure(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0, "there is no socket");
    return {std::make_unique<Wire>(ends[0], cuts_.emplace_back()),
            std::make_unique<Wire>(ends[1], cuts_.emplace_back())};
  }
  void start(uint64_t first_id = 1, uint64_t second_id = 1) {
    auto [one, other] = connect();
    ends_ = {std::make_unique<MovableStream>(std::move(one), first_id),
             std::make_unique<MovableStream>(std::move(other), second_id)};
    sent_ = received_ = {};
  }
  void dial_from(size_t end) {
    auto [dialed, accepted] = connect();
    ends_[1 - end]->add(std::move(accepted), /*dialed=*/false);
    ends_[end]->add(std::move(dialed), /*dialed=*/true);
  }
  void write(size_t end, ByteView bytes) {
    Gather rest{bytes.substr(0, 1), bytes.substr(1)};
    ends_[end]->write(rest);
    sent_[end] += bytes.substr(0, bytes.size() - rest.size());
  }
  void read(size_t end) {
    ends_[end]->read([&](ByteView bytes) { received_[end] += bytes; });
  }

  std::deque<bool> cuts_;
  std::array<std::unique_ptr<MovableStream>, 2> ends_;
  std::array<Bytes, 2> sent_, received_;
};

TEST_F(TwoEnds, GetEachByteOnceThroughAnyCutsAndMoves) {
  std::mt19937_64 random(1);
  Bytes noise(1 << 20, '\0');
  std::ranges::generate(noise, std::ref(random));
  for (int round = 0; round < 100; ++round) {
    start();
    for (int step = 0; step < 200; ++step) {
      const size_t end = random() % 2, action = random() % 40;
      if (action == 0) dial_from(end);
      if (action == 1) cuts_[cuts_.size() - 1 - end] = true;
      if (action > 1 && action < 8) ends_[end]->forget_acknowledged();
      if (action >= 8 && action < 22) write(end, ByteView(noise).substr(random() % 1000, 3 << (random() % 17)));
      if (action >= 22) read(end);
    }
    for (int step = 0; step < 100; ++step) {
      if (step == 50) dial_from(round % 2);
      read(step % 2);
    }
    ASSERT_TRUE(received_[0] == sent_[1] && received_[1] == sent_[0]) << round;
  }
}

TEST_F(TwoEnds, CloseTheConnectionThatBothHaveLeft) {
  start();
  write(0, "lost");
  std::ranges::fill(cuts_, true);
  dial_from(1);
  for (const size_t end : {1, 0, 1}) read(end);
  EXPECT_EQ(received_[1], "lost");
  EXPECT_FALSE(ends_[0]->is_moving() || ends_[1]->is_moving());
  ends_[0].reset();
  EXPECT_THROW(read(1), Error);
}

TEST_F(TwoEnds, OutlastAConnectionThatItsDialerGaveUp) {
  start();
  ends_[1]->add(std::move(connect()[1]), /*dialed=*/false);
  write(0, "still here");
  read(1);
  EXPECT_EQ(received_[1], "still here");
  EXPECT_FALSE(ends_[1]->is_moving());
}

TEST_F(TwoEnds, TakeNothingFromAnEarlierLink) {
  start(1, 2);
  write(0, "stale");
  std::ranges::fill(cuts_, true);
  dial_from(0);
  for (const size_t end : {0, 1}) read(end);
  EXPECT_EQ(received_[1], "");
  EXPECT_THROW(read(0), Error);
}

}  // namespace
}  // namespace loomsplit::transport
