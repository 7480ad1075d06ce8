#include <random>

#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;

CheckpointName outer(int64_t iteration) { return {kOuter, {}, iteration}; }
CheckpointName inner(int64_t parent, int64_t iteration) { return {kInner, {{kOuter, parent}}, iteration}; }

template <class List>
std::vector<CheckpointName> names(const List& list) {
  std::vector<CheckpointName> result;
  for (const auto& item : list) result.push_back(item.name);
  return result;
}

TEST(Checkpoint, IsSettledOnlyOnceEveryPartIsInAndItIsRecorded) {
  World world(2);
  const RunId run = world.submit();
  world.take_part(run, 0, outer(4));
  world.take_part(run, 0, outer(4));
  EXPECT_THAT(world.durable_detail(run).checkpoints, IsEmpty());
  world.hold_commits = true;
  world.take_part(run, 1, outer(4));
  EXPECT_THAT(world.workers[0].settled, IsEmpty());
  world.hold_commits = false;
  world.settle();
  EXPECT_THAT(world.workers[0].settled, ElementsAre(kOuter));
  EXPECT_THAT(world.workers[1].settled, IsEmpty());

  world.replace_scheduler();
  world.join(0);
  world.join(1);
  world.pass(kForClaims);
  const protocol::ResumePoint& point = world.workers[1].attempts.at(run).resumes.at(0);
  ASSERT_EQ(point.parts.size(), 1);
  EXPECT_EQ(point.parts[0].pieces[0].box.start[0], 1);
  EXPECT_EQ(world.view(run).report->resumed_from.at(0).iteration, 4);
  EXPECT_EQ(world.record(run).failures.at(0).cause, "the scheduler changed");
}

TEST(Checkpoint, ThatCannotBeStoredIsGivenUpSoThatTheNextCanCome) {
  World world(1);
  const RunId run = world.submit();
  world.store_down = true;
  world.checkpoint(run, outer(1));
  EXPECT_THAT(world.workers[0].copies, IsEmpty());
  world.store_down = false;
  world.checkpoint(run, outer(2));
  EXPECT_THAT(world.workers[0].settled, ElementsAre(kOuter, kOuter));
  EXPECT_THAT(names(world.durable_detail(run).checkpoints), ElementsAre(outer(2)));
}

TEST(Checkpoint, AnUnreadableOneFallsBackToThePreviousAndThenToTheStart) {
  World world(2);
  const RunId run = world.submit();
  for (const int iteration : {1, 2, 3}) world.checkpoint(run, outer(iteration));
  world.crash(1);
  for (const int iteration : {3, 2}) {
    EXPECT_THAT(names(world.order(run).resumes), ElementsAre(outer(iteration)));
    world.say(0, protocol::AttemptFailed{.attempt = world.order(run).attempt,
                                         .kind = protocol::FailureKind::checkpoint_unreadable,
                                         .checkpoint = outer(iteration)});
  }
  EXPECT_THAT(world.order(run).resumes, IsEmpty());
}

TEST(Checkpoint, IsNotGivenUpBecauseTheWholeStoreIsDown) {
  World world(2);
  const RunId run = world.submit();
  world.checkpoint(run, outer(1));
  world.crash(1);
  world.store_down = true;
  world.say(0, protocol::AttemptFailed{.attempt = world.order(run).attempt,
                                       .kind = protocol::FailureKind::checkpoint_unreadable,
                                       .checkpoint = outer(1)});
  world.store_down = false;
  world.pass(1s);
  EXPECT_EQ(world.order(run).attempt.number, 3);
  EXPECT_THAT(names(world.order(run).resumes), ElementsAre(outer(1)));
}

TEST(Checkpoint, MakesThoseOfEarlierIterationsGarbageAndNoOthers) {
  std::vector<Checkpoint> kept;
  for (const auto& name : {inner(3, 10), inner(4, 10), inner(4, 20), inner(5, 1), outer(4)}) {
    EXPECT_TRUE(record_checkpoint(kept, {name}));
  }
  EXPECT_THAT(names(resume_list(kept)), ElementsAre(outer(4), inner(4, 20), inner(5, 1)));
  for (const auto& stale : {inner(3, 30), inner(4, 20), outer(2)}) EXPECT_FALSE(record_checkpoint(kept, {stale}));
}

TEST(Checkpoint, CanBeTurnedOff) {
  World world(2);
  EXPECT_EQ(world.order(world.submit()).checkpoint_every, 2s);
  EXPECT_FALSE(world.order(world.submit({.options = {.checkpoint_every = 0}})).checkpoint_every);
}

protocol::LoggedValue loss(int64_t parent, int64_t iteration) {
  return {kLoss, {{kOuter, parent}, {kInner, iteration}}, Bytes(1, '\1')};
}

std::vector<int64_t> positions(const std::deque<LogEntry>& entries) {
  std::vector<int64_t> result;
  for (const LogEntry& entry : entries) result.push_back(entry.path[0].second * 10 + entry.path[1].second);
  return result;
}

TEST(Log, HasEachIterationOnceInOrderUnderReorderingAndRestarts) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const PlanPtr plan = fake_plan(1, 0);
    std::vector<int64_t> expected;
    for (int64_t step = 0; step < 100; ++step) {
      if (random() % 4 != 0) expected.push_back(step);
    }
    Log log;
    for (const size_t stop : {random() % 50, random() % 70, expected.size()}) {
      EarlyValues early;
      LogOrder order(plan, log, early, {1 << 20});
      std::vector<int64_t> left = expected;
      for (size_t sent = 0; sent < stop && !left.empty(); ++sent) {
        const auto in_flight = std::ranges::lower_bound(left, left[0] + 4) - left.begin();
        const auto next = left.begin() + static_cast<ptrdiff_t>(random() % in_flight);
        order.add(loss(*next / 10, *next % 10));
        left.erase(next);
        if (!left.empty() && random() % 8 == 0) order.release_before(moment_of(kLoss, left[0] / 10, left[0] % 10));
      }
      if (left.empty()) order.release_before(plan::end_of_run());
    }
    ASSERT_EQ(positions(log.tail), expected) << "seed " << seed;
  }
}

TEST(Log, EndsAtItsBoundWhateverTheOrderOfArrival) {
  const PlanPtr plan = fake_plan(1, 0);
  const uint64_t room = 3 * footprint_of({"loss", {{"outer", 0}, {"inner", 0}}, {}, "x"});
  Log log;
  EarlyValues early;
  LogOrder order(plan, log, early, {room});
  for (const int64_t iteration : {5, 4, 3, 1, 6, 0, 2}) order.add(loss(0, iteration));
  order.release_before(moment_of(kTake, 0, 2));
  EXPECT_THAT(positions(log.tail), ElementsAre(0, 1, 2));
  EXPECT_FALSE(log.truncated) << "a failure here would lose nothing";
  EXPECT_FALSE(order.can_keep(outer(1)));
  order.release_before(plan::end_of_run());
  EXPECT_EQ(log.entries, 3);
  EXPECT_TRUE(log.truncated);
}

TEST(Log, AFullOneKeepsSpacedSamplesUpToTheLastCertainValue) {
  constexpr int64_t kLogged = 3, kCertain = 90'000;
  const PlanPtr plan = fake_plan(1, 0);
  // With the longest period, all values wait together.
  for (const int64_t period : {int64_t{100}, 2 * kCertain}) {
    Log log;
    LogSamples kept;
    for (const int64_t end : {kCertain / 2, kCertain}) {
      EarlyValues early;
      LogOrder attempt(plan, log, early, {kLogged * footprint_of({"loss", {{"outer", 0}, {"inner", 0}}, {}, "x"})},
                       LogSampler(kept));
      for (int64_t iteration = 0; iteration < end; ++iteration) {
        attempt.add(loss(0, iteration ^ 1));
        if (iteration % period == 0) attempt.release_before(moment_of(kLoss, 0, iteration));
      }
      attempt.release_before(moment_of(kLoss, 0, end));
      attempt.add(loss(0, end));
    }
    const std::vector<LogSample>& samples = kept.streams.begin()->second.samples;
    EXPECT_EQ(log.entries, kLogged);
    ASSERT_THAT(samples.size(), testing::AllOf(testing::Gt(400), testing::Lt(1200)));
    EXPECT_EQ(samples.back().entry.path.back().second, kCertain - 1);
    for (uint64_t before = 0; const auto& [index, entry] : samples) {
      ASSERT_EQ(entry.path.back().second, kLogged + index);
      ASSERT_LT(index - std::exchange(before, index), kCertain / 200);
    }
  }
}

TEST(Log, WhatACheckpointSkipsSurvivesTheScheduler) {
  World world(1);
  const RunId run = world.submit();
  world.say(0, protocol::Logged{world.order(run).attempt, {loss(0, 3), loss(1, 2)}});
  world.checkpoint(run, outer(1));
  EXPECT_THAT(names(world.durable_detail(run).checkpoints), ElementsAre(outer(1)));
  EXPECT_THAT(world.durable_detail(run).log.tail, IsEmpty()) << "no frontier has passed the values yet";
  world.replace_scheduler();
  world.join(0);
  world.pass(kForClaims);
  world.say(0, protocol::Logged{world.order(run).attempt, {loss(1, 2), loss(1, 1)}});
  world.finish(run);
  EXPECT_THAT(positions(world.durable_detail(run).log.tail), ElementsAre(3, 11, 12));
}

TEST(Log, ThatTheStoreRefusesIsGivenAsTheReasonForWaiting) {
  World world(1);
  const RunId run = world.submit();
  world.store_down = true;
  protocol::Logged logged{world.order(run).attempt, {}, moment_of(kLoss, 1, 0)};
  for (int64_t i = 0; i < 40'000; ++i) logged.values.push_back(loss(0, i));
  world.say(0, logged);
  world.pass(1s);
  EXPECT_THAT(world.view(run).waiting.value().reason, HasSubstr("its log can't be stored yet: the store is down"));
  world.store_down = false;
  world.pass(1s);
  EXPECT_FALSE(world.view(run).waiting);
}

TEST(Log, ThatTheStoreRefusesHoldsUpNoLastCheckpoint) {
  World world(2);
  const RunId run = world.submit({.devices = 1});
  world.store_down = true;
  world.pass(5s);
  int batches = 0;
  for (; world.workers[0].log_answers == batches; ++batches) {
    ASSERT_LT(batches, 100);
    protocol::Logged logged{world.order(run).attempt, {}, moment_of(kTake, batches + 1, 0)};
    for (int64_t i = 0; i < 40'000; ++i) logged.values.push_back(loss(batches, i));
    world.say(0, logged);
    world.pass(kTick);
  }
  world.say(0, protocol::MayILeave{});
  world.pass(1s);
  EXPECT_EQ(world.workers[0].log_answers, batches);
}

TEST(Log, WakesAReaderOnceEntriesAreDurable) {
  World world(1);
  const RunId run = world.submit();
  const auto reader = world.start_call({{"ann"}, call::Watch{run, 20s, 0}});
  world.say(0, protocol::Logged{world.order(run).attempt, {loss(0, 0)}, moment_of(kTake, 0, 0)});
  EXPECT_FALSE(*reader);
  world.pass(kTick);
  EXPECT_EQ(std::get<RunView>(reader->value()).record.logged, 1);
}

TEST(Log, MovesToTheStoreInSegmentsAndStopsAtItsBound) {
  World world(1, {.max_logged_bytes = 1 << 20});
  const RunId run = world.submit();
  for (int64_t batch = 0; batch < 20; ++batch) {
    protocol::Logged logged{world.order(run).attempt, {}, moment_of(kLoss, 0, (batch + 1) * 500)};
    for (int64_t i = 0; i < 500; ++i) logged.values.push_back(loss(0, batch * 500 + i));
    world.say(0, logged);
    world.pass(600ms);
  }
  world.finish(run);
  const Log log = world.durable_detail(run).log;
  EXPECT_TRUE(log.truncated);
  EXPECT_LT(log.tail.size(), 1000);
  uint64_t entries = log.tail.size();
  for (const LogSegment& segment : log.segments) entries += segment.entries;
  EXPECT_EQ(entries, world.record(run).logged);
  EXPECT_GT(entries, 7000);
}

/// A run that has logged, and has a checkpoint, of a build whose meaning `change` gives.
RunId inherit_from_another_build(World& world, const std::function<void(Meaning&)>& change) {
  const RunId run = world.submit();
  world.checkpoint(run, outer(4));
  RunDetail detail = world.durable_detail(run);
  detail.build = "another";
  detail.log = {.tail = {LogEntry{}}, .entries = 1};
  change(detail.meaning);
  world.records.at(run).detail = {.text = to_stored(detail)};
  world.replace_scheduler();
  world.join(0);
  world.join(1);
  world.pass(kForClaims);
  return run;
}

TEST(Checkpoint, OfAnotherBuildIsNotResumedFromIfItMayMeanSomethingElse) {
  const std::pair<std::function<void(Meaning&)>, std::string> changes[] = {
      {[](Meaning& meaning) { meaning = {}; }, "may round"},
      {[](Meaning& meaning) { meaning.arithmetic += "1"; }, "may round"},
      {[](Meaning& meaning) { meaning.readers += "1"; }, "may read"},
      {[](Meaning& meaning) { meaning.names[0] ^= 1; }, "compiles"}};
  for (const auto& [change, reason] : changes) {
    World world(2);
    const RunId run = inherit_from_another_build(world, change);
    EXPECT_THAT(world.order(run).resumes, IsEmpty());
    EXPECT_THAT(world.record(run).given_up, ElementsAre(testing::Field(&GivenUp::reason, HasSubstr(reason))));

    world.checkpoint(run, outer(2));
    EXPECT_THAT(names(world.durable_detail(run).checkpoints), ElementsAre(outer(2)));
    EXPECT_EQ(world.durable_detail(run).build, protocol::this_build());
    EXPECT_EQ(world.durable_detail(run).log.size(), 0);
  }
}

TEST(Checkpoint, OfAnotherBuildServesIfItMeansTheSame) {
  World world(2);
  const RunId run = inherit_from_another_build(world, [](Meaning& /*meaning*/) {});
  EXPECT_EQ(world.order(run).resumes.at(0).name, outer(4));
  EXPECT_THAT(world.record(run).given_up, IsEmpty());
  world.checkpoint(run, outer(5));
  EXPECT_EQ(world.durable_detail(run).build, protocol::this_build());
  EXPECT_EQ(world.durable_detail(run).log.size(), 1);
}

TEST(Checkpoint, AnotherBuildKeepsTheChunksOfSavedValues) {
  const store::Blob tile{{{.bytes = 8}}};
  RunDetail detail{.build = "old"};
  detail.saved.tail.push_back({.data = to_stored(std::vector<StoredTile>{{.blob = tile}})});
  detail.saved.entries = 1;
  detail.pass_to("new");
  detail.pass_to("newer");
  detail = from_stored<RunDetail>(to_stored(detail));

  EXPECT_EQ(detail.saved.size(), 0);
  EXPECT_EQ(detail.earlier_builds->size(), 1);
  std::vector<store::ChunkRef> chunks;
  append_made_chunks(detail, /*may_execute=*/false, chunks);
  EXPECT_EQ(chunks, tile.chunks);
}

}  // namespace
}  // namespace loomsplit::coordinator
