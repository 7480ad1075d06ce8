#include "worker/machine_link.h"

#include <list>
#include <random>
#include <set>

#include "protocol/encoding.h"
#include "protocol/link_server.h"
#include "unit/net/tunnel.h"

namespace loomsplit::worker {
namespace {

const net::Credentials kCredentials("secret");
const net::Address kAnyPort{"127.0.0.1", 0};

/// It answers every message with a `Welcome`.
net::ChannelHandlers welcome(const std::shared_ptr<net::Channel>& channel, const protocol::Welcome& answer) {
  return {.on_message = [=](const Bytes&) { channel->send(protocol::encode(answer)); }};
}

struct Coordinator {
  std::set<std::string> seekers() {
    std::set<std::string> copy;
    net::loop::run_and_wait([&] { copy = heard; });
    return copy;
  }

  std::atomic<bool> is_elected = false;
  std::atomic<size_t> calls = 0, questions = 0;
  std::set<std::string> heard;
  protocol::LinkServer server{kAnyPort,
                              kCredentials,
                              {.is_elected = [this] { return is_elected.load(); },
                               .accept = [this](const auto& channel) { return ++calls, welcome(channel, {7}); },
                               .on_seekers =
                                   [this](const std::string& /*machine*/, const auto& seekers) {
                                     for (const protocol::Seeker& seeker : seekers) heard.insert(seeker.id);
                                     ++questions;
                                   }}};
  net::Tunnel tunnel{server.address()};
};

struct Call {
  Call(uint64_t supervisor, size_t coordinator, const std::string& id,
       const net::Credentials& credentials = kCredentials)
      : channel(call_through(supervisor, coordinator, credentials,
                             {.on_order =
                                  [this](ByteView order) {
                                    welcomes.put(std::get<protocol::Welcome>(protocol::decode_to_worker(order)));
                                  },
                              .on_life = [this] { ++signs_of_life; },
                              .on_round_trip = [this](Duration time) { round_trip = time; },
                              .on_close = [this](const Error& why) { closed.put(why.kind()); }})) {
    channel->send(protocol::encode(protocol::Hello{.id = id, .incarnation = std::hash<std::string>()(id)}));
  }
  ~Call() { channel->close_and_wait(); }

  Mailbox<protocol::Welcome> welcomes;
  Mailbox<ErrorKind> closed;
  std::atomic<Duration> round_trip{};
  std::atomic<int> signs_of_life = 0;
  std::shared_ptr<net::Channel> channel;
};

class MachineLinks : public testing::Test {
 protected:
  void start(const std::vector<net::Address>& coordinators) {
    link_.emplace("m", coordinators, kCredentials).listen(supervisor_);
  }

  /// As a worker does, it calls until it is welcomed.
  std::unique_ptr<Call> join(size_t coordinator, const std::string& id) {
    std::unique_ptr<Call> call;
    ensure(eventually([&] {
             if (!call || !call->channel->send(protocol::encode(protocol::ProbeHeard{})))
               call = std::make_unique<Call>(supervisor_, coordinator, id);
             return call->round_trip.load() > Duration{};
           }),
           "it never joined");
    return call;
  }

  const uint64_t supervisor_ = std::random_device()();
  Coordinator first_, second_;
  std::optional<MachineLink> link_;
};

TEST_F(MachineLinks, AsksOverOneConnectionAndNamesOnlyItsOwnWorkers) {
  start({first_.tunnel.address()});
  const Call stranger(supervisor_, 0, "other/0");
  ASSERT_TRUE(eventually([&] { return first_.questions > 0; }));
  std::list<Call> calls;
  for (int place = 0; place < 20; ++place) calls.emplace_back(supervisor_, 0, fmt::format("m/{}", place));
  ASSERT_TRUE(eventually([&] { return first_.seekers().size() >= 20 && first_.questions >= 3; }));
  EXPECT_FALSE(first_.seekers().contains("other/0"));
  EXPECT_TRUE(eventually([&] { return calls.back().signs_of_life > 0; }));
  EXPECT_EQ(first_.calls, 0);
  EXPECT_LT(first_.tunnel.accepted, 5);
}

TEST_F(MachineLinks, PutsAllWorkersThroughOneLinkOnceTheCoordinatorIsElected) {
  start({first_.tunnel.address()});
  first_.is_elected = true;
  std::vector<std::unique_ptr<Call>> calls;
  for (int place = 0; place < 30; ++place) calls.push_back(join(0, fmt::format("m/{}", place)));
  for (const auto& call : calls) EXPECT_EQ(call->welcomes.take().epoch, 7);
  EXPECT_LT(first_.tunnel.accepted, 20);  // Three time the round trip.
}

TEST_F(MachineLinks, KeepsNoCallOfAWorkerThatHasFoundItsScheduler) {
  start({first_.server.address(), second_.server.address()});
  Call in_vain(supervisor_, 1, "m/0");
  ASSERT_TRUE(eventually([&] { return !second_.seekers().empty(); }));
  first_.is_elected = true;
  const std::unique_ptr<Call> call = join(0, "m/0");
  EXPECT_EQ(in_vain.closed.take(), ErrorKind::unavailable);
}

TEST_F(MachineLinks, PutsNoHelloThroughThatIsOlderThanItsWorkersLastScheduler) {
  start({first_.server.address(), second_.tunnel.address()});
  first_.is_elected = second_.is_elected = true;
  second_.tunnel.stalled = SIZE_MAX;
  Call outdated(supervisor_, 1, "m/0");
  ASSERT_TRUE(eventually([&] { return second_.tunnel.accepted > 0; }));
  join(0, "m/0")->welcomes.take();
  second_.tunnel.stalled = 0;
  EXPECT_EQ(outdated.closed.take(), ErrorKind::unavailable);
  EXPECT_EQ(second_.calls, 0);
}

TEST_F(MachineLinks, WaitsForASlowCoordinatorOnTheSameLink) {
  start({first_.tunnel.address()});
  first_.is_elected = true;
  const std::unique_ptr<Call> old = join(0, "m/0");
  old->welcomes.take();
  first_.tunnel.stalled = SIZE_MAX;
  std::this_thread::sleep_for(1400ms);
  const size_t connections = first_.tunnel.accepted;
  const Call waiting(supervisor_, 0, "m/1");
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(waiting.round_trip.load(), Duration{});
  first_.tunnel.stalled = 0;
  EXPECT_EQ(join(0, "m/2")->welcomes.take().epoch, 7);
  EXPECT_EQ(first_.tunnel.accepted, connections);
}

TEST_F(MachineLinks, PassesOnTheAnswerOfAnotherBuildsScheduler) {
  const net::ChannelServer other(
      kAnyPort, kCredentials, [&](const auto& channel) { return welcome(channel, {.epoch = 7, .build = "another"}); });
  start({other.address()});
  EXPECT_EQ(Call(supervisor_, 0, "m/0").welcomes.take().build, "another");
}

TEST_F(MachineLinks, TellsOfWrongCredentialsOnEitherHop) {
  const net::ChannelServer other(kAnyPort, net::Credentials("another"),
                                 [](const auto& line) { return welcome(line, {}); });
  start({other.address(), first_.server.address()});
  EXPECT_EQ(Call(supervisor_, 0, "m/0").closed.take(), ErrorKind::denied);
  EXPECT_EQ(Call(supervisor_, 1, "m/0", net::Credentials("another")).closed.take(), ErrorKind::denied);
  EXPECT_EQ(first_.questions, 0);
}

}  // namespace
}  // namespace loomsplit::worker
