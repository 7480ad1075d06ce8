#include "cores/thread_team.h"

#include <gtest/gtest.h>

#include <csignal>
#include <future>
#include <numeric>

#include "cores/affinity.h"
#include "cores/tuning.h"
#include "graph/builder.h"
#include "tape/program.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::cores {
namespace {

using kernels::Cutoff;
using Step = tape::Team::Step;

/// `x.at[to].add(sin(x[from]))`, with a hub in each hundred places.
class TeamOnMessages : public ::testing::Test {
 protected:
  static constexpr int64_t kPlaces = 5000, kTerms = 100'000;

  TeamOnMessages() {
    GraphBuilder builder;
    const NodeId x = builder.input("x", {DType::float64, {kPlaces}});
    const NodeId from = builder.input("from", {DType::int64, {kTerms}}),
                 to = builder.input("to", {DType::int64, {kTerms}});
    const NodeId read = builder.op(Op::take, {x, from}, {0}), terms = builder.op(Op::sin, {read});
    const NodeId sums = builder.op(Op::scatter_add, {x, to, terms}, {1});
    builder.output("sums", sums);
    tape_ = tape::lower(builder.finish(), {{read, terms, sums}, {x, from, to}, {sums}});
    testing::Random random(1);
    for (int64_t place = 0; place < kPlaces; ++place) x_.push_back(0.1 * static_cast<double>(place));
    for (int64_t term = 0; term < kTerms; ++term) {
      const int64_t near = (term * kPlaces / kTerms + random.between(0, 300)) % kPlaces;
      from_.push_back(random.between(-kPlaces, kPlaces - 1));
      to_.push_back(random.one_in(2) ? near : near / 100 * 100);
    }
  }

  /// The bytes of the result, or else the failure.
  std::string outcome_of(const tape::Program& program) {
    std::string sums(kPlaces * sizeof(double), '\0');
    testing::GuardedBuffer scratch(testing::garbage(tape_.scratch_bytes, 64));
    const std::array buffers{reinterpret_cast<char*>(x_.data()), reinterpret_cast<char*>(from_.data()),
                             reinterpret_cast<char*>(to_.data()), sums.data()};
    try {
      program.run(buffers.data(), scratch.data(), *cutoff_);
    } catch (const tape::Failure& failure) {
      return failure.cause;
    }
    return sums;
  }

  const std::shared_ptr<ThreadTeam> team_ = std::make_shared<ThreadTeam>(4);
  std::optional<Cutoff> cutoff_{std::in_place};
  tape::Tape tape_;
  std::vector<double> x_;
  std::vector<int64_t> from_, to_;
};

TEST_F(TeamOnMessages, GivesTheBitsOfOneThreadAlsoWhileTheTeamIsBusy) {
  const std::string alone = outcome_of(tape::Program(tape_));
  const tape::Program program(tape_, {.team = team_});
  for (int run = 0; run < 10; ++run) ASSERT_TRUE(outcome_of(program) == alone);
  ASSERT_NE(team_->claim(64, /*is_long=*/false), nullptr);
  EXPECT_EQ(team_->claim(64, /*is_long=*/false), nullptr);
  EXPECT_TRUE(outcome_of(program) == alone);
}

TEST(ThreadTeam, IsNotAwaitedOnceALongBlockHasKeptIt) {
  constexpr int kMaps = 200;
  ThreadTeam team(2);
  ASSERT_NE(team.claim(64, /*is_long=*/true), nullptr);
  const Instant start = Clock::now();
  for (int map = 0; map < kMaps; ++map) ASSERT_EQ(team.claim(64, /*is_long=*/true), nullptr);
  EXPECT_LT(Clock::now() - start, kMaps / 2 * kWaitForATeam);
}

TEST(ThreadTeam, ShedsWhatABlockUnderWayHasNotClaimed) {
  constexpr size_t kLarge = 1 << 20, kSmall = 100'032;
  ThreadTeam team(2);
  std::fill_n(team.claim(kLarge, /*is_long=*/false), kLarge, 1);
  team.release();
  const char* memory = team.claim(kSmall, /*is_long=*/false);
  team.shed_memory();
  EXPECT_EQ(std::count(memory, memory + kSmall, 0), 0);
  EXPECT_EQ(memory[kLarge / 2], 0);
}

TEST_F(TeamOnMessages, ReportsTheFirstFailureInTheProgram) {
  const tape::Program program(tape_, {.team = team_});
  to_[kTerms - 1] = 7001, to_[kTerms / 3] = 7002;
  EXPECT_EQ(outcome_of(program), "index 7002 is out of range for an axis of size 5000");
  from_[kTerms - 2] = 7003;
  EXPECT_EQ(outcome_of(program), "index 7003 is out of range for an axis of size 5000");
}

TEST_F(TeamOnMessages, ServesAgainAfterItsWorkWasUnwantedOrAbandoned) {
  const tape::Program program(tape_, {.team = team_});
  const std::string right = outcome_of(program);
  cutoff_->set_limit(1);
  EXPECT_EQ(outcome_of(program).find_first_not_of('\0'), std::string::npos);
  cutoff_->abandon();
  EXPECT_THROW(outcome_of(program), Error);
  cutoff_.emplace();
  EXPECT_TRUE(outcome_of(program) == right);
}

TEST(ThreadTeam, ACutoffStopsEveryMemberAtAnyInstruction) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "this sanitizer holds signals back";
#endif
  ThreadTeam team(3);
  Cutoff cutoff;
  std::atomic<uint32_t> begun = 0, stopped = 0;
  auto done = std::async(std::launch::async, [&] {
    const Cutoff::Watch watch(cutoff, team.threads());
    team.run([&](uint32_t member) {
      const auto spin = [&] {
        for (;;) begun |= 1U << member;
      };
      stopped += watch.run(7, spin) ? 0 : 1;
      return Step::last;
    });
  });
  while (begun != 0b111) std::this_thread::yield();
  cutoff.set_limit(7);
  done.get();
  EXPECT_EQ(stopped, 3);
}

/// Each member waits for the one before it. Gives the steps that were taken.
uint32_t pass_round(ThreadTeam& team, uint32_t rounds) {
  std::atomic<uint32_t> turn = 0;
  team.run([&](uint32_t member) {
    if (turn % team.size() != member) return Step::blocked;
    return ++turn > (rounds - 1) * team.size() ? Step::last : Step::taken;
  });
  return turn;
}

TEST(ThreadTeam, FewerThreadsTakeEveryMembersStepsAlsoAfterARest) {
  for (const uint32_t threads : {1, 2, 5}) {
    ThreadTeam team(12, threads);
    EXPECT_EQ(team.threads().size(), threads - 1);
    for (int block = 0; block < 6; ++block) {
      EXPECT_EQ(pass_round(team, 5), 60);
      if (block % 2 == 0) team.rest();
    }
  }
}

TEST(ThreadTeam, TheThreadOnWhoseCoreTheCallerIsTradesPlacesWithIt) {
  const std::vector<int> cores = allowed_cores();
  if (cores.size() == 1) GTEST_SKIP() << "it needs two cores";
  ThreadTeam team(2);
  team.settle({cores[0], cores[1]}, cores);
  for (const int place : {1, 0, 1}) {
    std::jthread([&] {
      bind(pthread_self(), {&cores[place], 1});
      pass_round(team, 1);
    }).join();
    // It may be on its way home as a guest.
    for (cpu_set_t home{}; CPU_COUNT(&home) != 1 || !CPU_ISSET(cores[1 - place], &home); std::this_thread::yield())
      pthread_getaffinity_np(team.threads()[0], sizeof home, &home);
  }
}

TEST(ThreadTeam, GoesOnWithoutAThreadThatIsStopped) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "this sanitizer holds signals back";
#endif
  static std::atomic<bool> is_stopped;
  ThreadTeam team(3);
  const auto before = std::signal(SIGUSR2, [](int /*signal*/) {
    for (is_stopped = true; is_stopped;) usleep(1000);
  });
  pthread_kill(team.threads()[0], SIGUSR2);
  while (!is_stopped) std::this_thread::yield();
  EXPECT_EQ(pass_round(team, 100), 300);
  is_stopped = false;
  EXPECT_NE(std::signal(SIGUSR2, before), SIG_ERR);
}

/// Each tile has two legs, and the second waits for all the first.
tape::TileOrder two_passes(uint32_t members, uint32_t each) {
  std::vector<uint32_t> all(size_t{members} * each);
  std::iota(all.begin(), all.end(), 0);
  return {each, false, {{0, all}, {members * each, all}}, {all.size(), tape::TileOrder::Tile{{{1}, {}}}}};
}

TEST(ThreadTeam, AThreadThatStandsStillCostsOnlyTheTileThatItHolds) {
  constexpr uint32_t kEach = 8, kTiles = 3 * kEach;
  ThreadTeam team(3);
  tape::TileOrder order = two_passes(3, kEach);
  for (uint32_t block = 0; block < 6; ++block) {
    std::array<uint32_t, kTiles> legs{};
    std::atomic<uint32_t> begun = 0, done = 0;
    team.run_tiles(order, [&](uint32_t tile, uint32_t /*member*/) {
      const uint32_t pass = legs[tile]++;
      EXPECT_GE(done, pass * kTiles);
      if (begun++ % kTiles == 0) {
        while (done + 1 < (pass + 1) * kTiles) usleep(100);
        std::this_thread::sleep_for(2 * kPollForATile);  // So the second pass has to wake the others.
      }
      ++done;
    });
    EXPECT_EQ(std::ranges::count(legs, 2), kTiles);
    if (block % 2 == 0) team.rest();
    if (block % 3 == 0) pass_round(team, 1);
  }
}

TEST(ThreadTeam, TilesGiveTheBitsOfOneThreadAndServeAgainAfterTheyWereAbandoned) {
  constexpr int64_t kRows = 512, kColumns = 256;
  GraphBuilder builder;
  const NodeId x = builder.input("x", {DType::float64, {kRows, kColumns}}), field = builder.op(Op::sin, {x});
  const NodeId total = builder.op(Op::sum, {field}, {0, 1}), scaled = builder.op(Op::div, {field, total});
  const tape::Tape tape = tape::lower(builder.finish(), {{field, total, scaled}, {x}, {scaled}, {false}});
  ASSERT_EQ(tape::Tiling::of(tape, 4, 4096).each, 32);
  std::vector<double> in(kRows * kColumns);
  std::iota(in.begin(), in.end(), 0);
  const auto outcome_of = [&](const tape::Program& program, bool is_abandoned) {
    std::vector<double> out(in.size());
    testing::GuardedBuffer scratch(testing::garbage(tape.scratch_bytes, 64));
    Cutoff cutoff;
    if (is_abandoned) cutoff.abandon();
    const std::array buffers{reinterpret_cast<char*>(in.data()), reinterpret_cast<char*>(out.data())};
    program.run(buffers.data(), scratch.data(), cutoff);
    return out;
  };
  const std::vector<double> alone = outcome_of(tape::Program(tape), false);
  for (const uint32_t threads : {4, 3}) {
    const tape::Program program(tape, {.team = std::make_shared<ThreadTeam>(4, threads), .tile_bytes = 4096});
    for (int run = 0; run < 10; ++run) {
      ASSERT_TRUE(outcome_of(program, false) == alone);
      EXPECT_THROW(outcome_of(program, true), Error);
    }
  }
}

TEST(ThreadTeam, AThreadThatStopsWithinAStepFinishesItOnAnothersCore) {
  const auto cores_of = [](pthread_t thread) {
    cpu_set_t allowed{};
    pthread_getaffinity_np(thread, sizeof allowed, &allowed);
    return CPU_COUNT(&allowed);
  };
  const int all = cores_of(pthread_self());
  if (all == 1) GTEST_SKIP() << "it needs two cores";
  ThreadTeam team(2);
  team.run([&](uint32_t member) {
    while (member == 1 && cores_of(pthread_self()) > 1) usleep(1000);
    return Step::last;
  });
  EXPECT_EQ(cores_of(pthread_self()), all);
  while (cores_of(team.threads()[0]) < all) std::this_thread::yield();
}

}  // namespace
}  // namespace loomsplit::cores
