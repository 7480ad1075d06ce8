#include <gtest/gtest.h>

#include <deque>

#include "unit/transport/members.h"

namespace loomsplit::transport {
namespace {

constexpr Rank kMembers = 4;

Bytes nth_packet(Rank from, size_t n) { return Bytes(1 + n * 7 % 200, static_cast<char>('a' + from + n % 16)); }

class Bulletins : public testing::Test {
 protected:
  Bulletins() {
    for (Rank rank = 0; rank < kMembers; ++rank)
      members_.emplace_back(MeshOptions{.credentials = net::Credentials("secret", {}), .silence_timeout = kPatience});
  }

  /// Each has only rank 0 as its peer.
  std::deque<Endpoint> connect(AttemptKey key) {
    std::deque<Endpoint> ends;
    for (Rank rank = 0; rank < kMembers; ++rank) {
      std::vector<Peer> peers;
      for (Rank peer = 0; peer < kMembers; ++peer) {
        if ((peer == 0) != (rank == 0)) peers.push_back(members_[peer].as_peer(peer));
      }
      ends.emplace_back(members_[rank], key, peers);
    }
    return ends;
  }

  void join(std::deque<Endpoint>& ends, Rank rank) {
    ends[rank].communicator->open_bulletin(rank, kMembers);
    members_[rank].mesh.wake();
  }

  /// Its compute thread looks again afterwards, as a real one does after it has sent.
  void post(std::deque<Endpoint>& ends, Rank from, size_t count) {
    for (size_t n = 0; n < count; ++n) ends[from].communicator->send(kEveryone, nth_packet(from, n));
    members_[from].mesh.wake();
  }

  static void expect_from(Endpoint& end, const std::vector<Rank>& writers, size_t count) {
    std::map<Rank, size_t> next;
    for (size_t n = 0; n < count * writers.size(); ++n) {
      const auto [from, packet] = end.packets.take();
      ASSERT_EQ(packet, nth_packet(from, next[from]++));
    }
    for (const Rank writer : writers) EXPECT_EQ(next[writer], count);
    EXPECT_FALSE(end.failed);
  }

  std::deque<Member> members_;
};

TEST_F(Bulletins, GiveEveryMemberAllThatTheOthersPostThoughItIsManyRingsFull) {
  std::deque<Endpoint> ends = connect({7, 1});
  for (Rank rank = kMembers; rank-- > 0;) {
    join(ends, rank);
    post(ends, rank, 2'000);
  }
  expect_from(ends[0], {1, 2, 3}, 2'000);
  expect_from(ends[1], {0, 2, 3}, 2'000);
  expect_from(ends[3], {0, 1, 2}, 2'000);
}

TEST_F(Bulletins, CarryAPacketThatIsLongerThanARing) {
  std::deque<Endpoint> ends = connect({7, 1});
  for (Rank rank = 0; rank < kMembers; ++rank) join(ends, rank);
  Bytes packet;
  for (int n = 0; n < 50'000; ++n) packet += std::to_string(n);
  ends[2].communicator->send(kEveryone, packet);
  members_[2].mesh.wake();
  for (const Rank rank : {0, 1, 3}) EXPECT_TRUE(ends[rank].packets.take() == std::pair(Rank{2}, packet));
}

TEST_F(Bulletins, WakeAMemberThatSleepsForEachPost) {
  std::deque<Endpoint> ends = connect({7, 1});
  for (Rank rank = 0; rank < kMembers; ++rank) join(ends, rank);
  for (int round = 0; round < 1'000; ++round) {
    const Rank from = round % 2 + 1;
    post(ends, from, 1);
    expect_from(ends[3 - from], {from}, 1);
  }
}

TEST_F(Bulletins, KeepPostsForAMemberThatComesLateButNotForOneThatHasFinished) {
  std::deque<Endpoint> ends = connect({7, 1});
  for (const Rank rank : {0, 1, 3}) join(ends, rank);
  ends[3].communicator->finish();
  post(ends, 1, 1'000);
  std::this_thread::sleep_for(50ms);
  join(ends, 2);
  expect_from(ends[2], {1}, 1'000);
}

TEST_F(Bulletins, GiveTheLastPostsOfAMemberThatHasFinished) {
  std::deque<Endpoint> ends = connect({7, 1});
  for (const Rank rank : {0, 1, 2}) join(ends, rank);
  post(ends, 1, 1'000);
  ends[1].communicator->finish();
  join(ends, 3);
  expect_from(ends[3], {1}, 1'000);
}

TEST_F(Bulletins, ReportAMemberThatAskedAndDiedBeforeRankZeroBegan) {
  const Peer first = members_[0].as_peer(0), last = members_.back().as_peer(1);
  {
    Endpoint early(members_.back(), {7, 1}, {first});
    early.communicator->open_bulletin(1, 2);
    // Frames come in order, so this one shows that the request has arrived.
    Endpoint sender(members_.back(), {8, 1}, {first}), witness(members_[0], {8, 1}, {last});
    sender.communicator->send(0, "after");
    witness.packets.take();
    early.communicator.reset();
    sender.communicator.reset();
    members_.pop_back();
    witness.failures.take();
  }
  Endpoint late(members_[0], {7, 1}, {last});
  EXPECT_EQ(late.failures.take().peer, 1);
}

TEST_F(Bulletins, KeepAttemptsApart) {
  std::deque<Endpoint> first = connect({7, 1}), second = connect({7, 2});
  for (Rank rank = 0; rank < kMembers; ++rank) {
    join(first, rank);
    join(second, rank);
  }
  post(first, 1, 300);
  post(second, 2, 300);
  expect_from(first[3], {1}, 300);
  expect_from(second[3], {2}, 300);
}

}  // namespace
}  // namespace loomsplit::transport
