#include "launch/witness.h"

#include <gtest/gtest.h>

#include "launch/etcd_command.h"
#include "unit/net/helpers.h"
#include "unit/net/reserved_port.h"

namespace loomsplit::launch {
namespace {

/// Of four voters, "a" has rebooted and "d" doesn't answer. The test speaks for "b" and "c".
class OvertakenAnswer : public testing::Test {
 protected:
  OvertakenAnswer() {
    for (size_t index = 0; index < ports_.size(); ++index) {
      const CoordinatorRef voter{{"abcd"[index]}, "127.0.0.1", {.keeper = ports_[index].number()}};
      (index < 3 ? config_.coordinators.emplace_back() : config_.voter.emplace()) = voter;
    }
    write_file_durably(config_.secret, "secret", 0600);
    std::filesystem::create_directories(etcd_log_folder(config_));
    write_file_durably(etcd_log_folder(config_) / "0.wal", "", 0600);
    edit_member_state(config_, [](MemberState& state) { state = voter("a", 9); });
    witness_.emplace(config_);
  }

  static MemberState voter(const std::string& name, uint64_t mark) {
    return {.name = name, .founders = {{"a", "disk"}}, .marks = {{name, mark}}, .has_log = true, .process = name};
  }

  /// Whether "a" may go by `answer` from "b", if `call` reaches it during the same exchange.
  bool informs(const MemberState& answer, const MemberState& call) {
    const net::Credentials credentials = config_.member_credentials();
    const auto address = [&](size_t index) { return config_.coordinators[index].at(&Ports::keeper); };
    const net::RpcServer b({address(1), credentials}, [&](ByteView) {
      net::RpcClient(address(0), credentials).call(to_json(call), std::chrono::minutes(1));
      return to_json(answer);
    });
    const net::RpcServer c({address(2), credentials}, [](ByteView) { return to_json(voter("c", 9)); });
    // A busy machine can miss the time for an answer.
    for (const Instant limit = Clock::now() + std::chrono::minutes(1); Clock::now() < limit;) {
      const std::vector<MemberState> peers = witness_->exchange();
      if (peers.size() == 2) return is_informed(witness_->state(), peers, 4);
    }
    fail(ErrorKind::internal, "no exchange had just two answers");
  }

  const ScratchDirectory scratch_;
  const std::array<net::ReservedPort, 4> ports_;
  Config config_{.name = "a", .data = scratch_.path(), .secret = scratch_.path() / "secret", .encrypt = false};
  std::optional<Witness> witness_;
};

using StuckKeeper = OvertakenAnswer;

TEST_F(StuckKeeper, SaysSo) {
  net::RpcClient keeper(config_.coordinators[0].at(&Ports::keeper), config_.member_credentials());
  for (const int minutes : {1, 0}) {
    witness_->note_step(Clock::now() - std::chrono::minutes(minutes));
    EXPECT_EQ(member_state_from_json(keeper.call(to_json(voter("b", 9)), std::chrono::minutes(1))).is_stuck,
              minutes > 0);
  }
}

TEST_F(StuckKeeper, IsHeardButCountsAsSilent) {
  MemberState stuck = voter("b", 9);
  stuck.is_stuck = true;
  const net::RpcServer b({config_.coordinators[1].at(&Ports::keeper), config_.member_credentials()},
                         [&](ByteView) { return to_json(stuck); });
  for (int tries = 0; tries < 60 && witness_->state().mark_of("b") == 0; ++tries)
    EXPECT_TRUE(witness_->exchange().empty());
  EXPECT_EQ(witness_->state().mark_of("b"), 9);
}

TEST_F(OvertakenAnswer, VouchesIfItsProcessHasOnlyGoneOn) { EXPECT_TRUE(informs(voter("b", 9), voter("b", 10))); }

TEST_F(OvertakenAnswer, DoesNotVouchIfAnotherProcessWasFurther) {
  MemberState before_rollback = voter("b", 10);
  before_rollback.process = "earlier";
  EXPECT_FALSE(informs(voter("b", 9), before_rollback));
}

TEST_F(OvertakenAnswer, DoesNotVouchIfItsReleaseNamesNoProcess) {
  MemberState answer = voter("b", 9), call = voter("b", 10);
  answer.process = call.process = "";
  EXPECT_FALSE(informs(answer, call));
}

TEST_F(OvertakenAnswer, DoesNotVouchIfItsDiskHasTurnedOutOld) {
  MemberState old = voter("b", 10);
  old.old = true;
  EXPECT_FALSE(informs(voter("b", 9), old));
  EXPECT_FALSE(informs(old, voter("b", 10))) << "a call with the same mark may be the earlier one";
}

TEST_F(OvertakenAnswer, DoesNotVouchIfItHasJoinedAnotherHistory) {
  MemberState moved = voter("b", 9);
  moved.history.id = "recovered";
  EXPECT_FALSE(informs(moved, voter("b", 10)));
}

TEST_F(OvertakenAnswer, IsNotMadeUpForByACallFromOneThatDoesNotAnswer) {
  MemberState learner = voter("b", 9);
  learner.learner = 1;
  EXPECT_FALSE(informs(learner, voter("d", 10)));
}

}  // namespace
}  // namespace loomsplit::launch
