#include "coordinator/service/errand_round.h"

#include <gtest/gtest.h>

#include <list>

#include "base/codec.h"
#include "base/sleep.h"
#include "net/rpc.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::ErrandPulse;

class ErrandRound : public testing::Test {
 protected:
  /// Without a pulse, they are paused.
  void add_desks(int count, const std::string& machine, std::optional<ErrandPulse> pulse, Duration takes) {
    const auto serve = [=, this](ByteView request, bool /*from_coordinator*/, const std::stop_token& left) {
      if (request.empty() && pulse) return codec::encode(*pulse);
      if (!request.empty()) ++begun_;
      if (!sleep_for(takes, left) && !request.empty()) ++recalled_;
      return Bytes(machine);
    };
    for (int each = 0; each < count; ++each) {
      const net::RpcServerOptions options{.address = {"127.0.0.1", 0}, .credentials = errands_.credentials};
      errands_.desks.push_back({servers_.emplace_back(options, serve).address(), "", machine});
    }
  }
  Bytes run() {
    return run_round(errands_, {"task"}, [](size_t, ByteView) {}).at(0);
  }

  FileErrands errands_{net::Credentials("secret")};
  std::atomic<int> begun_ = 0, recalled_ = 0;
  std::list<net::RpcServer> servers_;
};

TEST_F(ErrandRound, LeavesWorkThatMovesToOneWorker) {
  add_desks(4, "slow", ErrandPulse::moving, 3s);
  EXPECT_EQ(run(), "slow");
  EXPECT_EQ(begun_, 1);
}

TEST_F(ErrandRound, TriesAPausedMachineOnlyOnce) {
  add_desks(30, "paused", std::nullopt, 1min);
  add_desks(1, "sound", ErrandPulse::moving, 0s);
  EXPECT_EQ(run(), "sound");
  EXPECT_LE(begun_, 2);
}

TEST_F(ErrandRound, AnErrandEndsWhenItsCallerLeaves) {
  add_desks(1, "hung", ErrandPulse::still, 1min);
  errands_.watch = [this](bool /*has_moved*/) { require(begun_ == 0, "enough"); };
  EXPECT_THROW(run(), Error);
  for (const Instant end = Clock::now() + 30s; recalled_ == 0 && Clock::now() < end;) sleep_for(1ms, {});
  EXPECT_EQ(recalled_, 1);
}

class Probe : public ErrandRound {
 protected:
  using Step = protocol::errand::TendOutputs::Step;

  /// Two machines share a folder. `meanwhile` is called once an errand has done its work, unless that is a removal.
  void add_machines(const std::function<void(const std::stop_token& left)>& meanwhile) {
    const auto serve = [=, this](ByteView request, bool /*from_coordinator*/, const std::stop_token& left) {
      if (request.empty()) return codec::encode(ErrandPulse::moving);
      const auto errand = codec::decode<protocol::FileErrand>(request);
      const auto* tend = std::get_if<protocol::errand::TendOutputs>(&errand.task);
      const bool removes = tend != nullptr && tend->step == Step::remove_probe;
      if (removes && !allows_removal_) fail(ErrorKind::unavailable, "Operation not permitted");
      if (tend != nullptr) is_there_ = !removes;
      if (!removes) meanwhile(left);
      return tend != nullptr ? codec::encode(std::monostate())
                             : codec::encode(protocol::errand::Look::Answer{{"", {{7}, true}}});
    };
    for (const char* machine : {"one", "other"}) {
      const net::RpcServerOptions options{.address = {"127.0.0.1", 0}, .credentials = errands_.credentials};
      errands_.desks.push_back({servers_.emplace_back(options, serve).address(), "", machine});
    }
  }
  void TearDown() override { servers_.clear(); }
  std::vector<uint64_t> landmarks() const { return errands_.landmarks_for({.path = "/lab/u.npy"}); }

  std::atomic<bool> is_there_ = false, allows_removal_ = true;
};

TEST_F(Probe, IsRemovedThoughItsSubmissionIsStopped) {
  const std::stop_source submission;
  errands_.stop = submission.get_token();
  add_machines([submission](const std::stop_token& left) {
    submission.request_stop();
    sleep_for(1min, left);
  });
  EXPECT_THROW(landmarks(), Error);
  EXPECT_FALSE(is_there_);
}

TEST_F(Probe, ThatCannotBeRemovedRefusesNoOutput) {
  allows_removal_ = false;
  add_machines([](const std::stop_token& /*left*/) {});
  EXPECT_EQ(landmarks(), std::vector<uint64_t>{7});
  EXPECT_TRUE(is_there_);
}

}  // namespace
}  // namespace loomsplit::coordinator
