#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using ::testing::SizeIs;

const runtime::CheckpointName kFirst{kOuter, {}, 1};

/// Each letter is a machine's rack, and a space is none.
struct Racked : World {
  explicit Racked(std::string_view racks, size_t per_machine = 1) : World(racks.size() * per_machine, {}, per_machine) {
    replace_scheduler();
    for (size_t index = 0; index < workers.size(); ++index) {
      if (const char rack = racks[index / per_machine]; rack != ' ') workers[index].hello.rack = rack;
      join(index);
    }
    copy_bytes = 50 << 20;
    quick_cost = 100ms;
    durable_cost = 2s;
  }

  void lose_rack(const std::string& rack) {
    for (size_t index = 0; index < workers.size(); ++index) {
      if (workers[index].hello.rack == rack) crash(index);
    }
    pass(1s);
  }
};

TEST(Racks, AQuickCheckpointSurvivesAnyOne) {
  for (const std::string_view racks : {"aabbccdd", "abcdabcd", "aaaabbbb", "aaaaabbc", "abaacb", "aab  c"}) {
    for (const char lost : std::set(racks.begin(), racks.end())) {
      for (const size_t width : {size_t{1}, size_t{4}, 2 * racks.size()}) {
        if (lost == ' ') continue;
        SCOPED_TRACE(fmt::format("{} of {}, on {} workers", lost, racks, width));
        Racked world(racks, /*per_machine=*/2);
        const RunId run = world.submit({.devices = static_cast<uint32_t>(width)});
        world.checkpoint(run, kFirst);
        ASSERT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
        world.lose_rack({lost});
        EXPECT_THAT(world.order(run).resumes, SizeIs(world.record(run).attempts > 1 ? 1 : 0));
      }
    }
  }
}

TEST(Racks, EachMachineHoldsAsMuchAsItSendsUnlessOneRackHasMost) {
  for (const std::string_view racks : {"aabbccdd", "aaaabbcd", "abaacbc", "aaa   "}) {
    Racked world(racks, /*per_machine=*/2);
    world.checkpoint(world.submit({.devices = static_cast<uint32_t>(world.workers.size())}), kFirst);
    for (const FakeWorker& worker : world.workers) EXPECT_THAT(worker.copies, SizeIs(2)) << racks;
  }
}

TEST(Racks, PartnersAreOnOtherMachinesAtLeastIfTheOtherRacksLackRoom) {
  Racked world("aaaaab");
  world.copy_bytes = 200 << 20;
  const RunId run = world.submit({.devices = 6});
  world.checkpoint(run, kFirst);
  ASSERT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  world.crash(1);
  EXPECT_THAT(world.order(run).resumes, SizeIs(1));
}

}  // namespace
}  // namespace loomsplit::coordinator
