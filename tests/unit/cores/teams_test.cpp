#include "cores/teams.h"

#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "cores/affinity.h"
#include "cores/tuning.h"

namespace loomsplit::cores {
namespace {

size_t threads_in_a_block(ThreadTeam& team) {
  std::vector<std::thread::id> takers(team.size());
  team.run([&](uint32_t member) {
    takers[member] = std::this_thread::get_id();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return tape::Team::Step::last;
  });
  return std::set(takers.begin(), takers.end()).size();
}

TEST(Teams, OneUsesHalfItsThreadsWhileAnotherWantsAllCores) {
  const uint32_t cores = processor_count();
  if (cores == 1) GTEST_SKIP() << "it needs two cores";
  const Descriptor memory = Scoreboard::make_memory();
  const Scoreboard own(memory, 0), others(memory, 1);
  Teams teams(allowed_cores());
  const std::shared_ptr<ThreadTeam> team = teams.of(2);
  Instant now = Clock::now();

  others.note_team(cores, now + kWishLasts);
  teams.seat(2, {0, 2}, /*spans_machines=*/false, own, now);
  EXPECT_EQ(others.threads_in_teams(now), cores + 2);
  // The thread may take a step or two before it notices.
  for (int alone = 0; alone < 20;) alone = threads_in_a_block(*team) == 1 ? alone + 1 : 0;

  teams.seat(2, {0, 2}, /*spans_machines=*/false, own, now += kWishLasts);
  while (threads_in_a_block(*team) == 1) continue;
  teams.rest(2, own);
  EXPECT_EQ(others.threads_in_teams(now), 0);
}

std::vector<int> cores_of_second_thread(const ThreadTeam& team) {
  cpu_set_t allowed{};
  pthread_getaffinity_np(team.threads().front(), sizeof allowed, &allowed);
  std::vector<int> cores = allowed_cores();
  std::erase_if(cores, [&](int core) { return !CPU_ISSET(core, &allowed); });
  return cores;
}

TEST(Teams, ThoseThatFillAMachineBetweenThemHaveCoresOfTheirOwn) {
  if (processor_count() < 4) GTEST_SKIP() << "it needs four cores";
  std::vector<int> cores = allowed_cores();
  cores.resize(4);
  const Descriptor memory = Scoreboard::make_memory();
  const Scoreboard boards[] = {{memory, 0}, {memory, 1}, {memory, 2}};
  Teams teams[] = {Teams(cores), Teams(cores), Teams(cores)};
  const std::shared_ptr<ThreadTeam> pairs[] = {teams[0].of(2), teams[1].of(2), teams[2].of(2)};
  Instant now = Clock::now();
  const auto seat = [&](int head) {
    teams[head].seat(2, {0, 2}, /*spans_machines=*/false, boards[head], now += kCountTeamsEvery);
    return cores_of_second_thread(*pairs[head]);
  };
  const auto leases_of = [&](int head) {
    return std::ranges::count_if(std::views::iota(0U, 4U), [&](uint32_t core) { return boards[head].has_lease(core); });
  };

  EXPECT_EQ(seat(0), cores);
  const std::vector<int> second = seat(1), first = seat(0);
  EXPECT_EQ(first.size(), 1);
  EXPECT_EQ(second.size(), 1);
  EXPECT_NE(first, second);

  teams[1].rest(2, boards[1]);
  EXPECT_EQ(leases_of(1), 0);
  EXPECT_EQ(seat(0), first);
  EXPECT_THAT(seat(2), testing::AllOf(testing::SizeIs(1), testing::Ne(first)));

  // The third dies without a word.
  for (const Instant lapsed = now + kWishLasts; now <= lapsed;) EXPECT_EQ(seat(0), first);
  EXPECT_THAT(seat(1), testing::AllOf(testing::SizeIs(1), testing::Ne(first)));
  EXPECT_EQ(leases_of(2), 0);

  boards[2].note_team(processor_count(), now + kWishLasts);
  EXPECT_EQ(seat(0), cores);
  EXPECT_EQ(leases_of(0), 0);
}

}  // namespace
}  // namespace loomsplit::cores
