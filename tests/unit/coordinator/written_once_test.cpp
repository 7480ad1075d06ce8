// What is large and never changes is stored once, and a new scheduler needs no compiler for it.
#include <gmock/gmock.h>

#include "protocol/replay_buffer.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::Lt;

constexpr size_t kSmallBytes = 10'000, kManyChunks = 5'000;

void change_scheduler(World& world, RunId run) {
  for (FakeWorker& worker : world.workers)
    worker.hello.claims = {protocol::ReplayBuffer(worker.attempts.at(run)).claim()};
  const std::vector<FakeWorker> before = world.workers;
  world.replace_scheduler();
  for (size_t index = 0; index < world.workers.size(); ++index) {
    world.join(index);
    world.workers[index].attempts = before[index].attempts;
  }
  world.pass(1s);
  EXPECT_EQ(world.ask(call::Count{}).counters.attempts_adopted, 1);
}

std::vector<store::ChunkRef> chunks_of(const RunDetail& detail, bool may_execute) {
  std::vector<store::ChunkRef> chunks;
  append_chunks(detail, may_execute, chunks);
  return chunks;
}

TEST(WrittenOnce, SchedulersAdoptARunWithoutCompiling) {
  World world(2);
  const RunId run = world.submit({.seconds_to_compile = 20});
  world.pass(2s);
  const store::ChunkRef plan = world.durable_detail(run).plan.blob.chunks.at(0);
  world.compiled.clear();
  world.saved_bytes.clear();
  for (int election = 0; election < 2; ++election) {
    EXPECT_THAT(world.ask(call::FindRoots{}).chunks, Contains(plan));
    change_scheduler(world, run);
    world.pass(2s);
  }
  EXPECT_THAT(world.compiled, IsEmpty());
  EXPECT_THAT(world.saved_bytes, IsEmpty());
}

TEST(WrittenOnce, APlanThatCannotBeUsedIsCompiledAgain) {
  for (const bool is_another_graphs : {false, true}) {
    World world(2);
    const RunId run = world.submit({.seconds_to_compile = 20});
    world.pass(2s);
    RunDetail detail = world.durable_detail(run);
    const auto other = fake_plan(2, 0);
    other->target = world.order(run).charter.target.value();
    other->source = {is_another_graphs ? blob_of("another graph") : detail.submission->graph};
    Bytes encoded = encode_plan(*other);
    if (!is_another_graphs) ++encoded.at(encoded.find(protocol::this_build()));
    detail.plan.blob = world.put(encoded).blob;
    world.records.at(run).detail = world.put(to_stored(detail));
    world.compiled.clear();
    change_scheduler(world, run);
    EXPECT_EQ(world.compiled.size(), 1);
  }
}

TEST(WrittenOnce, ShortRunsAndQuickCompilesPayForNoWrite) {
  for (const auto& [seconds_to_compile, lasts] : {std::pair(20.0, 500ms), std::pair(0.1, 5000ms)}) {
    World world(2);
    const RunId run = world.submit({.seconds_to_compile = seconds_to_compile});
    world.pass(lasts);
    world.finish(run);
    EXPECT_EQ(world.saved_bytes.size(), 1);
  }
}

TEST(WrittenOnce, ALargeSubmissionIsInNoLaterDetail) {
  World world(2);
  Request request = world.submission({});
  Submission submission = *from_stored<RunDetail>(std::get<call::Submit>(request.call).runs[0].detail.text).submission;
  submission.inputs.at("x").blob.chunks.resize(kManyChunks, store::chunk_of("more"));
  NewRun large = make_new_run(submission);
  const Document first = large.detail = world.put(large.detail.text);
  const RunId run = world.ask(call::Submit{{large}}, {"ann"}).at(0).run;
  world.checkpoint(run, {kOuter, {}, 10});
  change_scheduler(world, run);
  world.checkpoint(run, {kOuter, {}, 20});
  world.finish(run);
  EXPECT_GE(world.saved_bytes.size(), 3);
  EXPECT_THAT(world.saved_bytes, Each(Lt(kSmallBytes)));
  const RunDetail detail = world.durable_detail(run);
  EXPECT_EQ(detail.submission->inputs.at("x").blob, submission.inputs.at("x").blob);
  EXPECT_THAT(chunks_of(detail, /*may_execute=*/false), Contains(first.blob.chunks.at(0)));
}

TEST(WrittenOnce, TheListOfALargeCheckpointsChunksIsWrittenOnce) {
  World world(2);
  world.chunks_a_copy = kManyChunks;
  const RunId run = world.submit();
  world.checkpoint(run, {kOuter, {}, 10});
  const RunDetail detail = world.durable_detail(run);
  ASSERT_EQ(detail.checkpoints.size(), 1);
  EXPECT_THAT(chunks_of(detail, /*may_execute=*/true), Contains(detail.checkpoints[0].stored_parts.chunks.at(0)));
  change_scheduler(world, run);
  world.crash(1);
  world.pass(3s);
  EXPECT_EQ(world.order(run).resumes.at(0).name.iteration, 10);
  EXPECT_EQ(world.durable_detail(run).checkpoints.at(0).parts->at(0).blob.chunks.size(), kManyChunks);
  world.finish(run);
  EXPECT_EQ(std::ranges::count_if(world.saved_bytes, [](size_t bytes) { return bytes > kSmallBytes; }), 1);
}

}  // namespace
}  // namespace loomsplit::coordinator
