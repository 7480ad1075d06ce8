#include "cores/teams.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace loomsplit::cores
