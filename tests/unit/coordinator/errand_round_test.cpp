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

}  // namespace
}  // namespace loomsplit::coordinator
