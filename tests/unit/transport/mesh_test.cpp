#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/wait.h>

#include <csignal>

#include "transport/early_frames.h"
#include "unit/net/peers.h"
#include "unit/net/tunnel.h"
#include "unit/transport/members.h"

namespace loomsplit::transport {
namespace {

constexpr AttemptKey kAttempt{7, 1};
constexpr AttemptKey kNextAttempt{7, 2};
constexpr size_t kBeyondAnyBuffer = 24 << 20;

enum class Carrier { tcp, tls, shared_memory };
constexpr std::array kCarrierNames = {"tcp", "tls", "shared_memory"};

Bytes pattern(size_t size) {
  constexpr size_t kPeriod = size_t{251} * 256;
  Bytes bytes(std::min(size, kPeriod), '\0');
  for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<char>(at * 31 + at / 251 + size);
  for (bytes.reserve(size); bytes.size() < size;) bytes.append(bytes, 0, size - bytes.size());
  return bytes;
}

class Meshes : public testing::TestWithParam<Carrier> {
 protected:
  MeshOptions options(const std::string& secret = "secret") const {
    static const net::Authority authority;
    const auto tls = GetParam() == Carrier::tls ? std::optional(authority.files()) : std::nullopt;
    return {.credentials = net::Credentials(secret, tls),
            .shared_memory = GetParam() == Carrier::shared_memory,
            .silence_timeout = kPatience};
  }

  /// Returns once each has heard the other.
  static void greet(Endpoint& first, Endpoint& second) {
    first.communicator->send(1, "hello");
    second.communicator->send(0, "hello to you");
    ASSERT_EQ(second.packets.take(), (std::pair<Rank, Bytes>(0, "hello")));
    ASSERT_EQ(first.packets.take(), (std::pair<Rank, Bytes>(1, "hello to you")));
  }

  Member a_{options()};
  std::optional<Member> b_{options()};
};

INSTANTIATE_TEST_SUITE_P(, Meshes, testing::Values(Carrier::tcp, Carrier::tls, Carrier::shared_memory),
                         [](const auto& test) { return kCarrierNames[test.index]; });

TEST_P(Meshes, RefuseAPeerThatIsNamedForAnotherMachineThanItsCertificate) {
  if (GetParam() != Carrier::tls) GTEST_SKIP() << "only certificates tell machines apart";
  MeshOptions elsewhere = options();
  elsewhere.incarnation = a_.as_peer(0).incarnation | ~uint64_t{0} << 32;
  Member other(elsewhere);
  Endpoint a(a_, kAttempt, {other.as_peer(1)}), b(other, kAttempt, {a_.as_peer(0)});
  a.communicator->send(1, "state");
  EXPECT_NE(a.failures.take().message.find("certificate of another machine"), std::string::npos);
}

TEST_P(Meshes, RefuseAPeerThatTakesTheNumberOfAnotherWithItsCertificate) {
  if (GetParam() != Carrier::tls) GTEST_SKIP() << "without TLS, all members are one user's processes";
  MeshOptions namesake = options();
  namesake.incarnation = b_->as_peer(1).incarnation;
  b_.emplace(namesake);
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  a.communicator->send(1, "state");
  EXPECT_NE(a.failures.take().message.find("key of another process"), std::string::npos);
}

TEST_P(Meshes, CarryPacketsOfAllSizes) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  for (const size_t size : {0, 1, 32, 33, 2024, 2025, 16'360, 16'361, 100'000, 3'000'000}) {
    a.communicator->send(1, pattern(size));
    EXPECT_TRUE(b.packets.take().second == pattern(size)) << size;
  }
}

TEST_P(Meshes, KeepApartThePacketsThatShareAWrite) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  std::vector<Bytes> sent;
  for (const size_t size : {65'600, 0, 65'601, 7, 200'000, 65'602, 3'000'000, 1, 2}) sent.push_back(pattern(size));
  std::vector<Packets::value_type> packets;
  packets.reserve(sent.size());
  for (const Bytes& packet : sent) packets.emplace_back(1, packet);
  a.communicator->send(packets);
  for (const Bytes& packet : sent) EXPECT_TRUE(b.packets.take().second == packet) << packet.size();
}

TEST_P(Meshes, TellApartTwoRanksOfOneProcess) {
  using Packet = std::pair<Rank, Bytes>;
  Peer guest_peer = a_.as_peer(2);
  guest_peer.berth = 1;
  Endpoint host(a_, kAttempt, {b_->as_peer(1), guest_peer}), b(*b_, kAttempt, {a_.as_peer(0), guest_peer});
  host.communicator->send(2, "early");
  b.communicator->send(2, "early too");
  greet(host, b);

  Endpoint guest(a_, {kAttempt.run, kAttempt.attempt, guest_peer.berth}, {a_.as_peer(0), b_->as_peer(1)});
  EXPECT_EQ(guest.packets.take(), Packet(0, "early"));
  EXPECT_EQ(guest.packets.take(), Packet(1, "early too"));
  guest.communicator->send({{{0, "next door"}, {1, "far"}}});
  a_.mesh.wake();
  EXPECT_EQ(host.packets.take(), Packet(2, "next door"));
  EXPECT_EQ(b.packets.take(), Packet(2, "far"));

  // One's goodbye is not the other's.
  host.communicator->finish();
  guest.communicator->send(1, pattern(kBeyondAnyBuffer));
  EXPECT_TRUE(b.packets.take() == Packet(2, pattern(kBeyondAnyBuffer)));
}

TEST_P(Meshes, KeepTheOrderOfABatchAndSendItBeforeAGoodbye) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  const std::vector<size_t> sizes = {0, 1, 9'000, 9'001, 5, 3'000'000, 6};
  a_.mesh.begin_batch();
  for (const size_t size : sizes) a.communicator->send(1, pattern(size));
  a_.mesh.end_batch();
  for (const size_t size : sizes) EXPECT_TRUE(b.packets.take().second == pattern(size)) << size;
  a_.mesh.begin_batch();
  a.communicator->send(1, "last");
  a.communicator->finish();
  EXPECT_EQ(b.packets.take().second, "last");
}

TEST_P(Meshes, SendABatchThatALongKernelHoldsUp) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  greet(a, b);
  a_.mesh.begin_batch();
  a.communicator->send(1, "held up");
  EXPECT_EQ(b.packets.take().second, "held up");
}

TEST_P(Meshes, TellWorkersWithOnlyNearPeersThatTheirAttemptSpansMachines) {
  Member c_(options()), far_(options());
  Peer far = far_.as_peer(3);
  far.same_machine = false;
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0), c_.as_peer(2)});
  Endpoint near_a(a_, kNextAttempt, {b_->as_peer(1)}), near_b(*b_, kNextAttempt, {a_.as_peer(0)});
  Endpoint c(c_, kAttempt, {b_->as_peer(1), far});
  EXPECT_TRUE(eventually([&] { return a.communicator->spans_machines(); }));
  greet(near_a, near_b);
  EXPECT_FALSE(near_a.communicator->spans_machines());
}

TEST_P(Meshes, WakeASleeperForEveryPacket) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  for (int round = 0; round < 500; ++round) greet(a, b);
}

TEST_P(Meshes, FinishARingInWhichAllSendMoreThanAnyBufferHolds) {
  Member c_(options());
  Endpoint a(a_, kAttempt, {b_->as_peer(1), c_.as_peer(2)});
  Endpoint b(*b_, kAttempt, {a_.as_peer(0), c_.as_peer(2)});
  Endpoint c(c_, kAttempt, {a_.as_peer(0), b_->as_peer(1)});
  const Bytes large = pattern(kBeyondAnyBuffer);
  a.communicator->send(1, large);
  b.communicator->send(2, large);
  c.communicator->send(0, large);
  for (Endpoint* each : {&a, &b, &c}) EXPECT_TRUE(each->packets.take().second == large);
}

TEST_P(Meshes, KeepEarlyPacketsAndSendThoseOfAFinishedCommunicator) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  greet(a, b);
  Endpoint early(a_, kNextAttempt, {b_->as_peer(1)});
  early.communicator->send(1, pattern(kBeyondAnyBuffer));
  early.communicator->finish();
  greet(a, b);
  Endpoint late(*b_, kNextAttempt, {a_.as_peer(5)});
  EXPECT_TRUE(late.packets.take() == std::pair(Rank{5}, pattern(kBeyondAnyBuffer)));
}

TEST_P(Meshes, DropTheEarlyPacketsOfAnAttemptThatItsSenderHasEnded) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  Endpoint early(a_, kNextAttempt, {b_->as_peer(1)});
  early.communicator->send(1, pattern(kBeyondAnyBuffer));
  greet(a, b);
  early.communicator->close();
  greet(a, b);
  Endpoint late(*b_, kNextAttempt, {a_.as_peer(0)});
  greet(a, b);
  late.packets.put({9, "nothing came before this"});
  EXPECT_EQ(late.packets.take().first, 9);
}

TEST_P(Meshes, CarryPacketsThatEndAroundAPiece) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  const std::vector<size_t> sizes{kPieceBytes, kPieceBytes + 1, 0, 2 * kPieceBytes, 2 * kPieceBytes + 1, 1};
  for (const size_t size : sizes) a.communicator->send(1, pattern(size));
  for (const size_t size : sizes) EXPECT_TRUE(b.packets.take().second == pattern(size));
}

TEST_P(Meshes, DropThePacketsOfAnEndedAttempt) {
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  greet(a, b);
  b.communicator->close();
  a.communicator->send(1, "stale");
  Endpoint next_a(a_, kNextAttempt, {b_->as_peer(1)}), next_b(*b_, kNextAttempt, {a_.as_peer(0)});
  greet(next_a, next_b);
  b.packets.put({9, "nothing came before this"});
  EXPECT_EQ(b.packets.take().first, 9);
}

TEST_P(Meshes, ReportADeadPeerToEachCommunicatorThatStillNeedsIt) {
  Endpoint needy(a_, kAttempt, {b_->as_peer(1)}), content(a_, kNextAttempt, {b_->as_peer(1)});
  {
    Endpoint unfinished(*b_, kAttempt, {a_.as_peer(0)}), finished(*b_, kNextAttempt, {a_.as_peer(0)});
    finished.communicator->finish();
    greet(needy, unfinished);
  }
  const Peer dead = b_->as_peer(1);
  b_.reset();
  const PeerFailure failure = needy.failures.take();
  EXPECT_EQ(failure.peer, 1);
  EXPECT_FALSE(failure.silent);
  content.communicator->send(1, "to nobody");
  EXPECT_FALSE(content.failed);
  EXPECT_FALSE(Endpoint(a_, {8, 1}, {dead}).failures.take().silent);
}

TEST_P(Meshes, AdmitOnlyTheMemberThatWasMeant) {
  Member stranger(options("another secret"));
  EXPECT_EQ(Endpoint(a_, kAttempt, {stranger.as_peer(1)}).failures.take().peer, 1);
  Peer predecessor = b_->as_peer(2);
  predecessor.incarnation = next_incarnation();
  EXPECT_EQ(Endpoint(a_, kNextAttempt, {predecessor}).failures.take().peer, 2);
}

TEST_P(Meshes, AreNotHarmedByStrayConnections) {
  std::vector<Descriptor> strays;
  for (const size_t size : {0, 3, 64, 100'000}) {
    const Descriptor& stray = strays.emplace_back(net::start_connecting(net::resolve(b_->mesh.address(), kPatience)));
    pollfd connected{stray.get(), POLLOUT};
    poll(&connected, 1, 10'000);
    send(stray.get(), pattern(size).data(), size, MSG_NOSIGNAL);
  }
  Endpoint a(a_, kAttempt, {b_->as_peer(1)}), b(*b_, kAttempt, {a_.as_peer(0)});
  greet(a, b);
}

/// Two members that reach each other through a relay, and are quick to accuse.
class Relayed : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 900ms;

  void SetUp() override {
    a_.communicator->send(1, "hello");
    ASSERT_EQ(b_.packets.take().second, "hello");
  }

  const MeshOptions options_{.credentials = net::Credentials("secret"), .silence_timeout = kTimeout};
  Member low_{options_}, high_{options_};
  Relay relay_{high_.mesh.address()};
  Endpoint a_{low_, kAttempt, {relay_.in_place_of(high_.as_peer(1))}};
  Endpoint b_{
      (eventually([&] { return low_.mesh.link_times().round_trip > 0us; }), high_), kAttempt, {low_.as_peer(0)}};
};

TEST_F(Relayed, MeasuresTheRoundTripOfThePathThatPacketsTake) { EXPECT_GT(low_.mesh.link_times().round_trip, 500us); }

TEST_F(Relayed, NoticesAOneWayCut) {
  relay_.forward_bytes = 0;
  EXPECT_TRUE(b_.failures.take().silent);
}

TEST_F(Relayed, NamesAQuietPeerBeforeItGivesUp) {
  relay_.forward_bytes = 0;
  const std::vector quiet{low_.as_peer(0).incarnation};
  EXPECT_TRUE(eventually([&] { return high_.mesh.troubles().quiet_peers == quiet; }));
  EXPECT_TRUE(b_.failures.take().silent);
}

TEST_F(Relayed, ReportsABrokenConnectionAtBothEndsEvenToASenderThatHasFinished) {
  relay_.forward_bytes = 0;
  a_.communicator->send(1, "lost");
  a_.communicator->finish();
  std::this_thread::sleep_for(20ms);
  relay_.cut();
  EXPECT_EQ(a_.failures.take().peer, 1);
  EXPECT_EQ(b_.failures.take().peer, 0);
}

TEST_F(Relayed, AccusesNobodyDuringLongKernels) {
  for (Member* member : {&low_, &high_}) {
    member->in_kernel = true;
    member->mesh.wake();
  }
  a_.communicator->send(1, pattern(kBeyondAnyBuffer));
  std::this_thread::sleep_for(2 * kTimeout);
  high_.in_kernel = false;
  EXPECT_EQ(b_.packets.take().second.size(), kBeyondAnyBuffer);
  EXPECT_FALSE(a_.failed || b_.failed);
}

TEST_F(Relayed, NoticesACutDuringALongKernel) {
  low_.in_kernel = true;
  low_.mesh.wake();
  relay_.backward_bytes = 0;
  EXPECT_TRUE(a_.failures.take().silent);
}

/// The relay hides that the other end has given up, as a cut does.
class AfterACut : public Relayed {
 protected:
  void cut() { relay_.forward_bytes = relay_.backward_bytes = 0; }

  void expect_the_next_attempt_to_work() {
    EXPECT_TRUE(a_.failures.take().silent);
    std::this_thread::sleep_for(kTimeout);
    constexpr AttemptKey kNext{kAttempt.run, kAttempt.attempt + 1};
    Endpoint b{high_, kNext, {low_.as_peer(0)}}, a{low_, kNext, {high_.as_peer(1)}};
    a.communicator->send(1, "again");
    EXPECT_EQ(b.packets.take().second, "again");
    EXPECT_FALSE(a.failed || b.failed);
  }
};

TEST_F(AfterACut, NoDeadLinkIsLeftByAnAttemptThatEndedBeforeItsSilenceWasJudged) {
  cut();
  std::this_thread::sleep_for(kTimeout / 2);
  b_.communicator->close();
  expect_the_next_attempt_to_work();
}

TEST_F(AfterACut, NorByAWorkerThatWasIdleAndMissedItsScheduler) {
  b_.communicator->close();
  std::this_thread::sleep_for(kTimeout / 2);
  cut();
  std::this_thread::sleep_for(kTimeout / 4);
  high_.mesh.doubt_links();
  expect_the_next_attempt_to_work();
}

TEST_F(Relayed, TakesASlowTransferForWork) {
  relay_.forward_bytes = 100;
  a_.communicator->send(1, pattern(kBeyondAnyBuffer));
  std::this_thread::sleep_for(2 * kTimeout);
  EXPECT_TRUE(b_.communicator->receiving());
  EXPECT_FALSE(a_.failed || b_.failed);
}

TEST_F(Relayed, SendsNoMoreOfAnEndedAttemptAndKeepsTheStreamWhole) {
  Endpoint a{low_, kNextAttempt, {relay_.in_place_of(high_.as_peer(1))}}, b{high_, kNextAttempt, {low_.as_peer(0)}};
  relay_.forward_bytes = 100;
  a_.communicator->send(1, pattern(kBeyondAnyBuffer));
  a.communicator->send(1, "between");
  a_.communicator->send(1, "short");
  a_.communicator->send(1, pattern(kBeyondAnyBuffer));
  a_.communicator->close();
  a.communicator->send(1, pattern(2 * kPieceBytes));
  relay_.forward_bytes = 64 << 10;
  EXPECT_EQ(b.packets.take().second, "between");
  EXPECT_TRUE(b.packets.take().second == pattern(2 * kPieceBytes));
  b_.packets.put({9, "nothing came before this"});
  EXPECT_EQ(b_.packets.take().first, 9);
}

TEST_F(Relayed, AccusesNobodyWhileALongPacketIsCopied) {
  struct Slow final : Receiver {
    void receive(Rank /*from*/, ByteView packet) noexcept override {
      std::this_thread::sleep_for(2 * kTimeout);
      sizes.put(packet.size());
    }
    Mailbox<size_t> sizes;
  } slow;
  b_.communicator->start(slow);
  a_.communicator->send(1, pattern(kBeyondAnyBuffer));
  EXPECT_EQ(slow.sizes.take(), kBeyondAnyBuffer);
  b_.communicator->close();
  EXPECT_FALSE(a_.failed);
}

/// Two members whose first connection can fail, while new ones work.
class OneConnection : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 3s;

  void SetUp() override { begin(kAttempt); }

  void begin(AttemptKey key) {
    Peer low = low_.as_peer(0), high = high_.as_peer(1);
    low.same_machine = high.same_machine = false;
    high.address = tunnel_.address();
    a_.emplace(low_, key, std::vector{high});
    a_->communicator->send(1, "hello");
    eventually([&] { return low_.mesh.link_times().round_trip > 0us; });
    b_.emplace(high_, key, std::vector{low});
  }

  void stall() {
    ASSERT_EQ(b_->packets.take().second, "hello");
    tunnel_.stalled = 1;
  }

  const MeshOptions options_{.credentials = net::Credentials("secret"), .silence_timeout = kTimeout};
  Member low_{options_}, high_{options_};
  net::Tunnel tunnel_{high_.mesh.address()};
  std::optional<Endpoint> a_, b_;
};

TEST_F(OneConnection, MayStaySilentPastTheTimeout) {
  stall();
  std::this_thread::sleep_for(kTimeout * 11 / 10);
  tunnel_.stalled = 0;
  a_->communicator->send(1, "again");
  EXPECT_EQ(b_->packets.take().second, "again");
  EXPECT_FALSE(a_->failed || b_->failed);
}

TEST_F(OneConnection, CountsAsBrokenIfItStaysSilent) {
  stall();
  EXPECT_FALSE(a_->failures.take().silent);
}

TEST_F(OneConnection, IsReplacedIfItDiedWhileItWasIdle) {
  ASSERT_EQ(b_->packets.take().second, "hello");
  a_.reset();
  b_.reset();
  std::this_thread::sleep_for(kTimeout / 2);
  tunnel_.stalled = 1;  // Well ahead, since the tunnel still finishes its turn.
  std::this_thread::sleep_for(kTimeout / 2);
  begin(kNextAttempt);
  tunnel_.closed = 1;
  EXPECT_EQ(b_->packets.take().second, "hello");
  EXPECT_FALSE(a_->failed || b_->failed);
}

Peer behind(const net::Tunnel& tunnel, const Peer& peer) { return {peer.rank, peer.incarnation, tunnel.address()}; }

TEST(SlowHandshake, OutlastsTheTimeoutAndBringsNoFurtherConnections) {
  const net::Authority authority;
  const MeshOptions options{.credentials = net::Credentials("secret", authority.files()), .silence_timeout = 1200ms};
  Member first(options), second(options);
  net::Tunnel to_first(first.mesh.address()), to_second(second.mesh.address());
  for (net::Tunnel* tunnel : {&to_first, &to_second}) tunnel->forward_bytes = tunnel->backward_bytes = 1;
  const Instant began = Clock::now();
  Endpoint a(first, kAttempt, {behind(to_second, second.as_peer(1))});
  Endpoint b(second, kAttempt, {behind(to_first, first.as_peer(0))});
  a.communicator->send(1, "hello");
  EXPECT_EQ(b.packets.take().second, "hello");
  EXPECT_GT(Clock::now() - began, options.silence_timeout);
  EXPECT_FALSE(a.failed || b.failed);
  EXPECT_LE(to_first.accepted + to_second.accepted, 2);
}

TEST(ManyIdleLinks, TakeTurnsToBeAskedAndStillShowACut) {
  constexpr Rank kPeers = 40;
  const MeshOptions patient{.credentials = net::Credentials("secret"), .silence_timeout = 100 * kPatience};
  const MeshOptions options{.credentials = patient.credentials, .silence_timeout = 3s};
  Member hub(options);
  std::list<Member> members;
  std::list<net::Tunnel> tunnels;
  std::vector<Peer> peers;
  for (Rank rank = 1; rank <= kPeers; ++rank) {
    const Member& member = members.emplace_back(patient);
    peers.push_back(behind(tunnels.emplace_back(member.mesh.address()), member.as_peer(rank)));
    tunnels.back().forward_bytes = tunnels.back().backward_bytes = 200;  // Quick ones would fill the cores.
  }
  const auto pings = [&] {
    size_t bytes = 0;
    for (const net::Tunnel& tunnel : tunnels) bytes += tunnel.taken_bytes;
    return bytes / (2 * (sizeof(FrameHeader) + sizeof(Instant)));
  };
  Endpoint all(hub, kAttempt, peers);
  for (Member& member : members) {
    Endpoint one(member, kAttempt, {hub.as_peer(0)});
    one.communicator->send(0, "hello");
    all.packets.take();
  }
  const Instant began = Clock::now();
  const size_t before = pings();
  tunnels.back().stalled = SIZE_MAX;
  const PeerFailure failure = all.failures.take();
  EXPECT_TRUE(failure.peer == kPeers && failure.silent);
  const auto ticks = (Clock::now() - began) / (options.silence_timeout / 12);
  EXPECT_LT(pings() - before, kPeers * (3 + ticks / 2));  // A new link takes three to be timed.
}

TEST(ManyPeers, EarnASilentOneNoMoreTime) {
  const MeshOptions options{.credentials = net::Credentials("secret"), .silence_timeout = 300ms};
  Member member(options);
  const net::Listener deaf = net::listen_on(net::kAnyPort);
  sock_filter drop BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  ASSERT_EQ(setsockopt(deaf.socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  std::vector<Peer> peers;
  for (Rank rank = 1; rank <= 64; ++rank) peers.push_back({rank, next_incarnation(), deaf.address});
  const PeerFailure failure = Endpoint(member, kAttempt, peers).failures.take();
  EXPECT_TRUE(failure.silent);
  EXPECT_EQ(failure.message, "nothing came from it for 0.3 s");
}

TEST(EarlyPackets, AreLimited) {
  EarlyFrames early(10);
  for (const AttemptKey key : {kAttempt, kNextAttempt}) early.add({1, {key.run, key.attempt}, "sixsix"});
  EXPECT_TRUE(early.ended(kAttempt));
  EXPECT_EQ(early.take(kNextAttempt).size(), 1);
}

TEST(EarlyPackets, FailTheirCommunicatorIfTheyHadToBeDropped) {
  const MeshOptions options{
      .credentials = net::Credentials("secret"), .silence_timeout = 1200ms, .early_packet_timeout = 1ms};
  Member low(options), high(options);
  Endpoint early(low, kAttempt, {high.as_peer(1)}), a(low, kNextAttempt, {high.as_peer(1)}),
      b(high, kNextAttempt, {low.as_peer(0)});
  early.communicator->send(1, "too early");
  a.communicator->send(1, "after it");
  b.packets.take();
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(Endpoint(high, kAttempt, {low.as_peer(0)}).failures.take().peer, 0);
}

TEST(Pause, MakesAWorkerAccuseNobody) {
  const pid_t child = fork();
  if (child == 0) {
    const MeshOptions options{.credentials = net::Credentials("secret"), .silence_timeout = 900ms};
    Member low(options), high(options);
    Endpoint a(low, kAttempt, {high.as_peer(1)}), b(high, kAttempt, {low.as_peer(0)});
    a.communicator->send(1, "before");
    b.packets.take();
    raise(SIGSTOP);
    std::this_thread::sleep_for(300ms);
    _exit(a.failed || b.failed ? 1 : 0);
  }
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  std::this_thread::sleep_for(1500ms);
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace loomsplit::transport
