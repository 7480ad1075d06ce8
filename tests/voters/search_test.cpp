// Tries every history within small bounds: of the real design, and of designs that lack one of its parts.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "voters/world.h"

namespace loomsplit::voters {
namespace {

using enum Step::Kind;
using launch::MemberState;

using Steps = std::vector<Step>;

struct Bounds {
  World world;
  Steps beginning;
  std::vector<Steps> faults;       ///< They come in this order, at any moments.
  std::map<Step::Kind, int> most;  ///< Raft's calls and the steps of a start or a join are unlimited.
};

class Search {
 public:
  Search(const Bounds& bounds, Design design)
      : faults_(bounds.faults), keepers_(std::move(design), /*readings_lag=*/bounds.most.contains(exchange)) {
    for (const Step::Kind kind : {send, finish_joining, start}) left_[kind] = kUnlimited;
    for (const auto& [kind, most] : bounds.most) left_[kind] = most;
    const int size = bounds.world.raft.machines;
    for (int kind = 0; kind < kinds; ++kind) {
      const bool takes_set = kind == exchange || kind == start;
      const int others = takes_set ? only(size) : kind == send ? size : 1;
      for (int machine = 0; machine < size && left_[kind] > 0; ++machine) {
        for (int other = 0; other < others; ++other) {
          if (!takes_set || !has(other, machine)) steps_.push_back({static_cast<Step::Kind>(kind), machine, other});
        }
      }
    }
    is_safe = explore_after(bounds.beginning, bounds.world, 0);
    fmt::print("{} states{}{}\n", seen_.size(), is_safe ? "" : ", and a loss:", to_string(path_));
  }

  bool is_safe = true;
  size_t returns = 0;  ///< How often the unreliable disk ran again after the faults.

 private:
  static constexpr int kUnlimited = 255;

  bool explore_after(const Steps& steps, World world, size_t faults) {
    for (const Step& step : steps) EXPECT_TRUE(keepers_.take(world, path_.emplace_back(step)));
    if (!explore(world, faults)) return false;
    path_.resize(path_.size() - steps.size());
    return true;
  }

  bool explore(const World& from, size_t faults) {
    const uint64_t budget = std::hash<std::string_view>()({reinterpret_cast<const char*>(left_.data()), left_.size()});
    if (!from.is_safe()) return false;
    if (!seen_.insert(from.fingerprint() + budget + faults).second) return true;
    World world = from;
    for (const Step& step : steps_) {
      const uint8_t left = left_[step.kind];
      if (left == 0 || !keepers_.take(world, step)) continue;
      returns += step.kind == start && faults == faults_.size() && world.raft.runs(world.unreliable);
      left_[step.kind] -= left != kUnlimited;
      path_.push_back(step);
      if (!explore(world, faults)) return false;
      path_.pop_back();
      left_[step.kind] = left;
      world = from;
    }
    return faults == faults_.size() || explore_after(faults_[faults], from, faults + 1);
  }

  const std::vector<Steps> faults_;
  Keepers keepers_;
  std::array<uint8_t, kinds> left_{};
  Steps steps_, path_;
  absl::flat_hash_set<uint64_t> seen_;
};

void expect_safe(const Bounds& bounds) {
  const Search search(bounds, {});
  EXPECT_TRUE(search.is_safe);
  EXPECT_GT(search.returns, 0) << "a design that never starts is safe too";
}

bool loses(const Bounds& bounds, Design design) { return !Search(bounds, std::move(design)).is_safe; }

enum : uint8_t { A, B, C, D, E, F };

/// A's disk goes back, as it and `others` lose power.
Steps outage(std::initializer_list<int> others = {}) {
  Steps steps = {{reboot, A}, {roll_back, A}};
  for (const int machine : others) steps.push_back({reboot, machine});
  return steps;
}

Bounds three(const Steps& fault) {
  return {World(3, 3), {}, {{{take_image, A}}, fault}, {{stand, 2}, {write, 1}, {mark, 1}}};
}

TEST(Search, ThreeThatRebootLoseNothing) {
  for (const Steps& fault : {outage(), outage({B}), outage({B, C})}) expect_safe(three(fault));
}

TEST(Search, MarksAloneLoseAWrite) {
  EXPECT_TRUE(loses(three(outage()), {.vouches_for_itself = [](const Standing&) { return true; }}));
}

TEST(Search, StartingWhateverTheLogsLengthsLosesAWrite) {
  EXPECT_TRUE(loses(three(outage({B, C})), {[](MemberState& state) { state.failing = true; }}));
}

/// The image is taken during a stop. It may have the machine's memory too.
Bounds three_with_a_stop(const Steps& fault) {
  return {World(3, 3), {}, {{{stop, A}}, {{take_image, A}}, {{stop, B}}, fault}, {{stand, 2}, {write, 1}}};
}

TEST(Search, ThreeThatStopLoseNothing) { expect_safe(three_with_a_stop(outage())); }

Bounds three_with_a_farewell(Set trustees, const Steps& fault = outage()) {
  return {World(3, 3), {}, {{{stop, A, trustees}, {take_image, A}}, fault}, {{stand, 2}, {write, 1}}};
}

TEST(Search, ThreeWithATrusteeLoseNothing) {
  expect_safe(three_with_a_farewell(only(B)));
  EXPECT_FALSE(loses(three_with_a_farewell(only(B)), {.peers_hear_of_starts = false}));
  expect_safe(three({{stop, A, only(B)}, {roll_back, A}}));
}

TEST(Search, ATrusteeThatIsItselfInDoubtLosesAWrite) {
  Bounds bounds = three(outage({C}));
  bounds.beginning = {{stand, A}, {send, A, C}, {stop, B, only(A)}, {write, A}};
  bounds.most = {{stand, 1}, {write, 1}};
  expect_safe(bounds);
  EXPECT_TRUE(loses(bounds, {.farewell_outlasts_its_trustee = true}));
}

TEST(Search, TwoTrusteesLoseAWrite) { EXPECT_TRUE(loses(three_with_a_farewell(only(B) | only(C)), {})); }

TEST(Search, ATrusteeThatVouchesTwiceLosesAWrite) {
  EXPECT_TRUE(
      loses(three_with_a_farewell(only(B)), {.peers_hear_of_starts = false, .farewell_outlasts_its_heir = true}));
}

TEST(Search, AMachineThatVouchesForItselfAfterAStopLosesAWrite) {
  EXPECT_TRUE(loses(three_with_a_stop(outage()), {.vouches_for_itself = &Standing::has_stopped}));
}

/// A goes back with its running etcd, while B leads. Then C stands, and any may be cut off at any time.
Bounds a_follower_is_reverted(int voters) {
  return {World(voters, voters), {{take_snapshot, A}, {stand, B}}, {{{revert, A}}, {{stand, C}}}, {{write, 1}}};
}

TEST(Search, ASnapshotOfARunningFollowerLosesNothingWithAnExtraVoter) {
  for (const int voters : {4, 6}) EXPECT_FALSE(loses(a_follower_is_reverted(voters), {})) << voters;
}

/// No rule can mend that, so `init` asks for the voter. See journal/extra-voter.md.
TEST(Search, ASnapshotOfARunningFollowerLosesAWriteWithoutAnExtraVoter) {
  for (const int voters : {3, 5}) EXPECT_TRUE(loses(a_follower_is_reverted(voters), {})) << voters;
}

/// Unless another has been elected meanwhile, it leads on in its term until its keeper hears of a later mark. This
/// model goes by Raft's word alone. Coordinators don't, so they lose nothing: see unit/state/snapshot_test.cpp.
TEST(KnownIssue, ASnapshotOfARunningLeaderMakesTheLogsDiffer) {
  const Bounds bounds{
      World(4, 4), {{stand, A}, {send, A, B}, {send, A, C}, {take_snapshot, A}}, {{{revert, A}}}, {{write, 2}}};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(loses(bounds, {})), "loses");
}

/// C's disk is lost as well.
Steps outage_with_an_empty_disk() {
  Steps steps = outage({C});
  steps.push_back({empty, C});
  return steps;
}

TEST(Search, ThreeWithAnOldAndAnEmptyDiskServeNoEarlierRecords) {
  EXPECT_FALSE(loses(three(outage_with_an_empty_disk()), {}));
  for (const int trustee : {B, C})
    EXPECT_FALSE(loses(three_with_a_farewell(only(trustee), outage_with_an_empty_disk()), {}));
}

TEST(Search, TheWordOfAPeerThatLostTouchLosesAWrite) {
  EXPECT_TRUE(loses(three(outage_with_an_empty_disk()), {[](MemberState& state) { state.followed = {"A"}; }}));
}

Bounds four(const Steps& fault) { return {World(4, 4), {}, {{{take_image, A}}, fault}, {{stand, 2}, {write, 1}}}; }

TEST(Search, FourThatRebootLoseNothing) {
  for (const Steps& fault : {outage(), outage({B, C, D})}) expect_safe(four(fault));
}

TEST(Search, FourWithAnOldAndAnEmptyDiskLoseNothing) { expect_safe(four(outage_with_an_empty_disk())); }

/// The others last read their logs before it.
Bounds four_with_a_forgotten_election() {
  return {World(4, 4),
          {{take_image, A},
           {exchange, B, 0b1101},
           {exchange, C, 0b1011},
           {stand, A},
           {send, A, B},
           {send, A, D},
           {write, A},
           {send, A, D}},
          {outage(), {{exchange, B, only(A)}}, {{exchange, C, only(A)}}},
          {{stand, 1}, {write, 1}, {exchange, 0}}};
}

TEST(Search, FourOfWhichOneForgetsItsElectionLoseNothing) { expect_safe(four_with_a_forgotten_election()); }

TEST(Search, KeepingOnesOwnTermLosesAWrite) {
  EXPECT_TRUE(loses(four_with_a_forgotten_election(), {[](MemberState& state) { state.term = 1; }}));
}

TEST(Search, TakingTermsFromBeforeTheRestartLosesAWrite) {
  EXPECT_TRUE(loses(four_with_a_forgotten_election(), {[](MemberState& state) { state.reached["A"] = "A"; }}));
}

/// A has had E's vote, and nobody else knows of that term.
Bounds five_with_a_forgotten_vote(const Steps& fault) {
  World world(5, 5);
  world.unreliable = E;
  return {
      world,
      {{stand, B}, {send, B, A}, {send, B, C}, {take_image, E}, {stand, A}, {send, A, E}, {reboot, E}, {roll_back, E}},
      {fault},
      {{stand, 1}, {write, 1}}};
}

TEST(Search, FiveOfWhichOneForgetsItsVoteLoseNothing) {
  Steps fault;
  for (const int machine : {B, C, D}) {
    fault.push_back({reboot, machine});
    expect_safe(five_with_a_forgotten_vote(fault));
  }
}

/// B leads, and has just proposed the promotion. C lags.
Bounds a_fourth_joins(const Steps& fault) {
  return {World(4, 3),
          {{stand, B},
           {send, B, A},
           {write, B},
           {send, B, A},
           {start, D, 0b0111},
           {send, B, D},
           {exchange, D, 0b0111},
           {write, B},
           {send, B, A},
           {send, B, C},
           {promote, D, B}},
          {{{flush, A}, {take_image, A}}, fault},
          {{stand, 1}, {write, 1}}};
}

TEST(Search, ThreeThatAFourthJoinsLoseNothing) {
  for (const Steps& fault : {outage(), outage({C, D}), outage({B, C, D})}) expect_safe(a_fourth_joins(fault));
}

TEST(Search, CountingAFourthThatEtcdMayLackLosesAWrite) {
  EXPECT_TRUE(loses(a_fourth_joins(outage()), {[](MemberState& state) { state.voters = {A, B, C, D}; }}));
}

TEST(Search, CountingAFourthAsSoonAsItIsPromotedLosesAWrite) {
  EXPECT_TRUE(loses(a_fourth_joins(outage()), {[](MemberState& state) { state.joined_at = {}; }}));
}

TEST(Search, ALearnersWordLosesAWrite) {
  EXPECT_TRUE(loses(a_fourth_joins(outage({C, D})), {[](MemberState& state) { state.learner = 0; }}));
}

/// D has the promotion, but doesn't know that it is committed. A's image knows, and lacks the write that follows.
Bounds a_sixth_has_joined(const Steps& fault) {
  Steps steps;
  const auto spread = [&](const Step& step, std::initializer_list<int> followers) {
    steps.push_back(step);
    for (const int follower : followers) steps.push_back({send, B, follower});
  };
  spread({stand, B}, {A, C});
  spread({write, B}, {A, C});
  spread({start, F, 0b011111}, {F});
  spread({write, B}, {A, C, D, E});
  spread({promote, F, B}, {A, D, A, C, E, F});
  spread({flush, A}, {});
  spread({take_image, A}, {});
  spread({write, B}, {A, C, F});
  return {World(6, 5), steps, {fault, {{stand, D}}}, {}};
}

TEST(Search, FiveThatASixthJoinsLoseNothing) {
  for (const Steps& fault : {outage(), outage({E})}) expect_safe(a_sixth_has_joined(fault));
}

TEST(Search, GoingByThreeOfSixWhileOneCountsFiveLosesAWrite) {
  EXPECT_TRUE(loses(a_sixth_has_joined(outage()), {[](MemberState& state) { state.settled_voters = state.voters; }}));
}

}  // namespace
}  // namespace loomsplit::voters
