// Long random histories, with one bad disk after another. None may lose a write, and each must end in service.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "sim/random.h"
#include "voters/world.h"

namespace loomsplit::voters {
namespace {

using enum Step::Kind;

class Simulation {
 public:
  Simulation(int size, int founders, uint64_t seed) : world_(size, founders), size_(size), random_(seed) {}

  Set all() const { return only(size_) - 1; }
  Set all_but_one() { return all() & ~only(any()); }
  Set bare_majority() {
    Set set = all();
    while (std::popcount(set) > size_ / 2 + 1) set &= all_but_one();
    return set;
  }
  bool is_safe() const { return world_.is_safe(); }
  std::string story() const { return to_string(steps_) + to_string(world_); }

  /// Those that are together work on in fits and starts, while machines end in these ways. The disk has one `fault`.
  void suffer(const std::vector<Step::Kind>& endings, std::optional<Step::Kind> fault = {}) {
    const int victim = world_.unreliable = any();
    const int64_t imaged_at = random_.between(0, kRounds - 1), fails_at = random_.between(imaged_at, kRounds - 1);
    const double marking = random_.among({0.0, 0.0, 0.5});
    for (int round = 0; round < kRounds + 3; ++round) {
      if (round == imaged_at) take({take_image, victim});
      work(random_.chance(0.3) ? all() : all_but_one() & (size_ >= 5 ? all_but_one() : all()),
           random_.among({0.7, 1.0, 1.0}), marking);
      const bool fails = round == fails_at && fault;
      const double ending = random_.chance(fails ? 0.5 : 0.2) ? random_.among({0.3, 1.0}) : 0;
      for (int machine = 0; machine < size_; ++machine) {
        if (random_.chance(ending) || (fails && machine == victim))
          take({random_.among(endings), machine, only((machine + 1) % size_)});
      }
      if (fails) take({*fault, victim});
    }
  }

  /// Whether these come to vote, all of them, and acknowledge a write.
  bool come_to_serve(Set machines) {
    for (int round = 0; round < 12; ++round) {
      const int writes = world_.raft.writes;
      work(machines, 1, 1);
      bool serve = world_.raft.last_acknowledged_write() > writes;
      for (int machine = 0; machine < size_; ++machine) {
        const bool votes = world_.raft.runs(machine) && !world_.machines[machine].standing.learner;
        serve &=
            !has(machines, machine) || (votes && world_.raft.logs[machine].end() == world_.raft.acknowledged.end());
      }
      if (serve) return true;
    }
    return false;
  }

  bool has_two_bad_disks() const {
    const auto is_bad = [](const Machine& machine) { return machine.standing.old || !machine.standing.has_log; };
    return std::ranges::count_if(world_.machines, is_bad) > 1;
  }

  /// Three then need `recover`.
  bool doubts_a_disk_beside_an_empty_one() const {
    int empty = 0, doubted = 0;
    for (int machine = 0; machine < size_; ++machine) {
      const Standing& standing = world_.machines[machine].standing;
      empty += !standing.has_log;
      doubted += standing.has_log && !world_.raft.runs(machine);
    }
    return empty > 0 && doubted > 0;
  }

  void follow(const std::vector<Step>& steps) {
    for (const Step& step : steps) {
      world_.unreliable = step.machine;
      ASSERT_TRUE(keepers_.take(world_, steps_.emplace_back(step))) << story();
    }
  }

  Step::Kind any_fault() { return random_.among({roll_back, roll_back, empty}); }

 private:
  static constexpr int kRounds = 5;

  int any() { return static_cast<int>(random_.below(size_)); }

  void take(const Step& step) {
    if (is_safe() && keepers_.take(world_, step)) steps_.push_back(step);
  }

  /// Each machine's turn, of whose steps each is taken with the chance `diligence`.
  void work(Set together, double diligence, double marking) {
    const auto perhaps = [&](const Step& step) {
      if (random_.chance(diligence)) take(step);
    };
    const auto for_each = [&](auto action) {
      for (int turn = 0, first = any(); turn < size_; ++turn) {
        if (const int machine = (first + turn) % size_; has(together, machine)) action(machine);
      }
    };
    const auto send_to_all = [&](int machine) { for_each([&](int other) { perhaps({send, machine, other}); }); };
    for_each([&](int machine) {
      if (random_.chance(marking)) take({mark, machine});
      perhaps({world_.raft.runs(machine) ? exchange : start, machine, together & ~only(machine)});
    });
    for_each([&](int machine) {
      if (has_leader(together)) return;
      perhaps({stand, machine});
      send_to_all(machine);
    });
    for_each([&](int machine) {
      perhaps({write, machine});
      for_each([&](int learner) { perhaps({promote, learner, machine}); });
      send_to_all(machine);
      perhaps({finish_joining, machine});
      perhaps({flush, machine});
    });
  }

  bool has_leader(Set machines) const {
    std::pair<int, bool> latest;
    for (int machine = 0; machine < size_; ++machine) {
      if (!has(machines, machine) || !world_.raft.runs(machine)) continue;
      latest = std::max(latest, {world_.raft.logs[machine].term, world_.raft.leads(machine)});
    }
    return latest.second;
  }

  World world_;
  const int size_;
  sim::Random random_;
  Keepers keepers_{{}, /*readings_lag=*/true};
  std::vector<Step> steps_;
};

uint64_t seeds() {
  const char* wanted = std::getenv("LOOMSPLIT_VOTER_SEEDS");
  return wanted ? std::stoull(wanted) : 1000;
}

void expect_no_loss(int size, int founders) {
  for (uint64_t seed = 1; seed <= seeds(); ++seed) {
    Simulation cluster(size, founders, seed);
    for (int disk = 0; disk < 3; ++disk) {
      const Step::Kind fault = cluster.any_fault();
      cluster.suffer({stop, reboot, reboot}, fault);
      const bool heals = cluster.come_to_serve(cluster.all());
      ASSERT_TRUE(cluster.is_safe()) << "seed " << seed << ":" << cluster.story();
      if (founders < size && disk == 0 && cluster.has_two_bad_disks()) break;  // The extra voter's was still empty.
      if (size == 3 && fault == empty && cluster.doubts_a_disk_beside_an_empty_one()) break;
      ASSERT_TRUE(heals) << "seed " << seed << ":" << cluster.story();
    }
  }
}

TEST(Simulation, ThreeLoseNothingAndHeal) { expect_no_loss(3, 3); }
TEST(Simulation, FourLoseNothingAndHeal) { expect_no_loss(4, 4); }
TEST(Simulation, ThreeThatAFourthJoinsLoseNothingAndHeal) { expect_no_loss(4, 3); }
TEST(Simulation, FiveLoseNothingAndHeal) { expect_no_loss(5, 5); }
TEST(Simulation, SixLoseNothingAndHeal) { expect_no_loss(6, 6); }
TEST(Simulation, FiveThatASixthJoinsLoseNothingAndHeal) { expect_no_loss(6, 5); }

/// D has the longest log, and doesn't know that it may stand. B and C need a third vote, and A's could lose a write.
TEST(KnownIssue, ADiskThatGoesBackAsAFourthIsPromotedStallsTheCluster) {
  enum : uint8_t { A, B, C, D };
  Simulation cluster(4, 3, 1);
  cluster.follow({{stand, B}, {send, B, A}, {write, B}, {send, B, A}, {send, B, C}, {take_image, A}});
  cluster.follow({{exchange, B, only(D)}, {start, D, 0b0111}, {write, B}, {send, B, C}, {send, B, D}});
  cluster.follow({{promote, D, B}, {send, B, D}, {send, B, A}, {send, B, C}, {flush, B}, {flush, C}});
  cluster.follow({{stand, A}, {send, A, C}, {write, A}, {send, A, D}, {reboot, A}, {reboot, D}, {roll_back, A}});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.come_to_serve(cluster.all())), "come_to_serve");
  EXPECT_TRUE(cluster.is_safe());
}

void expect_majority_to_serve(int size, const std::vector<Step::Kind>& endings) {
  for (uint64_t seed = 1; seed <= seeds(); ++seed) {
    Simulation cluster(size, size, seed);
    cluster.suffer(endings);
    ASSERT_TRUE(cluster.come_to_serve(cluster.bare_majority())) << "seed " << seed << ":" << cluster.story();
  }
}

TEST(Simulation, ThreeOfFourServeAfterRestarts) { expect_majority_to_serve(4, {stop}); }
TEST(Simulation, ThreeOfFourServeAfterReboots) { expect_majority_to_serve(4, {stop, reboot, reboot}); }
TEST(Simulation, FourOfSixServeAfterReboots) { expect_majority_to_serve(6, {stop, reboot, reboot}); }

}  // namespace
}  // namespace loomsplit::voters
