#include "net/trunk.h"

#include <gmock/gmock.h>

#include "unit/net/helpers.h"

namespace loomsplit::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Lane = Trunk::Lane;

const Bytes kLarge(100'000, 'x');

bool is_heartbeat(ByteView message) { return message.starts_with("beat"); }

/// One way of a connection, which moves only when the test says so.
struct Wire final : Channel {
  bool send(Bytes message) override { return frames.push_back(std::move(message)), true; }
  void close() override { is_closed = true; }
  void close_and_wait() override { close(); }
  size_t queued_bytes() const override { return 0; }
  Instant last_moved() const override { return {}; }
  Traffic traffic() const override { return {}; }
  const Address& peer() const override { return address; }
  bool has_lost_its_name() const override { return false; }
  bool peer_is_coordinator() const override { return true; }
  const Holder& peer_holder() const override { return holder; }

  Address address;
  Holder holder;
  std::vector<Bytes> frames;
  bool is_closed = false;
};

/// One end of a channel, and all that has happened to it.
struct End {
  ChannelHandlers handlers() {
    return {.on_message =
                [this](const Bytes& message) {
                  require(message != "poison", "it was poisoned");
                  events.push_back(message == kLarge ? "large" : message);
                },
            .on_close = [this](const Error&) { events.emplace_back("closed"); },
            .on_transfer = [this](Direction way) { events.emplace_back(way == Direction::in ? "lives" : "sending"); }};
  }
  std::vector<Bytes> news() { return std::exchange(events, {}); }

  std::shared_ptr<Channel> channel;
  std::vector<Bytes> events;
};

class Trunks : public testing::Test {
 protected:
  struct Half {
    std::shared_ptr<Wire> quick = std::make_shared<Wire>(), bulk = std::make_shared<Wire>();
    std::shared_ptr<Trunk> trunk;
    std::deque<End> ends;
  };

  Trunks() {
    const auto accept = [this](const std::shared_ptr<Channel>& line) {
      return far_.ends.emplace_back(line).handlers();
    };
    near_.trunk = std::make_shared<Trunk>(near_.quick, Trunk::Handlers{.is_heartbeat = is_heartbeat});
    far_.trunk = std::make_shared<Trunk>(far_.quick, Trunk::Handlers{accept, is_heartbeat});
    for (Half* half : {&near_, &far_}) half->trunk->attach_bulk(half->bulk);
    for (size_t line = 0; line < 2; ++line) {
      End& end = near_.ends.emplace_back();
      loop::run_and_wait([&] { end.channel = near_.trunk->open(end.handlers()); });
      end.channel->send("hello");
      pass(near_, Lane::quick);
      far_.ends.at(line).channel->send("welcome");
      pass(far_, Lane::quick);
      end.news(), far_.ends[line].news();
    }
  }

  ~Trunks() override {
    loop::run_and_wait([this] {
      for (Half* half : {&near_, &far_}) half->trunk->close(Error(ErrorKind::unavailable, "the test is over"));
    });
  }

  void pass(Half& from, Lane lane) {
    const ChannelHandlers other = (&from == &near_ ? far_ : near_).trunk->handlers_for(lane);
    loop::run_and_wait([&] {
      for (Bytes& frame : std::exchange((lane == Lane::quick ? from.quick : from.bulk)->frames, {}))
        other.on_message(std::move(frame));
    });
    loop::run_and_wait([] {});  // Channels close in a later turn.
  }

  Half near_, far_;
};

TEST_F(Trunks, BulkHoldsUpNoOtherChannelAndNoSignOfLife) {
  for (const Bytes& message : {kLarge, Bytes("beat"), Bytes("small")}) near_.ends[0].channel->send(message);
  near_.ends[0].channel->close();
  near_.ends[1].channel->send("other");
  pass(near_, Lane::quick);
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("lives", "lives", "lives"));
  EXPECT_THAT(far_.ends[1].news(), ElementsAre("other"));
  pass(near_, Lane::bulk);
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("large", "beat", "small", "closed"));
  EXPECT_THAT(far_.ends[1].news(), IsEmpty());
}

TEST_F(Trunks, ManySmallMessagesAreBulkButHeartbeatsNever) {
  for (int count = 0; count < 1000; ++count) near_.ends[0].channel->send(Bytes(1000, 'x'));
  EXPECT_LT(near_.quick->frames.size(), 100);
  near_.ends[0].channel->send("beat" + kLarge);
  EXPECT_TRUE(is_heartbeat(near_.quick->frames.back()));
}

TEST_F(Trunks, ASenderHearsThatItsBulkIsOnItsWayUntilItHasCome) {
  const auto beat = [this] {
    for (End& end : near_.ends) end.channel->send("beat");
    pass(near_, Lane::quick);
  };
  far_.ends[0].channel->send(kLarge);
  beat();
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("sending", "beat"));
  EXPECT_THAT(far_.ends[1].news(), ElementsAre("beat"));
  pass(far_, Lane::bulk);
  beat();
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("beat"));
}

TEST_F(Trunks, HeartbeatsHideNoCutOfTheBulkConnectionAndBulkNoSilentSender) {
  near_.ends[1].channel->send(kLarge);
  pass(near_, Lane::bulk);
  far_.ends[1].news();
  near_.ends[0].channel->send(kLarge);
  near_.ends[0].channel->send("beat");
  pass(near_, Lane::quick);
  far_.ends[0].news();
  std::this_thread::sleep_for(1600ms);
  near_.ends[0].channel->send("beat");
  pass(near_, Lane::quick);
  EXPECT_THAT(far_.ends[0].news(), IsEmpty());
  EXPECT_TRUE(far_.trunk->is_stalled());

  near_.ends[0].channel->send("beat");
  const Bytes beat = std::exchange(near_.quick->frames, {}).at(0);
  loop::run_and_wait([&] {
    far_.trunk->handlers_for(Lane::quick).on_message(beat);
    far_.trunk->handlers_for(Lane::bulk).on_transfer(Direction::in);
  });
  near_.ends[0].channel->send("beat");
  pass(near_, Lane::quick);
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("lives"));
  EXPECT_THAT(far_.ends[1].news(), IsEmpty());
  EXPECT_FALSE(far_.trunk->is_stalled());
}

TEST_F(Trunks, AMessageThatIsRefusedClosesOnlyItsChannel) {
  for (const char* message : {"poison", "more"}) near_.ends[0].channel->send(message);
  near_.ends[1].channel->send("other");
  pass(near_, Lane::quick);
  pass(far_, Lane::quick);
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("closed"));
  EXPECT_THAT(near_.ends[0].news(), ElementsAre("closed"));
  EXPECT_THAT(far_.ends[1].news(), ElementsAre("other"));
  EXPECT_FALSE(far_.quick->is_closed);
}

TEST_F(Trunks, LastWordsArriveWhicheverConnectionClosesFirst) {
  near_.ends[0].channel->send("bye");
  loop::run_and_wait([this] {
    const Error why(ErrorKind::unavailable, "it closed the connection");
    far_.trunk->handlers_for(Lane::bulk).on_close(why);
    far_.trunk->handlers_for(Lane::quick).on_message(near_.quick->frames.at(0));
    far_.trunk->handlers_for(Lane::quick).on_close(why);
  });
  EXPECT_THAT(far_.ends[0].news(), ElementsAre("bye", "closed"));
  EXPECT_THAT(far_.ends[1].news(), ElementsAre("closed"));
}

TEST_F(Trunks, RefusesFramesThatNoTrunkSends) {
  End& end = near_.ends.emplace_back();
  loop::run_and_wait([&] { end.channel = near_.trunk->open(end.handlers()); });
  end.channel->send("hello");
  const Bytes opening = near_.quick->frames.at(0);
  pass(near_, Lane::quick);
  const auto give = [](const Half& half, const Bytes& frame) {
    std::optional<ErrorKind> kind;
    loop::run_and_wait([&] { kind = error_of([&] { half.trunk->handlers_for(Lane::quick).on_message(frame); }); });
    return kind;
  };
  EXPECT_EQ(give(far_, "short"), ErrorKind::invalid);
  EXPECT_EQ(give(far_, opening), ErrorKind::invalid);
  EXPECT_EQ(give(near_, opening), ErrorKind::invalid);
}

}  // namespace
}  // namespace loomsplit::net
