#include <nlohmann/json.hpp>

#include "coordinator/service/json.h"
#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

TEST(Submit, IsNeitherAcknowledgedNorStartedBeforeItIsDurable) {
  World world(2);
  world.hold_commits = true;
  const auto answer = world.start_call(world.submission({}));
  world.pass(1s);
  EXPECT_FALSE(*answer);
  EXPECT_FALSE(world.executing(1));
  world.hold_commits = false;
  world.settle();
  EXPECT_TRUE(*answer);
  EXPECT_TRUE(world.executing(1));
}

TEST(Submit, ABurstSharesCommits) {
  World world(0);
  world.hold_commits = true;
  for (int i = 0; i < 1000; ++i) world.start_call(world.submission({}));
  world.hold_commits = false;
  world.settle();
  EXPECT_EQ(world.records.size(), 1000);
  EXPECT_EQ(world.commits, 2);
}

TEST(Submit, AKeyNamesOneRunOfOneUserAcrossSchedulers) {
  World world(2);
  const RunId run = world.submit({.key = "k"});
  world.finish(run);
  world.replace_scheduler();
  EXPECT_EQ(world.submit({.key = "k"}), run);
  EXPECT_NE(world.submit({.user = "bob", .key = "k"}), run);
  EXPECT_EQ(world.try_submit({.devices = 3, .key = "k"}).problem->kind, ErrorKind::refused);
}

TEST(Submit, AFullQueueRefusesWithAReasonButStillKnowsARetry) {
  World world(2, {.max_queued = 3, .max_queued_per_user = 2});
  const RunId first = world.submit({.key = "first"});
  world.submit();
  EXPECT_THAT(world.try_submit({}).problem->message, HasSubstr("at most 2"));
  world.submit({.user = "bob"});
  EXPECT_THAT(world.try_submit({.user = "bob"}).problem->message, HasSubstr("cluster's queue is full"));
  EXPECT_EQ(world.submit({.key = "first"}), first);
  world.finish(first);
  EXPECT_FALSE(world.try_submit({}).problem);
}

TEST(Submit, RejectsBadOptions) {
  for (const RunOptions& options : {RunOptions{.workers = 0}, RunOptions{.checkpoint_every = -1},
                                    RunOptions{.time_limit = 0}, RunOptions{.time_limit = std::nan("")}}) {
    EXPECT_EQ(kind_thrown([&] { make_new_run({.options = options}); }), ErrorKind::invalid);
  }
}

TEST(Calls, ASchedulerThatCannotCommitSaysNothingAtAll) {
  World world(2);
  const RunId run = world.submit();
  world.hold_commits = true;
  const auto status = world.start_call({{"ann"}, call::Watch{run}});
  const auto missing = world.start_call({{"ann"}, call::Watch{run + 1}});
  world.pass(2s);
  EXPECT_FALSE(*status);
  EXPECT_FALSE(*missing);
}

TEST(Calls, AnotherUsersRunIsNotFound) {
  World world(2);
  const RunId run = world.submit();
  const Caller bob{"bob"};
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Watch{run}, bob); }), ErrorKind::not_found);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Watch{run, 1s}, bob); }), ErrorKind::not_found);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Cancel{run}, bob); }), ErrorKind::not_found);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Resume{run}, bob); }), ErrorKind::not_found);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::List{{.user = "ann"}}, bob); }), ErrorKind::denied);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Drain{"m0"}, bob); }), ErrorKind::denied);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Limits{"bob", UserLimits{9}}, bob); }), ErrorKind::denied);
  EXPECT_THAT(world.ask(call::List{}, bob).runs, IsEmpty());
  EXPECT_TRUE(world.executing(run));
}

TEST(Calls, ListPagesFromTheNewest) {
  World world(0);
  for (int i = 0; i < 5; ++i) world.submit({.user = i == 3 ? "bob" : "ann"});
  const auto ids = [](const RunPage& page) {
    std::vector<RunId> list;
    for (const RunRecord& run : page.runs) list.push_back(run.id);
    return list;
  };
  const RunPage first = world.ask(call::List{{.limit = 2}}, {"ann"});
  EXPECT_THAT(ids(first), ElementsAre(5, 3));
  const RunPage second = world.ask(call::List{{.before = first.next, .limit = 2}}, {"ann"});
  EXPECT_THAT(ids(second), ElementsAre(2, 1));
  EXPECT_FALSE(second.next);
  world.ask(call::Cancel{4});
  EXPECT_THAT(ids(world.ask(call::List{{.state = RunState::cancelled}})), ElementsAre(4));
}

TEST(Calls, TheListOfRunningRunsFollowsStartsEndsAndElections) {
  World world(4, {.runs_per_worker = 2, .express_workers = 0});
  for (int i = 0; i < 5; ++i) world.submit({.user = i == 1 ? "bob" : "ann"});
  const auto running = [&](RunQuery query) {
    query.state = RunState::running;
    std::vector<RunId> ids;
    for (const RunRecord& run : world.ask(call::List{query}).runs) ids.push_back(run.id);
    return ids;
  };
  EXPECT_THAT(running({}), ElementsAre(4, 3, 2, 1));
  EXPECT_THAT(running({.user = "ann", .before = 4}), ElementsAre(3, 1));
  world.finish(3);
  world.ask(call::Erase{3});
  EXPECT_THAT(running({.limit = 3}), ElementsAre(5, 4, 2));
  world.replace_scheduler();
  EXPECT_THAT(running({}), ElementsAre(5, 4, 2, 1));
}

TEST(Calls, AWatchReturnsAtTheEndOrAtItsDeadline) {
  World world(2);
  const RunId run = world.submit();
  const auto brief = world.start_call({{"ann"}, call::Watch{run, 1s}});
  const auto patient = world.start_call({{"ann"}, call::Watch{run, 20s}});
  EXPECT_FALSE(*brief);
  world.pass(1s);
  EXPECT_EQ(std::get<RunView>(brief->value()).record.state, RunState::running);
  EXPECT_FALSE(*patient);
  world.finish(run);
  EXPECT_EQ(std::get<RunView>(patient->value()).record.state, RunState::succeeded);
}

TEST(Result, JoinsTheOutputsByOffsetAndReports) {
  World world(2);
  const RunId run = world.submit();
  EXPECT_EQ(world.workers[0].attempts[run].inputs[0].blob, blob_of("input"));
  EXPECT_THAT(world.workers[1].attempts[run].inputs, IsEmpty());
  world.finish(run);
  EXPECT_FALSE(world.executing(run));
  const RunDetail detail = world.durable_detail(run);
  EXPECT_EQ(detail.outputs.at(0).first, "y");
  EXPECT_THAT(detail.outputs.at(0).second.blob.chunks,
              ElementsAre(blob_of({"\1", 1}).chunks[0], blob_of({"\0", 1}).chunks[0]));

  RunView view = world.view(run);
  view.report = detail.report;
  const auto report = nlohmann::json::parse(report_json(view));
  EXPECT_EQ(report["state"], "succeeded");
  EXPECT_EQ(report["attempts"], 1);
  EXPECT_EQ(report["workers"], nlohmann::json({"m0/0", "m0/1"}));
  EXPECT_EQ(report["loops"]["inner"]["workers"]["m0/1"]["iterations"], 50);
  EXPECT_EQ(report["messages"]["data"], 20);
}

TEST(Result, DoesNotExistIfTripCountsDisagree) {
  World world(2);
  const RunId run = world.submit();
  protocol::AttemptFinished odd = world.result_of(run, 1);
  ++odd.stats.loops[kInner].digest;
  world.say(0, world.result_of(run, 0));
  world.say(1, odd);
  EXPECT_EQ(world.record(run).state, RunState::failed);
  EXPECT_THAT(world.record(run).error, HasSubstr("disagree on the trip counts of loop 'inner'"));
  EXPECT_THAT(world.durable_detail(run).outputs, IsEmpty());
}

TEST(Result, DoesNotExistIfAnOutputIsShortOrAWorkerIsCountedTwice) {
  World world(2);
  const RunId run = world.submit();
  world.say(1, world.result_of(run, 1));
  world.say(1, world.result_of(run, 1));
  EXPECT_EQ(world.record(run).state, RunState::running);
  protocol::AttemptFinished empty = world.result_of(run, 0);
  empty.outputs[0] = {};
  world.say(0, empty);
  EXPECT_EQ(world.record(run).state, RunState::failed);
}

TEST(Result, WaitsForTheStore) {
  World world(2);
  const RunId run = world.submit();
  world.store_down = true;
  world.finish(run);
  world.pass(3s);
  EXPECT_EQ(world.record(run).state, RunState::running);
  EXPECT_THAT(world.view(run).waiting->reason, HasSubstr("the store is down"));
  world.store_down = false;
  world.pass(1s);
  EXPECT_EQ(world.record(run).state, RunState::succeeded);
  EXPECT_EQ(world.durable_detail(run).outputs.size(), 1);
}

TEST(Result, ThatWasNeverCommittedIsComputedAgain) {
  World world(1);
  const RunId run = world.submit();
  world.hold_commits = true;
  world.finish(run);
  world.replace_scheduler();
  world.hold_commits = false;
  world.join(0);
  world.pass(kForClaims);
  EXPECT_EQ(world.order(run).attempt.number, 2);
}

TEST(Cancel, FreesTheWorkersAndResumeCarriesOn) {
  World world(2);
  const RunId run = world.submit();
  world.checkpoint(run, {kOuter, {}, 7});
  const protocol::AttemptFinished late = world.result_of(run, 0);
  EXPECT_EQ(world.ask(call::Cancel{run}).record.state, RunState::cancelled);
  EXPECT_FALSE(world.executing(run));
  world.say(0, late);
  world.replace_scheduler();
  world.join(0);
  world.join(1);
  EXPECT_FALSE(world.executing(run));
  world.ask(call::Resume{run});
  EXPECT_EQ(world.order(run).resumes.at(0).name.iteration, 7);
  world.finish(run);
  EXPECT_EQ(world.ask(call::Cancel{run}).record.state, RunState::succeeded);
  EXPECT_EQ(kind_thrown([&] { world.ask(call::Resume{run}); }), ErrorKind::invalid);
}

TEST(Cancel, DuringACompileOrWhileStoringWins) {
  World world(2);
  world.hold_compiles = true;
  const RunId compiling = world.submit();
  world.ask(call::Cancel{compiling});
  world.hold_compiles = false;
  const RunId storing = world.submit();
  EXPECT_FALSE(world.executing(compiling));
  world.store_down = true;
  world.finish(storing);
  world.ask(call::Cancel{storing});
  world.store_down = false;
  world.pass(1s);
  EXPECT_EQ(world.record(storing).state, RunState::cancelled);
  EXPECT_TRUE(world.view(storing).at_rest);
}

TEST(TimeLimit, CountsAllAttemptsButNotQueueingOrLostWorkAndStartsAfreshOnResume) {
  World world(2, exclusive());
  const RunId ahead = world.submit();
  const RunId run = world.submit({.options = {.time_limit = 5}});
  world.pass(8s);
  world.finish(ahead);
  world.pass(3s);
  world.checkpoint(run, {kOuter, {}, 1});
  world.pass(1s);
  world.crash(1);
  world.pass(1500ms);
  EXPECT_TRUE(world.executing(run));
  world.pass(1s);
  EXPECT_THAT(world.record(run).error, HasSubstr("time limit of 5 s"));
  EXPECT_NEAR(world.record(run).seconds.queued, 8, 0.01);
  world.ask(call::Resume{run});
  world.pass(4s);
  EXPECT_TRUE(world.executing(run));
}

TEST(Retention, BoundsTheRecordsAndNeverReusesAnId) {
  World world(2, {.retention = 60s, .max_ended_runs = 2});
  for (int i = 0; i < 2; ++i) world.finish(world.submit({.key = std::to_string(i)}));
  EXPECT_THAT(world.try_submit({}).problem.value().message, HasSubstr("delete some"));
  world.finish(world.submit({.user = "bob"}));
  world.pass(1s);
  EXPECT_EQ(world.records.size(), 3);
  world.pass(60s);
  EXPECT_THAT(world.records, IsEmpty());
  EXPECT_EQ(kind_thrown([&] { world.view(1); }), ErrorKind::not_found);
  world.replace_scheduler();
  EXPECT_EQ(world.submit({.key = "0"}), 4);
}

TEST(Retention, IgnoresTheDateAndCountsOnAcrossSchedulers) {
  World world(2, {.retention = 10min});
  world.set_date_error(-1000h);
  world.finish(world.submit());
  world.set_date_error(1000h);
  world.pass(8min);
  world.replace_scheduler();
  world.pass(1min);
  EXPECT_EQ(world.records.size(), 1);
  world.pass(3min);
  EXPECT_THAT(world.records, IsEmpty());
}

TEST(Roots, CoverWhatAnAttemptHasStoredButNotYetRecorded) {
  World world(2);
  const RunId run = world.submit();
  world.workers[1].spreads = false;
  world.checkpoint(run, {kOuter, {}, 3});
  world.say(0, world.result_of(run, 0));
  Roots roots = world.ask(call::FindRoots{});
  append_chunks(*roots.submissions.at(0), roots.chunks);
  EXPECT_THAT(roots.chunks, ::testing::IsSupersetOf({blob_of("input").chunks[0], blob_of("piece 0 at 3").chunks[0],
                                                     world.result_of(run, 0).outputs[0].chunks[0]}));
  world.say(1, world.result_of(run, 1));
  roots = world.ask(call::FindRoots{});
  EXPECT_THAT(roots.chunks, IsEmpty());
  EXPECT_THAT(roots.submissions, IsEmpty());
  EXPECT_FALSE(roots.documents.at(0).may_execute);
}

TEST(Stored, RefusesANewerFormat) {
  Bytes bytes = to_stored(RunRecord{});
  ++bytes[0];
  EXPECT_EQ(kind_thrown([&] { from_stored<RunRecord>(bytes); }), ErrorKind::invalid);
}

}  // namespace
}  // namespace loomsplit::coordinator
